package stores

import (
	"fmt"
	"log/slog"

	"github.com/cockroachdb/pebble/v2"

	"heliotrope.example/mtca/internal/config"
	"heliotrope.example/mtca/internal/node/liveconfig"
	"heliotrope.example/mtca/internal/node/peers"
	"heliotrope.example/mtca/internal/tuning"
	"heliotrope.example/mtca/internal/walarchive"
	"heliotrope.example/mtca/internal/walarchive/archiveapi"
	"heliotrope.example/mtca/internal/walarchive/s3store"
)

// sequencerMemTableBytes bounds the memory for a burst of revocations. Pebble doubles its memtables without a flush
// up to this size, and each adds twice its size to the heap goal (journal/crl-memory.md).
const sequencerMemTableBytes = 4 << 20

// walArchiveParallelism keeps the parts of a snapshot that are in transit within the queue of one connection.
const walArchiveParallelism = 8

// NewPebbleTuner returns raftgroup.Config.TunePebble for a replica with role.
func NewPebbleTuner(role config.Role) func(*pebble.Options) {
	return func(options *pebble.Options) {
		// Two databases are open while a snapshot is copied.
		options.MaxOpenFiles = min(options.MaxOpenFiles, tuning.CountFileDescriptors()/4)
		if role == config.RoleSequencer {
			options.MemTableStopWritesThreshold *= int(options.MemTableSize / sequencerMemTableBytes) // Writes stall at the same total size.
			options.MemTableSize = sequencerMemTableBytes
		}
	}
}

// OpenWALArchive returns the archive of this replica's group, or nil if the cluster file gives it none.
func OpenWALArchive(live *liveconfig.Store, network *peers.Network, logger *slog.Logger) (*walarchive.Archive, error) {
	group := live.Initial.Member.Group
	if group == "" {
		return nil, nil
	}
	location, found := live.Initial.Cluster.FindWALArchive(group)
	if !found {
		return nil, nil
	}
	store, err := newWALStore(live, network, location)
	if err != nil {
		return nil, err
	}
	return walarchive.New(walarchive.Options{
		Store: store, Group: group, Key: live.InitialKeys.WALArchiveKey, CA: live.Initial.GetCA().ID.String() + " " + string(live.InitialKeys.Identity),
		Parallelism: walArchiveParallelism, Logger: logger,
	})
}

func newWALStore(live *liveconfig.Store, network *peers.Network, location config.WALStore) (walarchive.Store, error) {
	if member, isNode := live.Initial.Cluster.FindMember(location.NodeName); isNode {
		return &archiveapi.Client{NodeName: member.Name, Caller: network.GetClient(member, true), BulkCaller: network.GetClient(member, false)}, nil
	}
	clientConfig, err := loadBucketConfig(location.Bucket, live.ResolveClusterPath(location.Bucket.SecretKeyFile))
	if err != nil {
		return nil, fmt.Errorf("wal_archives: s3.%w", err)
	}
	return s3store.New(clientConfig, location.Bucket.Prefix, live.Initial.Member.Group)
}
