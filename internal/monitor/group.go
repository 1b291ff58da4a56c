package monitor

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"heliotrope.example/mtca/internal/timeutil"
)

// reserveProbeTimeout bounds the wait for the sources of a reserve CA, whose URL may lead nowhere.
const reserveProbeTimeout = 5 * time.Second

// Group has a monitor for each CA of a trust configuration. That of a reserve CA starts once any source has a checkpoint of it.
type Group []*Monitor

// NewGroup takes the settings for the first CA of config.Policy. Each further CA is followed at the prefix URL in its certificate.
// Its state is in a subdirectory named by its ID, where it stays when that CA becomes the first.
func NewGroup(first Config) (group Group, _ error) {
	cas := first.Policy.ListCAs()
	var reportMutex sync.Mutex
	for i, policy := range cas {
		config, ca := first, policy.CA()
		config.Policy = policy
		subdirectory := filepath.Join(first.StateDirectory, ca.ID.String())
		if i > 0 {
			if len(ca.PrefixURLs) == 0 {
				return nil, fmt.Errorf("the certificate of CA %v has no prefix URL", ca.ID)
			}
			if err := os.MkdirAll(subdirectory, 0o755); err != nil {
				return nil, err
			}
			config.LogURL, config.StartIndex = fmt.Sprintf("%s/%d", ca.PrefixURLs[0], ca.MinSerial.LogNumber()), 0
		}
		if _, err := os.Stat(subdirectory); err == nil {
			config.StateDirectory = subdirectory
		}
		if len(cas) > 1 {
			config.Report = func(event Event) error {
				reportMutex.Lock()
				defer reportMutex.Unlock()
				event.CAID = ca.ID
				return first.Report(event)
			}
		}
		added, err := New(config)
		if err != nil {
			return nil, err
		}
		group = append(group, added)
	}
	return group, nil
}

// RunOnce is Monitor.RunOnce for every CA that is in use.
func (g Group) RunOnce(ctx context.Context) (int, error) {
	var totalCount atomic.Int64
	err := g.forEachMonitor(ctx, func(ctx context.Context, m *Monitor) error {
		if !m.isInUse(ctx) {
			return ctx.Err()
		}
		problemCount, err := m.RunOnce(ctx)
		totalCount.Add(int64(problemCount))
		return err
	})
	return int(totalCount.Load()), err
}

// Run is Monitor.Run for every CA, from the time that it is in use.
func (g Group) Run(ctx context.Context, interval time.Duration) error {
	return g.forEachMonitor(ctx, func(ctx context.Context, m *Monitor) error {
		for !m.isInUse(ctx) {
			if err := timeutil.Sleep(ctx, interval); err != nil {
				return err
			}
		}
		return m.Run(ctx, interval)
	})
}

func (g Group) forEachMonitor(ctx context.Context, run func(context.Context, *Monitor) error) error {
	runs, ctx := errgroup.WithContext(ctx)
	for _, m := range g {
		runs.Go(func() error { return run(ctx, m) })
	}
	return runs.Wait()
}

// isInUse reports whether the CA is active, or its key has signed a checkpoint of the state or of any source. m must not be running.
func (m *Monitor) isInUse(ctx context.Context) bool {
	if !m.config.Policy.IsReserve() {
		return true
	}
	for _, log := range m.state.Logs {
		if log.Latest.SignedCheckpoint != nil {
			return true
		}
	}
	ctx, cancel := context.WithTimeout(ctx, reserveProbeTimeout)
	defer cancel()
	var hasCheckpoint atomic.Bool
	var probes sync.WaitGroup
	for _, followers := range m.sources {
		probes.Go(func() {
			for _, f := range followers {
				signed, err := f.client.FetchCheckpoint(ctx)
				if err == nil {
					_, err = m.config.Policy.CAVerifier().VerifyCheckpoint(signed)
				}
				hasCheckpoint.CompareAndSwap(false, err == nil)
			}
		})
	}
	probes.Wait()
	return hasCheckpoint.Load()
}
