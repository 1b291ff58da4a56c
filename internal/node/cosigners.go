package node

import (
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"heliotrope.example/mtca/internal/config"
	"heliotrope.example/mtca/internal/inputfile"
	"heliotrope.example/mtca/internal/mirror/mirrorclient"
	"heliotrope.example/mtca/internal/sequencer"
)

// mirrorSource combines the mirrors of the cluster file, which change at a restart, with those of cosigners.file.
type mirrorSource struct {
	node       *node
	configured []sequencer.Mirror
	list       atomic.Pointer[config.CosignerList]
}

func (n *node) loadCosignerList(cluster *config.Cluster) (*config.CosignerList, error) {
	if cluster.Cosigners.File == "" {
		return &config.CosignerList{}, nil
	}
	keys, err := inputfile.Load(n.resolveClusterPath(cluster.Cosigners.KeysFile), config.ParseCosignerKeys)
	if err != nil {
		return nil, fmt.Errorf("cosigners.keys_file: %w", err)
	}
	list, err := inputfile.Load(n.resolveClusterPath(cluster.Cosigners.File), func(data []byte) (*config.CosignerList, error) {
		return cluster.ParseCosignerList(data, keys)
	})
	if err != nil {
		return nil, fmt.Errorf("cosigners.file: %w", err)
	}
	return list, nil
}

// load reads the list, and calls apply with all mirrors if it is the first or names others than the previous one.
func (s *mirrorSource) load(cluster *config.Cluster, apply func([]sequencer.Mirror)) error {
	list, err := s.node.loadCosignerList(cluster)
	if err != nil {
		return err
	}
	previous := s.list.Load()
	if previous != nil && cluster.Cosigners.File != "" && list.Timestamp.Before(previous.Timestamp) {
		return fmt.Errorf("cosigners.file: its timestamp %s precedes that of the loaded list, %s", list.Timestamp.Format(time.RFC3339), previous.Timestamp.Format(time.RFC3339))
	}
	if previous == nil || !slices.Equal(list.Mirrors, previous.Mirrors) {
		mirrors, err := s.combineMirrors(list.Mirrors)
		if err != nil {
			return err
		}
		apply(mirrors)
	}
	s.list.Store(list)
	return nil
}

// combineMirrors puts the additional mirrors first, so that a certificate has their cosignatures only if it needs them.
func (s *mirrorSource) combineMirrors(listed []config.ListedMirror) ([]sequencer.Mirror, error) {
	var additional []sequencer.Mirror
	configured := slices.Clone(s.configured)
	for _, entry := range listed {
		if index := slices.IndexFunc(configured, func(mirror sequencer.Mirror) bool { return mirror.Verifier.ID() == entry.ID.TrustAnchorID }); index >= 0 {
			configured[index].IsListed, configured[index].IsUsable = true, entry.IsUsable
			continue
		}
		verifier, err := entry.PublicKey.NewVerifier(entry.ID)
		if err != nil {
			return nil, err
		}
		additional = append(additional, sequencer.Mirror{
			Verifier: verifier, Transport: mirrorclient.NewHTTPTransport(entry.URL), MonitoringTransport: mirrorclient.NewHTTPTransport(entry.MonitoringURL),
			IsListed: true, IsUsable: entry.IsUsable, IsOutsidePolicy: true,
		})
	}
	return append(additional, configured...), nil
}
