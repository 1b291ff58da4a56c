package offline

import (
	"context"
	"errors"
	"math"
	"path/filepath"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"heliotrope.example/mtca/internal/api/sequencerapi"
	"heliotrope.example/mtca/internal/config"
	"heliotrope.example/mtca/internal/logstore"
	"heliotrope.example/mtca/internal/node/datadir"
	"heliotrope.example/mtca/internal/node/stores"
	"heliotrope.example/mtca/internal/profile"
	"heliotrope.example/mtca/internal/raftgroup"
	"heliotrope.example/mtca/internal/sequencer"
	"heliotrope.example/mtca/internal/shard"
	"heliotrope.example/mtca/mtc"
)

func (n *Node) newRaftConfig() raftgroup.Config {
	return raftgroup.Config{FS: vfs.Default, Directory: datadir.GetRaftPath(n.Config), Group: n.Config.Member.Group, Logger: n.Logger, TunePebble: stores.NewPebbleTuner(n.Config.Role)}
}

// PopulateShard calls fill with the state of a shard's replica.
func PopulateShard(configPath string, fill func(*shard.Offline) error) error {
	return Run(configPath, true, func(n *Node) error {
		state, err := shard.CreateOffline(shard.Config{
			Raft: n.newRaftConfig(), Number: uint16(n.Config.Member.ShardIndex), IssuanceRetention: n.Config.Cluster.ACME.GetEvidenceRetention(),
		})
		if err != nil {
			return err
		}
		return errors.Join(fill(state), state.Close())
	})
}

// PopulateSequencer calls fill with the state of a sequencer's replica. mirrorPaths must name at least a quorum of mirrors.
func PopulateSequencer(configPath string, mirrorPaths []string, landmarkInterval time.Duration, fill func(*sequencer.Offline) error) error {
	return Run(configPath, true, func(n *Node) error {
		signers := []*mtc.Signer{n.Live.InitialKeys.Signer}
		for _, path := range mirrorPaths[:n.Config.Cluster.CA.MirrorQuorum] {
			mirror, err := loadNode(path)
			if err != nil {
				return err
			}
			signers = append(signers, mirror.Live.InitialKeys.Signer)
		}
		state, err := sequencer.CreateOffline(sequencer.Config{
			Raft: n.newRaftConfig(), Tiles: n.Logs.GetLogStoreOptions(),
			LandmarkInterval: landmarkInterval, EvidenceRetention: n.Config.Cluster.ACME.GetEvidenceRetention(),
		}, signers)
		if err != nil {
			return err
		}
		return errors.Join(fill(state), state.Close())
	})
}

// LoadIssuancePolicy returns the policy with which a frontend builds log entries.
func LoadIssuancePolicy(configPath string) (*profile.Policy, error) {
	n, err := loadNode(configPath)
	if err != nil {
		return nil, err
	}
	return n.Live.NewPolicy(n.Config.Cluster)
}

// CopyPopulatedData gives a node its part of the data of a populated replica: one of its own group, or for a reader or
// mirror one of the sequencer. A reader can also copy another. copyTree creates the directory destination.
func CopyPopulatedData(configPath, sourceConfigPath string, copyTree func(source, destination string) error) error {
	source, err := loadNode(sourceConfigPath)
	if err != nil {
		return err
	}
	return Run(configPath, true, func(n *Node) (err error) {
		if n.Config.Role == config.RoleShard || n.Config.Role == config.RoleSequencer {
			err = copyTree(datadir.GetRaftPath(source.Config), datadir.GetRaftPath(n.Config))
		}
		if n.Config.Role.StoresLog() {
			from, to := source.Logs.ListStoredLogs()[0].Directory, n.Logs.ListStoredLogs()[0].Directory
			if n.Config.Role != config.RoleMirror { // The parent also has the batch records.
				from, to = filepath.Dir(from), filepath.Dir(to)
			}
			err = errors.Join(err, copyTree(from, to))
		}
		if err == nil && n.Config.Role == config.RoleReader {
			err = n.deriveSummaries()
		}
		return err
	})
}

// deriveSummaries writes the files that a reader derives from its first log, unless it has them.
func (n *Node) deriveSummaries() error {
	store, err := logstore.Open(logstore.Options{Tiles: n.Logs.GetLogStoreOptions(), Logger: n.Logger})
	if err != nil {
		return err
	}
	log := store.GetLog(1)
	_, err = log.Summaries.Update(context.Background(), &sequencerapi.LogHead{Size: log.Batches.End()}, math.MaxInt)
	return errors.Join(err, store.Sync(), store.Close())
}
