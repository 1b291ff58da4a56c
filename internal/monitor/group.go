package monitor

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"heliotrope.example/mtca/internal/durablefile"
	"heliotrope.example/mtca/internal/timeutil"
	"heliotrope.example/mtca/logclient"
	"heliotrope.example/mtca/mtc"
	"heliotrope.example/mtca/verify"
)

// reserveProbeTimeout bounds the wait for the sources of a reserve or retired CA, whose URL may lead nowhere.
const reserveProbeTimeout = 5 * time.Second

// Group has a monitor for each CA of a trust configuration. That of a reserve CA starts once it serves a revocation list, or any source has a checkpoint of it.
type Group []*Monitor

// NewGroup takes LogURL and StartIndex for the first CA of config.Policy, unless the state shows that the same value was used
// for another CA: an unchanged command line must not pass them on to the successor of a retired CA. Every other CA is followed
// from its first entry, at the prefix URL in its certificate. If a retired CA's state does not show its LogURL, the first CA
// gets a new LogURL only once that serves one of its checkpoints. MirrorURLs may have a mirror that is no longer trusted, if the state
// shows that it was followed or its URL is empty.
func NewGroup(first Config) (group Group, _ error) {
	states, err := readStoredStates(first.StateDirectory)
	if err != nil {
		return nil, err
	}
	cas := first.Policy.ListCAs()
	first.MirrorURLs = maps.Clone(first.MirrorURLs)
	maps.DeleteFunc(first.MirrorURLs, func(id mtc.TrustAnchorID, url string) bool {
		isTrusted := slices.ContainsFunc(first.Policy.Mirrors(), func(mirror *mtc.Verifier) bool { return mirror.ID() == id })
		return !isTrusted && (url == "" || states.hasSource(formatMirrorName(id)))
	})
	firstDirectory := states.selectDirectory(cas[0].CA().ID, true)
	urlDirectory := states.findOptionDirectory("", func(s *state) bool { return s.LogURLHash == hashURL(first.LogURL) })
	if urlDirectory == "" && (!states.hasRetiredCAWithoutOptions(cas) || len(cas[0].CA().PrefixURLs) == 0 || servesCA(first.LogURL, cas[0])) {
		urlDirectory = firstDirectory
	}
	indexDirectory := states.findOptionDirectory(firstDirectory, func(s *state) bool { return s.hasStartIndex(first.StartIndex) })
	var reportMutex sync.Mutex
	for i, policy := range cas {
		config, ca := first, policy.CA()
		config.Policy, config.StateDirectory = policy, states.selectDirectory(ca.ID, i == 0)
		if err := durablefile.CreateDirectory(vfs.Default, config.StateDirectory, 0o755); err != nil {
			return nil, err
		}
		if config.StateDirectory != indexDirectory {
			config.StartIndex = 0
		}
		if config.StateDirectory != urlDirectory {
			if len(ca.PrefixURLs) == 0 {
				return nil, fmt.Errorf("the certificate of CA %v has no prefix URL", ca.ID)
			}
			config.LogURL = fmt.Sprintf("%s/%d", ca.PrefixURLs[0], ca.MinSerial.LogNumber())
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

// isInUse reports whether the CA is active, or its key has signed a list or checkpoint of the state or of any source. m must not be running.
func (m *Monitor) isInUse(ctx context.Context) bool {
	if !m.config.Policy.IsReserve() || m.statements.list != nil {
		return true
	}
	for _, log := range m.state.Logs {
		if log.Latest.SignedCheckpoint != nil {
			return true
		}
	}
	ctx, cancel := context.WithTimeout(ctx, reserveProbeTimeout)
	defer cancel()
	var hasSignature atomic.Bool
	var probes sync.WaitGroup
	probes.Go(func() {
		_, err := m.sources[0][0].client.FetchSignedLandmarks(ctx, m.config.Policy, m.firstLogNumber, time.Time{})
		hasSignature.CompareAndSwap(false, err == nil)
	})
	for _, followers := range m.sources {
		probes.Go(func() {
			for _, f := range followers {
				hasSignature.CompareAndSwap(false, hasSignedCheckpoint(ctx, f.client, m.config.Policy))
			}
		})
	}
	probes.Wait()
	return hasSignature.Load()
}

// servesCA reports whether logURL has a checkpoint of the CA of policy.
func servesCA(logURL string, policy *verify.Policy) bool {
	ctx, cancel := context.WithTimeout(context.Background(), reserveProbeTimeout)
	defer cancel()
	client, err := logclient.New(logURL, nil)
	return err == nil && hasSignedCheckpoint(ctx, client, policy)
}

func hasSignedCheckpoint(ctx context.Context, client *logclient.Client, policy *verify.Policy) bool {
	signed, err := client.FetchCheckpoint(ctx)
	if err == nil {
		_, err = policy.CAVerifier().VerifyCheckpoint(signed)
	}
	return err == nil
}
