package roles

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"heliotrope.example/mtca/internal/admin"
	"heliotrope.example/mtca/internal/api/mirrorclient"
	"heliotrope.example/mtca/internal/api/nodeapi"
	"heliotrope.example/mtca/internal/config"
	"heliotrope.example/mtca/internal/mirror"
	"heliotrope.example/mtca/internal/node/liveconfig"
	"heliotrope.example/mtca/internal/tilestore/maintenance"
	"heliotrope.example/mtca/mtc"
)

func (e *Environment) startMirror() (*Role, error) {
	var cas atomic.Pointer[[]config.AcceptedCA]
	cas.Store(&e.Keys.MirroredCAs)
	var keyWarnings atomic.Pointer[[]string]
	keyWarnings.Store(new([]string))
	server, err := mirror.New(mirror.Config{
		Loop: e.Loop, FS: vfs.Default, Directory: e.Config.DataDirectory, Logs: e.listMirroredLogs(e.Keys.MirroredCAs),
		Signer: e.Keys.Signer, Logger: e.Logger, Registerer: e.Registry, CheckpointTimeout: 250 * time.Millisecond,
	})
	if err != nil {
		return nil, err
	}
	mirror.DiscardPending.Handle(e.Admin, func(_ context.Context, request *mirror.DiscardPendingRequest) (*mirror.LogStatus, error) {
		status, err := server.DiscardPending(request.Origin)
		return &status, err
	})
	mirror.OverrideMinimumSizes.Handle(e.Admin, func(ctx context.Context, request *mirror.OverrideRequest) (*admin.Empty, error) {
		for _, log := range e.listMirrorMaintenance(server, *cas.Load()) {
			if !slices.Contains(request.Origins, log.Origin) {
				continue
			}
			if err := maintenance.CheckPeerBranches(ctx, log); err != nil {
				return nil, fmt.Errorf("the minimum size of %s cannot be overridden: %w", log.Origin, err)
			}
		}
		return &admin.Empty{}, server.OverrideMinimumSizes(request.Origins...)
	})
	e.Logs.StartMaintenance(e.Loop, e.Logger, e.Registry, func() []maintenance.Log { return e.listMirrorMaintenance(server, *cas.Load()) })
	e.Listeners.ServePublic(server, e.WaitForCPU)
	return &Role{
		GetStatus: func() nodeapi.RoleStatus {
			status, warnings := server.Status(), slices.Clone(*keyWarnings.Load())
			if status.Ready && status.Reason != "" {
				return nodeapi.RoleStatus{Ready: true, Warnings: append(warnings, status.Reason), Details: status}
			}
			return nodeapi.RoleStatus{Ready: status.Ready, Reason: status.Reason, Warnings: warnings, Details: status}
		},
		Reload: func(settings *config.Node, _ *liveconfig.Keys) error {
			reloaded, err := settings.LoadAcceptedCAs()
			if err != nil {
				return err
			}
			warnings := config.KeepListedKeys(reloaded, *cas.Load())
			if err := server.SetLogs(e.listMirroredLogs(reloaded)); err != nil {
				return err
			}
			cas.Store(&reloaded)
			keyWarnings.Store(&warnings)
			return nil
		},
		Close: server.Close,
	}, nil
}

func (e *Environment) listMirroredLogs(cas []config.AcceptedCA) (logs []mirror.LogConfig) {
	for _, ca := range cas {
		sources, peers := newTransports(ca.URLs), newTransports(ca.PeerURLs)
		for _, number := range ca.LogNumbers {
			logs = append(logs, mirror.LogConfig{
				Origin: mtc.LogOrigin(ca.Verifier.ID(), number), Verifier: ca.Verifier, Peers: peers, URLs: slices.Concat(ca.URLs, ca.PeerURLs),
				Sources: sources, SourcePath: fmt.Sprintf("/%d", number), FloorFromCheckpoint: ca.FloorFromCheckpoint,
				JoinIndex: ca.MinimumIndexes[fmt.Sprint(number)], IsFrozen: ca.Frozen,
			})
		}
	}
	for index := range logs {
		log := &logs[index]
		log.StoreOptions = e.Logs.GetTileOptions(len(logs))
		log.StoreOptions.Archive = e.Logs.GetArchive(log.Origin)
	}
	return logs
}

// listMirrorMaintenance returns the logs that have a store. Their sources are the CA's readers, and then the other mirrors.
func (e *Environment) listMirrorMaintenance(server *mirror.Mirror, cas []config.AcceptedCA) (logs []maintenance.Log) {
	for _, ca := range cas {
		for _, number := range ca.LogNumbers {
			origin := mtc.LogOrigin(ca.Verifier.ID(), number)
			current := server.GetMaintainedStore(origin)
			if current.Store == nil {
				continue
			}
			_, _, cosigned := current.GetCheckpoints()
			log := maintenance.Log{
				Origin: origin, Verifier: ca.Verifier, JoinIndex: ca.MinimumIndexes[fmt.Sprint(number)], Store: current.Store, Mirror: current,
				PublishedSize: cosigned.Size, PruningLimit: e.Logs.GetPruningLimit(ca.Verifier.ID(), number),
			}
			for _, url := range ca.URLs {
				log.SourceURLs = append(log.SourceURLs, fmt.Sprintf("%s/%d", url, number))
			}
			for _, url := range ca.PeerURLs {
				log.PeerURLs = append(log.PeerURLs, url+"/"+mtc.OriginHash(origin))
			}
			logs = append(logs, log)
		}
	}
	return logs
}

func newTransports(urls []string) []mirrorclient.Transport {
	transports := make([]mirrorclient.Transport, len(urls))
	for index, url := range urls {
		transports[index] = mirrorclient.NewHTTPTransport(url)
	}
	return transports
}
