package node

import (
	"context"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"heliotrope.example/mtca/internal/admin"
	"heliotrope.example/mtca/internal/config"
	"heliotrope.example/mtca/internal/inputfile"
	"heliotrope.example/mtca/internal/mirror"
	"heliotrope.example/mtca/internal/mirror/mirrorclient"
	"heliotrope.example/mtca/internal/node/nodeapi"
	"heliotrope.example/mtca/internal/tilestore/maintenance"
	"heliotrope.example/mtca/mtc"
	"heliotrope.example/mtca/verify"
)

func (n *node) startMirror() (*role, error) {
	mirrorConfig := mirror.Config{
		Loop: n.loop, FS: vfs.Default, Directory: n.config.DataDirectory,
		Signer: n.keys.signer, Logger: n.logger, Registerer: n.registry,
	}
	// Both are parallel to mirrorConfig.Logs.
	var maintained []maintenance.Log
	var logNumbers []uint16
	for index, settings := range n.config.Mirror.CAs {
		logs, err := listMirroredLogs(settings, n.keys.mirroredCAs[index])
		if err != nil {
			return nil, fmt.Errorf("mirror.cas[%d]: %w", index+1, err)
		}
		logNumbers = append(logNumbers, settings.ListLogNumbers(n.keys.mirroredCAs[index])...)
		for _, log := range logs {
			mirrorConfig.Logs = append(mirrorConfig.Logs, log)
			maintained = append(maintained, describeMirrorMaintenance(settings, log))
		}
	}
	for index := range mirrorConfig.Logs {
		log := &mirrorConfig.Logs[index]
		log.StoreOptions = n.getTileOptions(len(mirrorConfig.Logs))
		log.StoreOptions.Archive = n.archives.getArchive(log.Origin)
	}
	server, err := mirror.New(mirrorConfig)
	if err != nil {
		return nil, err
	}
	mirror.DiscardPending.Handle(n.admin, func(_ context.Context, request *mirror.DiscardPendingRequest) (*mirror.LogStatus, error) {
		status, err := server.DiscardPending(request.Origin)
		return &status, err
	})
	mirror.OverrideLogFloors.Handle(n.admin, func(_ context.Context, request *mirror.OverrideRequest) (*admin.Empty, error) {
		return &admin.Empty{}, server.OverrideFloor(request.Origins...)
	})
	n.startMaintenance(func() []maintenance.Log {
		logs := slices.Clone(maintained)
		for index, status := range server.Status().Logs {
			log, current := &logs[index], server.GetMaintainedStore(status.Origin)
			log.Store, log.Mirror, log.PublishedSize = current.Store, current, status.CosignedSize
			log.PruningLimit = n.getPruningLimit(log.Verifier.ID(), logNumbers[index])
		}
		return logs
	})
	n.servePublic(server)
	return &role{
		getStatus: func() nodeapi.RoleStatus {
			status := server.Status()
			if status.Ready && status.Reason != "" {
				return nodeapi.RoleStatus{Ready: true, Warnings: []string{status.Reason}, Details: status}
			}
			return nodeapi.RoleStatus{Ready: status.Ready, Reason: status.Reason, Details: status}
		},
		close: server.Close,
	}, nil
}

// loadMirroredCAs reads the certificate of each CA in settings.
func loadMirroredCAs(settings *config.MirrorSettings) ([]*mtc.CA, error) {
	cas := make([]*mtc.CA, len(settings.CAs))
	for index, ca := range settings.CAs {
		var err error
		if cas[index], err = inputfile.Load(ca.CertificateFile, verify.DecodeCACertificate); err != nil {
			return nil, fmt.Errorf("mirror.cas[%d].certificate_file: %w", index+1, err)
		}
	}
	return cas, nil
}

func listMirroredLogs(settings config.MirroredCA, ca *mtc.CA) ([]mirror.LogConfig, error) {
	verifier, err := mtc.NewVerifier(ca.ID, ca.PublicKey)
	if err != nil {
		return nil, err
	}
	sources, peers := newTransports(settings.URLs), newTransports(settings.PeerURLs)
	var logs []mirror.LogConfig
	for _, number := range settings.ListLogNumbers(ca) {
		origin := mtc.LogOrigin(ca.ID, number)
		logs = append(logs, mirror.LogConfig{
			Origin: origin, Verifier: verifier, Peers: peers,
			Sources: sources, SourcePath: fmt.Sprintf("/%d", number), FloorFromCheckpoint: settings.FloorFromCheckpoint,
			JoinIndex: settings.MinimumIndexes[fmt.Sprint(number)],
		})
	}
	return logs, nil
}

// describeMirrorMaintenance lists the CA's readers, and then the other mirrors, as the sources of log.
func describeMirrorMaintenance(settings config.MirroredCA, log mirror.LogConfig) maintenance.Log {
	maintained := maintenance.Log{
		Origin: log.Origin, Verifier: log.Verifier, JoinIndex: log.JoinIndex,
	}
	for _, url := range settings.URLs {
		maintained.SourceURLs = append(maintained.SourceURLs, url+log.SourcePath)
	}
	for _, url := range settings.PeerURLs {
		maintained.PeerURLs = append(maintained.PeerURLs, url+"/"+mtc.OriginHash(log.Origin))
	}
	return maintained
}

func newTransports(urls []string) []mirrorclient.Transport {
	transports := make([]mirrorclient.Transport, len(urls))
	for index, url := range urls {
		transports[index] = mirrorclient.NewHTTPTransport(url)
	}
	return transports
}
