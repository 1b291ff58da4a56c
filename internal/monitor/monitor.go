// Package monitor audits the logs of a CA and every mirror's copy of them.
//
// Each source is followed independently, so a slow or faulty one delays no other.
// The sources share one checkpoint per log, the largest seen, and every checkpoint
// must be consistent with it. A source's copy is then downloaded and hashed up to
// the root of its own checkpoint. The CA's landmarks and revocations are compared
// with the log and with their earlier versions.
package monitor

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"heliotrope.example/mtca/internal/timeutil"
	"heliotrope.example/mtca/logclient"
	"heliotrope.example/mtca/mtc"
	"heliotrope.example/mtca/verify"
)

// maxLaterLogs bounds the log numbers after that of Config.LogURL that are followed.
const maxLaterLogs = 8

// Config configures a Monitor.
type Config struct {
	Policy *verify.Policy
	// LogURL is "<CA prefix URL>/<log number>". That log and the later ones are followed.
	LogURL string
	// MirrorURLs contains the monitoring prefix of each mirror to follow.
	MirrorURLs map[mtc.TrustAnchorID]string
	// StateDirectory exists and receives the state and fork evidence. The caller locks it.
	StateDirectory string
	// WatchedDomains selects the entries to report, subdomains included.
	WatchedDomains []string
	// StartIndex skips the entries below it in the log at LogURL, such as those of a long history.
	StartIndex uint64
	// MaxLag is how long a source may be missing entries that another source has.
	MaxLag time.Duration
	// Concurrency is the number of bundles that are read from each source at once, each with two requests.
	Concurrency int
	// Report receives the events, one at a time. An error stops the monitor, which
	// repeats the event after a restart.
	Report func(Event) error
	// Flush, if not nil, makes the reported events durable. It precedes each save of the state.
	Flush func() error
}

// Monitor follows one CA.
type Monitor struct {
	config         Config
	watchlist      watchlist
	firstLogNumber uint16
	caTransport    datedTransport
	// sources[s][l] follows the copy of log firstLogNumber+l at source s. Source 0 is the CA.
	sources    [][]*follower
	statements *statementAuditor

	mutex        sync.Mutex // guards the following fields and calls of config.Report
	state        *state
	problemCount int
	reportErr    error // the first error of config.Report; no state is saved after it

	saveMutex  sync.Mutex // acquired before mutex
	savedState string
}

// New returns a monitor that resumes from the state in config.StateDirectory.
func New(config Config) (*Monitor, error) {
	if config.Concurrency < 1 {
		return nil, fmt.Errorf("concurrency is %d, expected at least 1", config.Concurrency)
	}
	m := &Monitor{config: config}
	var err error
	if m.watchlist, err = newWatchlist(config.WatchedDomains); err != nil {
		return nil, err
	}
	if m.state, err = loadState(config.StateDirectory, config.Policy); err != nil {
		return nil, err
	}
	m.state.CAID, m.state.LogURLHash, m.state.StartIndex = config.Policy.CA().ID, hashURL(config.LogURL), config.StartIndex
	m.state.setWatchedDomains(slices.Sorted(maps.Keys(m.watchlist.domains)))
	if err := m.addSources(); err != nil {
		return nil, err
	}
	if m.statements, err = newStatementAuditor(m); err != nil {
		return nil, err
	}
	return m, nil
}

func formatMirrorName(id mtc.TrustAnchorID) string { return "mirror " + id.String() }

func (m *Monitor) addSources() error {
	httpClient, ca := logclient.NewHTTPClient(2*m.config.Concurrency), m.config.Policy.CA()
	caHTTPClient := logclient.NewHTTPClient(2 * m.config.Concurrency) // HasReplicas closes only these connections.
	m.caTransport.Transport, caHTTPClient.Transport = caHTTPClient.Transport.(*http.Transport), &m.caTransport
	caClient, err := logclient.New(m.config.LogURL, caHTTPClient)
	if err != nil {
		return err
	}
	caClient.HasReplicas = true
	m.firstLogNumber = caClient.LogNumber()
	if m.firstLogNumber < ca.MinSerial.LogNumber() || m.firstLogNumber > ca.MaxSerial.LogNumber() {
		return fmt.Errorf("log URL %q does not end in a log number from %d to %d", m.config.LogURL, ca.MinSerial.LogNumber(), ca.MaxSerial.LogNumber())
	}
	logCount := 1 + min(ca.MaxSerial.LogNumber()-m.firstLogNumber, maxLaterLogs)
	m.sources = make([][]*follower, 1)
	for i := range logCount {
		m.sources[0] = append(m.sources[0], m.newFollower("ca", nil, m.firstLogNumber+i, caClient.WithLogNumber(m.firstLogNumber+i)))
	}
	mirrors := m.config.Policy.Mirrors()
	for _, id := range slices.Sorted(maps.Keys(m.config.MirrorURLs)) {
		mirrorIndex := slices.IndexFunc(mirrors, func(mirror *mtc.Verifier) bool { return mirror.ID() == id })
		if mirrorIndex < 0 {
			return fmt.Errorf("mirror %v is not in the trust configuration", id)
		}
		var followers []*follower
		for i := range logCount {
			originHash := mtc.OriginHash(mtc.LogOrigin(ca.ID, m.firstLogNumber+i))
			client, err := logclient.New(strings.TrimRight(m.config.MirrorURLs[id], "/")+"/"+originHash, httpClient)
			if err != nil {
				return fmt.Errorf("mirror %v: %w", id, err)
			}
			followers = append(followers, m.newFollower(formatMirrorName(id), mirrors[mirrorIndex], m.firstLogNumber+i, client))
		}
		m.sources = append(m.sources, followers)
	}
	return nil
}

// RunOnce audits every source up to its current checkpoint, and returns the number of problems reported so far.
func (m *Monitor) RunOnce(ctx context.Context) (problemCount int, err error) {
	// Lag is relative to the largest checkpoint, so collect all checkpoints first.
	for _, step := range []func(*follower, context.Context) error{(*follower).updateCheckpoint, (*follower).confirmUnused, (*follower).auditCopy, (*follower).resolveLag} {
		err = m.forEachSource(ctx, func(ctx context.Context, followers []*follower) error { return runSteps(ctx, followers, step) })
		if err != nil {
			break
		}
	}
	if err == nil {
		err = m.statements.runPass(ctx)
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.problemCount, err
}

// Run audits each source again interval after its previous pass, until ctx ends
// or the state cannot be saved.
func (m *Monitor) Run(ctx context.Context, interval time.Duration) error {
	return m.forEachSource(ctx, func(ctx context.Context, followers []*follower) error {
		for {
			if err := runSteps(ctx, followers, (*follower).updateCheckpoint, (*follower).auditCopy); err != nil {
				return err
			}
			if followers[0].mirror == nil {
				if err := m.statements.runPass(ctx); err != nil {
					return err
				}
			}
			if err := timeutil.Sleep(ctx, interval); err != nil {
				return err
			}
		}
	})
}

func (m *Monitor) forEachSource(ctx context.Context, run func(context.Context, []*follower) error) error {
	group, ctx := errgroup.WithContext(ctx)
	for _, followers := range m.sources {
		group.Go(func() error { return run(ctx, followers) })
	}
	return group.Wait()
}

// runSteps applies the steps to each follower, and reports the problems that they return.
func runSteps(ctx context.Context, followers []*follower, steps ...func(*follower, context.Context) error) error {
	for _, f := range followers {
		for _, step := range steps {
			err := step(f, ctx)
			if ctx.Err() != nil {
				return ctx.Err()
			}
			if found, isProblem := errors.AsType[*problem](err); isProblem {
				f.reportProblem(found)
				if errors.Is(found.err, logclient.ErrRateLimited) { // The source's other logs would each wait as long.
					return f.monitor.saveState()
				}
			} else if err != nil {
				return err
			}
		}
	}
	return followers[0].monitor.saveState()
}

// reportEvent passes an event to the caller. m.mutex is held.
func (m *Monitor) reportEvent(event Event) {
	if event.Kind.IsProblem() {
		m.problemCount++
	}
	event.Time = time.Now().UTC()
	if m.reportErr == nil {
		m.reportErr = m.config.Report(event)
	}
}

// retryRequest calls operation until it succeeds, up to three times. A load balancer may
// send one request to a server that is briefly behind or overloaded.
func retryRequest[T any](ctx context.Context, operation func() (T, error)) (value T, err error) {
	for _, delay := range []time.Duration{100 * time.Millisecond, time.Second} {
		if value, err = operation(); err == nil || errors.Is(err, logclient.ErrCorrupt) || errors.Is(err, logclient.ErrRateLimited) ||
			timeutil.Sleep(ctx, delay) != nil {
			return value, err
		}
	}
	return operation()
}
