// Package liveconfig loads a node's configuration and keys, and replaces them at a reload.
//
// A node has three versions of its configuration:
//   - initial: as read at the start. A key that needs a restart must be read from this one.
//   - current: the files as of the last successful reload, with the changes that await a restart.
//   - effective: current without those changes. The role receives this one at a reload.
//
// A reload has two phases. PrepareReload reads and checks all files and changes nothing. CommitReload cannot fail. The
// invariants are:
//   - A failed reload changes only the description, which then contains the error.
//   - A reload never changes the node's name, role or key, and the cluster file is a valid successor of the current one.
//   - The description changes last, so a peer that reads it from the status may rely on its being in effect.
//
// Readers take no lock, and a commit stores the configuration before the keys. So they may see one new and the other old.
package liveconfig

import (
	"log/slog"
	"os"
	"path/filepath"
	"sync/atomic"

	"heliotrope.example/mtca/internal/api/nodeapi"
	"heliotrope.example/mtca/internal/config"
	"heliotrope.example/mtca/internal/node/datadir"
	"heliotrope.example/mtca/internal/telemetry"
)

// Store contains the versions of a node's configuration. The methods of a reload (PrepareReload, CommitReload and
// ReportReloadError) must not overlap. All others are safe for concurrent use.
type Store struct {
	Path        string // of the node file
	Initial     *config.Node
	InitialKeys *Keys

	current     atomic.Pointer[config.Node]
	currentKeys atomic.Pointer[Keys]
	description atomic.Pointer[nodeapi.Configuration]
	effective   *config.Node // used only by a reload
	logLevel    slog.LevelVar
}

// Load reads and checks the node file at path, and the files that it names. It writes nothing.
func Load(path string) (*Store, error) {
	settings, err := config.LoadNode(path)
	if err != nil {
		return nil, err
	}
	keys, err := loadKeys(settings)
	if err != nil {
		return nil, err
	}
	s := &Store{Path: path, Initial: settings, InitialKeys: keys, effective: settings}
	digests, err := s.computeDigests(settings.Cluster)
	if err != nil {
		return nil, err
	}
	s.description.Store(describeConfiguration(settings.Cluster, digests, nil))
	s.current.Store(settings)
	s.currentKeys.Store(keys)
	s.logLevel.Set(settings.LogLevel)
	return s, nil
}

// Current returns the configuration as of the last successful reload.
func (s *Store) Current() *config.Node { return s.current.Load() }

// CurrentKeys returns the keys as of the last successful reload.
func (s *Store) CurrentKeys() *Keys { return s.currentKeys.Load() }

// Description returns the status of the configuration as of the last attempt to reload.
func (s *Store) Description() *nodeapi.Configuration { return s.description.Load() }

// GetOwner returns the owner of the node's data directory, which no reload changes.
func (s *Store) GetOwner() datadir.Owner { return datadir.NewOwner(s.Initial, s.InitialKeys.Identity) }

// NewLogger returns a logger whose level follows reloads.
func (s *Store) NewLogger() *slog.Logger {
	return telemetry.NewLogger(os.Stderr, &s.logLevel).With("node", s.Initial.Name)
}

// ResolveClusterPath resolves a path of the cluster file, which may be empty or relative to that file.
func (s *Store) ResolveClusterPath(path string) string {
	if path == "" || filepath.IsAbs(path) {
		return path
	}
	return filepath.Join(filepath.Dir(s.Initial.Files.Cluster), path)
}

// describeConfiguration returns the status of a node that runs with cluster, which is nil on a mirror.
func describeConfiguration(cluster *config.Cluster, digests map[string]string, restartKeys []string) *nodeapi.Configuration {
	described := &nodeapi.Configuration{Digests: digests, RestartKeys: restartKeys}
	if cluster == nil {
		return described
	}
	topology := &described.Topology
	topology.OrderShardCount = cluster.CountOrderShards()
	for _, ca := range cluster.ListCAs() {
		if ca.State != config.CAReserve {
			topology.ActivatedCAIDs = append(topology.ActivatedCAIDs, ca.ID.String())
		}
		if ca.State == config.CARetired {
			topology.RetiredCAIDs = append(topology.RetiredCAIDs, ca.ID.String())
		}
		if ca.State == config.CAActive && len(cluster.FurtherCAs) > 0 {
			described.ActiveCAs = append(described.ActiveCAs, ca.ID.TrustAnchorID)
		}
	}
	return described
}
