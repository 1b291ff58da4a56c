package node

import (
	"context"
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"

	"heliotrope.example/mtca/internal/config"
	"heliotrope.example/mtca/internal/inputfile"
	"heliotrope.example/mtca/internal/mirror"
	"heliotrope.example/mtca/internal/mirror/mirrorclient"
	"heliotrope.example/mtca/internal/node/nodeapi"
	"heliotrope.example/mtca/mtc"
	"heliotrope.example/mtca/verify"
)

func (n *node) startMirror() (*role, error) {
	mirrorConfig := mirror.Config{
		Loop: n.loop, FS: vfs.Default, Directory: n.config.DataDirectory,
		Signer: n.keys.signer, Logger: n.logger, Registerer: n.registry,
	}
	for index, settings := range n.config.Mirror.CAs {
		logs, err := listMirroredLogs(settings, n.keys.mirroredCAs[index])
		if err != nil {
			return nil, fmt.Errorf("mirror.cas[%d]: %w", index+1, err)
		}
		mirrorConfig.Logs = append(mirrorConfig.Logs, logs...)
	}
	server, err := mirror.New(mirrorConfig)
	if err != nil {
		return nil, err
	}
	mirror.DiscardPending.Handle(n.admin, func(_ context.Context, request *mirror.DiscardPendingRequest) (*mirror.LogStatus, error) {
		status, err := server.DiscardPending(request.Origin)
		return &status, err
	})
	n.servePublic(server)
	return &role{
		getStatus: func() nodeapi.RoleStatus {
			status := server.Status()
			return nodeapi.RoleStatus{Ready: status.Ready, Reason: status.Reason, Details: status}
		},
		overrideFloor: func() error {
			server.OverrideFloor()
			return nil
		},
		close: server.Close,
	}, nil
}

// loadMirroredCAs reads the certificate of each CA in settings.
func loadMirroredCAs(settings *config.MirrorSettings) ([]*mtc.CA, error) {
	cas := make([]*mtc.CA, len(settings.CAs))
	for index, ca := range settings.CAs {
		var err error
		cas[index], err = inputfile.Load(ca.CertificateFile, func(data []byte) (*mtc.CA, error) {
			certificates, err := verify.DecodeCertificates(data)
			if err != nil {
				return nil, err
			}
			if len(certificates) != 1 {
				return nil, fmt.Errorf("found %d certificates, expected 1", len(certificates))
			}
			return mtc.ParseCACertificate(certificates[0])
		})
		if err != nil {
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
		logs = append(logs, mirror.LogConfig{
			Origin: mtc.LogOrigin(ca.ID, number), Verifier: verifier, Peers: peers,
			Sources: sources, SourcePath: fmt.Sprintf("/%d", number), FloorFromCheckpoint: settings.FloorFromCheckpoint,
		})
	}
	return logs, nil
}

func newTransports(urls []string) []mirrorclient.Transport {
	transports := make([]mirrorclient.Transport, len(urls))
	for index, url := range urls {
		transports[index] = mirrorclient.NewHTTPTransport(url)
	}
	return transports
}
