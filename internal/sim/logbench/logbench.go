// Package logbench measures the log alone: it takes the part of the shards in a running development
// cluster, and offers entries to the sequencer, which certifies them with its mirrors and readers.
package logbench

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"math"
	"net/http"
	"os"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"heliotrope.example/mtca/internal/config"
	"heliotrope.example/mtca/internal/devcluster"
	"heliotrope.example/mtca/internal/eventloop"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/secretfile"
	"heliotrope.example/mtca/internal/sim/load"
	"heliotrope.example/mtca/internal/sim/loggen"
	"heliotrope.example/mtca/internal/timeutil"
	"heliotrope.example/mtca/logclient"
	"heliotrope.example/mtca/mtc"
	"heliotrope.example/mtca/verify"
)

// streamCount is the number of shards that the storm needs.
const streamCount = 8

// Report is the result of a run in which every entry was certified with the right leaf hash.
type Report struct {
	EntryCount  uint64  `json:"entry_count"`
	EntryBytes  float64 `json:"mean_entry_bytes"`
	OfferedRate float64 `json:"offered_rate"`
	// Rate is EntryCount over the time from the first arrival to the last certification.
	Rate float64 `json:"rate"`
	// Latencies run from an entry's scheduled arrival to its certification.
	P50Seconds float64 `json:"p50_seconds"`
	P99Seconds float64 `json:"p99_seconds"`
	MaxSeconds float64 `json:"max_seconds"`
	// CPUMicroseconds is the CPU time per entry of each node, until all copies are complete.
	CPUMicroseconds map[string]float64 `json:"cpu_microseconds"`
}

// Run offers rate entries per second for duration to a cluster whose log is empty.
func Run(ctx context.Context, endpoints *devcluster.Endpoints, rate float64, duration time.Duration) (*Report, error) {
	streamSize := uint64(math.Ceil(rate * duration.Seconds() / streamCount))
	report := &Report{EntryCount: streamSize * streamCount, OfferedRate: rate}
	shard, err := loadShardConfig(endpoints)
	if err != nil {
		return nil, err
	}
	source, err := loggen.NewEntrySource(shard.Cluster.CA.ID.TrustAnchorID, report.EntryCount, time.Now())
	if err != nil {
		return nil, err
	}
	source.LimitAge(time.Now().Add(-12 * time.Hour))
	loop := eventloop.New()
	defer loop.Stop()
	cpuBefore, err := readCPUSeconds(endpoints)
	if err != nil {
		return nil, err
	}

	startTime, streams := time.Now(), make([]*stream, streamCount)
	group, groupContext := errgroup.WithContext(ctx)
	for index := range streams {
		sequencer, closeClients, err := dialSequencer(loop, shard)
		if err != nil {
			return nil, err
		}
		defer closeClients()
		streams[index] = &stream{
			sequencer: sequencer, shard: uint16(len(shard.Cluster.Shards) + 1 + index), source: source,
			firstIndex: uint64(index) * streamSize, size: streamSize, startTime: startTime, rate: rate / streamCount,
		}
		streams[index].start(groupContext, group)
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	report.summarize(streams, time.Since(startTime))

	if err := waitForCopies(ctx, endpoints, report.EntryCount); err != nil {
		return nil, err
	}
	report.CPUMicroseconds, err = readCPUSeconds(endpoints)
	for name, seconds := range report.CPUMicroseconds {
		report.CPUMicroseconds[name] = (seconds - cpuBefore[name]) * 1e6 / float64(report.EntryCount)
	}
	return report, err
}

func (r *Report) summarize(streams []*stream, elapsed time.Duration) {
	var latencies []time.Duration
	for _, s := range streams {
		latencies = append(latencies, s.latencies...)
		r.EntryBytes += float64(s.byteCount) / float64(r.EntryCount)
	}
	slices.Sort(latencies)
	getQuantile := func(quantile float64) float64 { return load.SelectQuantile(latencies, quantile).Seconds() }
	r.P50Seconds, r.P99Seconds, r.MaxSeconds = getQuantile(0.5), getQuantile(0.99), getQuantile(1)
	r.Rate = float64(r.EntryCount) / elapsed.Seconds()
}

// loadShardConfig returns the node file of a shard replica, whose certificate may submit runs.
func loadShardConfig(endpoints *devcluster.Endpoints) (*config.Node, error) {
	index := slices.IndexFunc(endpoints.Nodes, func(node devcluster.Node) bool { return node.Role == config.RoleShard })
	return config.LoadNode(endpoints.Nodes[index].ConfigFile)
}

// dialSequencer opens connections of its own, as each shard does.
func dialSequencer(loop eventloop.Loop, shard *config.Node) (sequencer rpc.Caller, closeClients func(), err error) {
	certificate, err := secretfile.ReadKeyPair(shard.Files.InternalCertificate, shard.Files.InternalKey)
	if err != nil {
		return nil, nil, err
	}
	roots, err := os.ReadFile(shard.Files.InternalRoots)
	if err != nil {
		return nil, nil, err
	}
	tlsConfig := &tls.Config{Certificates: []tls.Certificate{*certificate}, RootCAs: x509.NewCertPool()}
	tlsConfig.RootCAs.AppendCertsFromPEM(roots) // the shard has started with this file
	dialer := rpc.NewDialer(func() *tls.Config { return tlsConfig })
	var callers []rpc.Caller
	var clients []*rpc.Client
	for _, member := range shard.Cluster.ListRole(config.RoleSequencer) {
		client := dialer.Dial(member.Address)
		callers, clients = append(callers, client), append(clients, client)
	}
	return rpc.NewGroupCaller(loop, callers), func() {
		for _, client := range clients {
			client.Close()
		}
	}, nil
}

// readCPUSeconds returns the CPU time of every node that stores a copy of the log.
func readCPUSeconds(endpoints *devcluster.Endpoints) (map[string]float64, error) {
	seconds := map[string]float64{}
	for _, node := range endpoints.Nodes {
		if node.Role == config.RoleShard || node.Role == config.RoleFrontend {
			continue
		}
		var err error
		if seconds[node.Name], err = load.ReadCPUSeconds(node.PID); err != nil {
			return nil, err
		}
	}
	return seconds, nil
}

// waitForCopies waits until every reader and mirror serves one checkpoint of the given size, and
// checks that the CA and a quorum have signed it.
func waitForCopies(ctx context.Context, endpoints *devcluster.Endpoints, size uint64) error {
	trust, err := verify.LoadTrust(endpoints.TrustConfig)
	if err != nil {
		return err
	}
	policy, err := verify.NewPolicy(trust)
	if err != nil {
		return err
	}
	urls := slices.Clone(endpoints.ReaderLogURLs)
	for _, mirror := range endpoints.Mirrors {
		urls = append(urls, mirror.LogURL)
	}
	var certified *mtc.SignedCheckpoint
	for _, url := range urls {
		checkpoint, err := waitForCheckpoint(ctx, url, size)
		if err != nil {
			return err
		}
		if certified = cmp.Or(certified, checkpoint); checkpoint.Checkpoint != certified.Checkpoint {
			return fmt.Errorf("%s serves %+v, but %s serves %+v", url, checkpoint.Checkpoint, urls[0], certified.Checkpoint)
		}
	}
	_, err = policy.VerifyCheckpoint(certified)
	return err
}

func waitForCheckpoint(ctx context.Context, logURL string, size uint64) (*mtc.SignedCheckpoint, error) {
	client, err := logclient.New(logURL, http.DefaultClient)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	for {
		checkpoint, err := client.FetchCheckpoint(ctx)
		if err == nil && checkpoint.Size == size {
			return checkpoint, nil
		}
		if err := timeutil.Sleep(ctx, retryDelay); err != nil {
			return nil, fmt.Errorf("%s does not serve size %d: %w", logURL, size, err)
		}
	}
}
