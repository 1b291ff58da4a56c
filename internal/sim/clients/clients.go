// Package clients simulates relying parties whose snapshots are up to 30 days old.
// Each one verifies a certificate offline, refreshes its snapshot over HTTP with
// package logclient, and verifies the certificate again.
package clients

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"heliotrope.example/mtca/internal/sim/load"
	"heliotrope.example/mtca/logclient"
	"heliotrope.example/mtca/verify"
)

const progressInterval = 5 * time.Second

// Workload describes the clients.
type Workload struct {
	Count             int64         `default:"10000" help:"Number of clients."`
	Rate              float64       `help:"Arrivals per second. Latency counts from the scheduled arrival. Default: as fast as --concurrency allows."`
	Concurrency       int           `default:"64" help:"Most clients in progress."`
	MaxAge            time.Duration `default:"720h" help:"Snapshot ages are spread evenly from 0 to this."`
	DistinctSnapshots int           `default:"2880" help:"Number of distinct old snapshots that the clients share."`
	ActiveLandmarks   int           `default:"169" help:"Number of the log's newest landmarks that count as active. Each stands for one hour."`
	EntriesPerHour    uint64        `default:"250000" help:"Assumed growth of the log before those landmarks."`
}

// Config contains the settings of a run.
type Config struct {
	Workload
	Policy *verify.Policy
	// LogURLs contains the log's URL at each reader. Clients choose one at random.
	LogURLs []string
	// MetricsURLs contains the readers' Prometheus endpoints, if their CPU time is to be reported.
	MetricsURLs []string
	// Certificates contains valid standalone certificates in DER.
	Certificates [][]byte
	Progress     io.Writer
}

func (c *Config) check() error {
	if min(c.Count, int64(c.Concurrency), int64(c.DistinctSnapshots), int64(c.ActiveLandmarks)) < 1 || c.EntriesPerHour == 0 || c.Rate < 0 || c.MaxAge < 0 {
		return fmt.Errorf("workload %+v has a value that is not positive", c.Workload)
	}
	if len(c.LogURLs) == 0 || len(c.Certificates) == 0 {
		return errors.New("the clients need at least one log URL and one certificate")
	}
	return nil
}

// simulation is one run.
type simulation struct {
	config     Config
	readers    []*logclient.Client
	traffic    *countingTransport
	population *population

	mutex  sync.Mutex
	report Report
}

// Run simulates the clients, or as many as have finished when ctx ends.
func Run(ctx context.Context, config Config) (*Report, error) {
	if err := config.check(); err != nil {
		return nil, err
	}
	pool := logclient.NewHTTPClient(4 * config.Concurrency)
	defer pool.CloseIdleConnections()
	s := &simulation{config: config, traffic: &countingTransport{inner: pool.Transport}, report: Report{latencies: load.Histogram{}}}
	httpClient := &http.Client{Transport: s.traffic, CheckRedirect: pool.CheckRedirect}
	for _, url := range config.LogURLs {
		reader, err := logclient.New(url, httpClient)
		if err != nil {
			return nil, err
		}
		s.readers = append(s.readers, reader)
	}
	var err error
	if s.population, err = newPopulation(ctx, &config, s.readers[0]); err != nil {
		return nil, err
	}
	startCPU, err := scrapeReaderCPU(config.MetricsURLs)
	if err != nil {
		return nil, err
	}
	s.traffic.resetCounts()
	start := time.Now()
	s.runClients(ctx, start)
	duration := time.Since(start)
	endCPU, err := scrapeReaderCPU(config.MetricsURLs)
	s.report.computeSummary(s, duration, endCPU-startCPU)
	return &s.report, err
}

func (s *simulation) runClients(ctx context.Context, start time.Time) {
	var startedCount atomic.Int64
	var workers sync.WaitGroup
	for range s.config.Concurrency {
		workers.Go(func() {
			for number := startedCount.Add(1); number <= s.config.Count && ctx.Err() == nil; number = startedCount.Add(1) {
				arrival := time.Now()
				if s.config.Rate > 0 {
					arrival = start.Add(time.Duration(float64(number-1) / s.config.Rate * float64(time.Second)))
					time.Sleep(time.Until(arrival))
				}
				if outcome, err := s.runClient(ctx); ctx.Err() == nil {
					s.recordOutcome(outcome, err, start, arrival)
				}
			}
		})
	}
	workers.Wait()
}

// outcome tells whether a client received the landmark-relative form.
type outcome struct {
	beforeRefresh, afterRefresh bool
}

// errWrongResponse marks a failure that is not one of the network or of overload.
var errWrongResponse = errors.New("wrong answer")

func (s *simulation) runClient(ctx context.Context) (result outcome, err error) {
	p := s.population
	client, site := &p.stale[rand.IntN(len(p.stale))], &p.sites[rand.IntN(len(p.sites))]
	if result.beforeRefresh, err = verifySite(client.verifier, site); err != nil {
		return result, err
	}
	snapshot, err := s.readers[rand.IntN(len(s.readers))].UpdateSnapshot(ctx, p.policy, client.snapshot, p.options)
	if errors.Is(err, logclient.ErrFork) || errors.Is(err, logclient.ErrCorrupt) || errors.Is(err, verify.ErrUntrusted) {
		return result, fmt.Errorf("%w: %w", errWrongResponse, err)
	}
	if err != nil {
		return result, err
	}
	if !slices.Equal(snapshot.Subtrees, p.current.Subtrees) {
		return result, fmt.Errorf("%w: a refresh from size %d gave other subtrees than a new snapshot", errWrongResponse, client.snapshot.Logs[0].Size)
	}
	verifier, err := p.policy.NewVerifier(snapshot)
	if err != nil {
		return result, fmt.Errorf("%w: %w", errWrongResponse, err)
	}
	result.afterRefresh, err = verifySite(verifier, site)
	return result, err
}

func verifySite(verifier *verify.Verifier, site *site) (isLandmarkRelative bool, err error) {
	certificate := site.selectCertificate(verifier)
	if _, err := verifier.Verify(certificate, verify.Options{}); err != nil {
		return false, fmt.Errorf("%w: %w", errWrongResponse, err)
	}
	return len(certificate) < len(site.standalone), nil
}

func (s *simulation) recordOutcome(result outcome, err error, start, arrival time.Time) {
	now := time.Now()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.report.addOutcome(result, err, now.Sub(arrival))
	if elapsed := now.Sub(start); elapsed >= s.report.nextProgress {
		s.report.nextProgress = elapsed + progressInterval
		fmt.Fprintf(s.config.Progress, "%6.0f s: %d of %d clients refreshed, %d failed\n", elapsed.Seconds(), s.report.RefreshCount, s.config.Count, s.report.FailureCount)
	}
}

func scrapeReaderCPU(metricsURLs []string) (sum float64, err error) {
	client := &http.Client{Timeout: 10 * time.Second}
	for _, url := range metricsURLs {
		seconds, err := load.ScrapeCPUSeconds(client, url)
		if err != nil {
			return 0, err
		}
		sum += seconds
	}
	return sum, nil
}
