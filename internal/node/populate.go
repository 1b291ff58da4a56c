package node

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
	"heliotrope.example/mtca/internal/profile"
	"heliotrope.example/mtca/internal/raftgroup"
	"heliotrope.example/mtca/internal/sequencer"
	"heliotrope.example/mtca/internal/shard"
	"heliotrope.example/mtca/mtc"
)

// These functions fill the data directories of nodes that have never run. Each takes the path of a node file.

func (n *node) newOfflineRaftConfig() raftgroup.Config {
	return raftgroup.Config{FS: vfs.Default, Directory: n.getRaftDirectory(), Group: n.config.Member.Group, Logger: n.logger, TunePebble: n.tunePebble}
}

// PopulateShard calls fill with the state of a shard's replica.
func PopulateShard(configPath string, fill func(*shard.Offline) error) error {
	return runOffline(configPath, true, func(n *node) error {
		offline, err := shard.CreateOffline(shard.Config{
			Raft: n.newOfflineRaftConfig(), Number: uint16(n.config.Member.ShardIndex), IssuanceRetention: n.config.Cluster.ACME.GetEvidenceRetention(),
		})
		if err != nil {
			return err
		}
		return errors.Join(fill(offline), offline.Close())
	})
}

// PopulateSequencer calls fill with the state of a sequencer's replica. mirrorPaths must name at least a quorum of mirrors.
func PopulateSequencer(configPath string, mirrorPaths []string, landmarkInterval time.Duration, fill func(*sequencer.Offline) error) error {
	return runOffline(configPath, true, func(n *node) error {
		signers := []*mtc.Signer{n.keys.signer}
		for _, path := range mirrorPaths[:n.config.Cluster.CA.MirrorQuorum] {
			mirror, err := newNode(path)
			if err != nil {
				return err
			}
			signers = append(signers, mirror.keys.signer)
		}
		offline, err := sequencer.CreateOffline(sequencer.Config{
			Raft: n.newOfflineRaftConfig(), Tiles: n.getLogStoreOptions(),
			LandmarkInterval: landmarkInterval, EvidenceRetention: n.config.Cluster.ACME.GetEvidenceRetention(),
		}, signers)
		if err != nil {
			return err
		}
		return errors.Join(fill(offline), offline.Close())
	})
}

// LoadIssuancePolicy returns the policy with which a frontend builds log entries.
func LoadIssuancePolicy(configPath string) (*profile.Policy, error) {
	n, err := newNode(configPath)
	if err != nil {
		return nil, err
	}
	return n.newPolicy(n.config.Cluster)
}

// CopyPopulatedData gives a node its part of the data of a populated replica: one of its own group, or for a reader or
// mirror one of the sequencer. A reader can also copy another. copyTree creates the directory destination.
func CopyPopulatedData(configPath, sourceConfigPath string, copyTree func(source, destination string) error) error {
	source, err := newNode(sourceConfigPath)
	if err != nil {
		return err
	}
	return runOffline(configPath, true, func(n *node) (err error) {
		if n.config.Role == config.RoleShard || n.config.Role == config.RoleSequencer {
			err = copyTree(source.getRaftDirectory(), n.getRaftDirectory())
		}
		if n.config.Role.StoresLog() {
			from, to := source.listStoredLogs()[0].directory, n.listStoredLogs()[0].directory
			if n.config.Role != config.RoleMirror { // The parent also has the batch records.
				from, to = filepath.Dir(from), filepath.Dir(to)
			}
			err = errors.Join(err, copyTree(from, to))
		}
		if err == nil && n.config.Role == config.RoleReader {
			err = n.deriveSummaries()
		}
		return err
	})
}

// deriveSummaries writes the files that a reader derives from its first log, unless it has them.
func (n *node) deriveSummaries() error {
	store, err := logstore.Open(logstore.Options{Tiles: n.getLogStoreOptions(), Logger: n.logger})
	if err != nil {
		return err
	}
	log := store.GetLog(1)
	_, err = log.Summaries.Update(context.Background(), &sequencerapi.LogHead{Size: log.Batches.End()}, math.MaxInt)
	return errors.Join(err, store.Sync(), store.Close())
}
