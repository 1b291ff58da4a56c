package devcluster

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"net/netip"
	"path/filepath"
	"slices"
	"time"

	"heliotrope.example/mtca/internal/config"
	"heliotrope.example/mtca/internal/frontend/quota"
	"heliotrope.example/mtca/internal/provision"
	"heliotrope.example/mtca/mtc"
)

// PortCount is the number of ports, from Options.BasePort, that a cluster may use.
const PortCount = 500

// Offsets from Options.BasePort. Each role has fixed ranges, so that adding nodes moves no port.
const (
	frontendPortOffset      = 0
	dnsPortOffset           = 53
	dnsControlPortOffset    = 54
	readerPortOffset        = 100
	extraStatusPortOffset   = 120 // plus the slot of a fourth or fifth replica
	extraInternalPortOffset = 160 // plus the same
	mirrorPortOffset        = 201
	statusPortOffset        = 301 // plus the node's slot
	internalPortOffset      = 401 // plus the node's slot

	sequencerSlot  = 0
	readerSlot     = sequencerSlot + defaultReplicaCount
	mirrorSlot     = readerSlot + 4
	frontendSlot   = mirrorSlot + mirrorCount
	shardSlot      = frontendSlot + maxFrontendCount
	walArchiveSlot = mirrorSlot - 1 // Tools that drive the cluster take the last ports of the range for their own servers.
)

const (
	defaultReplicaCount = 3
	maxReplicaCount     = 5
	readerCount         = 2
	mirrorCount         = 5
	maxFrontendCount    = 32
	maxShardCount       = 18
)

// Options contains the flags of `mtca dev`.
type Options struct {
	Directory string
	BasePort  int
	// FrontendCount, ShardCount, ReplicaCount and SignatureScheme, if zero, keep the values of an existing directory.
	FrontendCount, ShardCount, ReplicaCount int
	SignatureScheme                         mtc.Scheme
	// Resolver, if empty, is a test DNS server in the supervisor.
	Resolver         string
	HTTP01Port       int
	LandmarkInterval time.Duration
	// SettingsFile, if set, is a partial cluster file whose settings replace the generated ones.
	SettingsFile string
	// InitialLogDirectory, if set, is a tile store whose entries start the first log.
	InitialLogDirectory string
}

func (o *Options) getAddress(portOffset int) string {
	return fmt.Sprintf("127.0.0.1:%d", o.BasePort+portOffset)
}

func (o *Options) listMachines(firstSlot, count int) []config.Machine {
	machines := make([]config.Machine, count)
	for index := range machines {
		machines[index] = config.Machine{
			Address:      o.getAddress(internalPortOffset + firstSlot + index),
			StatusListen: o.getAddress(statusPortOffset + firstSlot + index),
		}
	}
	return machines
}

// listReplicas returns the replicas of a group. The sequencer has groupIndex 0.
func (o *Options) listReplicas(groupIndex, firstSlot, count int) []config.Machine {
	replicas := o.listMachines(firstSlot, defaultReplicaCount)
	for index := range count - defaultReplicaCount {
		slot := groupIndex*(maxReplicaCount-defaultReplicaCount) + index
		replicas = append(replicas, config.Machine{
			Address: o.getAddress(extraInternalPortOffset + slot), StatusListen: o.getAddress(extraStatusPortOffset + slot),
		})
	}
	return replicas
}

// Check reports options outside the limits of a development cluster.
func (o *Options) Check() error {
	var problems []error
	for _, option := range []struct {
		flag                    string
		value, minimum, maximum int
	}{
		{"--base-port", o.BasePort, 1, 65536 - PortCount},
		{"--frontends", cmp.Or(o.FrontendCount, 1), 1, maxFrontendCount},
		{"--shards", cmp.Or(o.ShardCount, 1), 1, maxShardCount},
		{"--http01-port", o.HTTP01Port, 1, 65535},
	} {
		if option.value < option.minimum || option.value > option.maximum {
			problems = append(problems, fmt.Errorf("%s is %d, expected %d to %d", option.flag, option.value, option.minimum, option.maximum))
		}
	}
	if !slices.Contains([]int{0, defaultReplicaCount, maxReplicaCount}, o.ReplicaCount) {
		problems = append(problems, fmt.Errorf("--replicas is %d, expected %d or %d", o.ReplicaCount, defaultReplicaCount, maxReplicaCount))
	}
	if o.LandmarkInterval < config.MinLandmarkInterval || o.LandmarkInterval > config.MaxLandmarkInterval {
		problems = append(problems, fmt.Errorf("--landmark-interval is %v, expected %v to %v",
			o.LandmarkInterval, config.MinLandmarkInterval, config.MaxLandmarkInterval))
	}
	return errors.Join(problems...)
}

// buildCluster returns the cluster file of a development cluster. previous supplies the defaults.
func (o *Options) buildCluster(previous *config.Cluster) (*config.Cluster, error) {
	cluster := config.NewCluster()
	cluster.Development = true
	cluster.CA.ID.TrustAnchorID, _ = mtc.ParseTrustAnchorID("32473.1") // 32473 is the enterprise number for documentation (RFC 5612).
	cluster.CA.SignatureScheme = cmp.Or(o.SignatureScheme, previous.CA.SignatureScheme)
	cluster.ACME.URL = fmt.Sprintf("https://localhost:%d", o.BasePort+frontendPortOffset)
	cluster.ACME.CAAIdentity = "heliotrope.test"
	cluster.Validation.Resolvers = []string{cmp.Or(o.Resolver, o.getAddress(dnsPortOffset))}
	cluster.Validation.HTTP01Port = o.HTTP01Port
	cluster.Validation.AllowedRanges = []netip.Prefix{netip.MustParsePrefix("127.0.0.0/8")}
	cluster.RateLimits = quota.NewLoadTestLimits()
	cluster.Policy.AllowedSuffixes = []string{"test"}
	cluster.CA.State, cluster.FurtherCAs = previous.CA.State, previous.FurtherCAs
	cluster.Sequencer.LogNumber = previous.Sequencer.LogNumber
	cluster.Sequencer.LandmarkInterval.Duration = o.LandmarkInterval
	if cluster.Sequencer.InitialLog = previous.Sequencer.InitialLog; o.InitialLogDirectory != "" {
		var err error
		if cluster.Sequencer.InitialLog, err = describeInitialLog(o.InitialLogDirectory); err != nil {
			return nil, err
		}
	}
	o.addNodes(cluster, cmp.Or(o.FrontendCount, len(previous.Frontends), 2), cmp.Or(o.ShardCount, len(previous.Shards), 2),
		cmp.Or(o.ReplicaCount, len(previous.Sequencer.Replicas), defaultReplicaCount))
	if o.SettingsFile != "" {
		if err := cluster.Merge(o.SettingsFile); err != nil {
			return nil, err
		}
	}
	if cluster.WALArchives == nil {
		cluster.WALArchives = []config.WALArchive{{Machine: o.listMachines(walArchiveSlot, 1)[0]}}
	}
	for _, url := range previous.Log.ListNamedURLs() { // Another base port moves the log.
		if url != "" && !slices.Contains(cluster.Log.ListNamedURLs(), url) {
			cluster.Log.FormerURLs = append(cluster.Log.FormerURLs, url)
		}
	}
	return cluster, cluster.Check()
}

func (o *Options) addNodes(cluster *config.Cluster, frontendCount, shardCount, replicaCount int) {
	cluster.Sequencer.Replicas = o.listReplicas(0, sequencerSlot, replicaCount)
	for index := range shardCount {
		cluster.Shards = append(cluster.Shards, config.Shard{Replicas: o.listReplicas(index+1, shardSlot+index*defaultReplicaCount, replicaCount)})
	}
	cluster.Frontends = o.listMachines(frontendSlot, frontendCount)
	for index := range cluster.Frontends {
		cluster.Frontends[index].PublicListen = o.getAddress(frontendPortOffset + index)
	}
	cluster.Readers = o.listMachines(readerSlot, readerCount)
	var readerURLs []string
	for index := range cluster.Readers {
		cluster.Readers[index].PublicListen = o.getAddress(readerPortOffset + index)
		readerURLs = append(readerURLs, "http://"+cluster.Readers[index].PublicListen)
	}
	cluster.Log = config.Log{URL: readerURLs[0], FallbackURLs: readerURLs[1:]}
	mirrorOperatorID, _ := mtc.ParseTrustAnchorID("32473.2")
	for index := range mirrorCount {
		address := o.getAddress(mirrorPortOffset + index)
		cluster.Mirrors = append(cluster.Mirrors, config.Mirror{
			ID: config.ID{TrustAnchorID: mirrorOperatorID.Child(uint64(index + 1))}, URL: "http://" + address,
			PublicListen: address, StatusListen: o.getAddress(statusPortOffset + mirrorSlot + index),
		})
	}
}

// provisionCluster creates the files of the cluster or, if the directory contains one, adapts them to the options.
func (o *Options) provisionCluster() (*config.Cluster, error) {
	apply := func(cluster *config.Cluster, directory string) ([]string, error) {
		changed, err := provision.Update(cluster, directory)
		if err != nil {
			return nil, err
		}
		return changed, provision.ConfirmReported(directory) // The nodes read their files in place.
	}
	previous, err := config.LoadCluster(filepath.Join(o.Directory, provision.RecordFile))
	switch {
	case errors.Is(err, fs.ErrNotExist):
		apply, previous = provision.Create, config.NewCluster()
	case err != nil:
		return nil, err
	case !previous.Development:
		return nil, fmt.Errorf("%s contains a cluster that mtca dev did not create", o.Directory)
	}
	cluster, err := o.buildCluster(previous)
	if err != nil {
		return nil, err
	}
	if _, err := apply(cluster, o.Directory); err != nil {
		return nil, fmt.Errorf("preparing %s: %w", o.Directory, err)
	}
	return cluster, nil
}
