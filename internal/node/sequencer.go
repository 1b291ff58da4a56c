package node

import (
	"context"
	"fmt"
	"path/filepath"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"heliotrope.example/mtca/internal/config"
	"heliotrope.example/mtca/internal/mirror/mirrorclient"
	"heliotrope.example/mtca/internal/node/nodeapi"
	"heliotrope.example/mtca/internal/raftgroup"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/sequencer"
)

func (n *node) startSequencer() (*role, error) {
	sequencerConfig, err := n.buildSequencerConfig()
	if err != nil {
		return nil, err
	}
	var replica *sequencer.Sequencer
	started := make(chan struct{})
	n.loop.Post(func() {
		replica, err = sequencer.Start(sequencerConfig)
		close(started)
	})
	if <-started; err != nil {
		return nil, err
	}
	return &role{
		getStatus: func() nodeapi.RoleStatus {
			status := replica.Status()
			return nodeapi.RoleStatus{Ready: status.Ready, Reason: status.Reason, Leader: status.Leader, Details: status}
		},
		drain: func(ctx context.Context) {
			n.loop.Post(replica.Replica().TransferLeadership)
			for deadline := time.Now().Add(time.Second); replica.Status().Leader && ctx.Err() == nil && time.Now().Before(deadline); {
				time.Sleep(10 * time.Millisecond)
			}
		},
		overrideFloor: func() error {
			n.loop.Post(replica.Replica().OverrideFloor)
			return nil
		},
		close: replica.Close,
	}, nil
}

func (n *node) buildSequencerConfig() (built sequencer.Config, err error) {
	cluster := n.config.Cluster
	built = sequencer.Config{
		Raft: raftgroup.Config{
			Loop: n.loop, FS: vfs.Default, Directory: filepath.Join(n.config.DataDirectory, "raft"),
			Group: n.config.Member.Group, ID: uint64(n.config.Member.Number), Peers: n.getRaftPeers(),
			Mux: n.mux, Logger: n.logger, Registerer: n.registry,
		},
		Tiles: n.getLogStoreOptions(), Key: n.keys.signingKey, PrefixURL: cluster.Log.URL,
		MirrorQuorum: cluster.CA.MirrorQuorum, LandmarkInterval: cluster.Sequencer.LandmarkInterval.Duration,
		ListReaders: func() []rpc.Caller { return n.getCallers(n.currentConfig.Load().Cluster.ListRole(config.RoleReader)) },
	}
	for index, mirror := range cluster.Mirrors {
		verifier, err := mirror.PublicKey.NewVerifier(mirror.ID)
		if err != nil {
			return built, fmt.Errorf("mirrors[%d].public_key: %w", index+1, err)
		}
		built.Mirrors = append(built.Mirrors, sequencer.Mirror{Verifier: verifier, Transport: mirrorclient.NewHTTPTransport(mirror.URL)})
	}
	built.CACertificate, err = n.getCACertificate()
	return built, err
}
