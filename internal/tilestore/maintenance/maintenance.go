// Package maintenance runs the background work of a node's tile stores. It verifies sealed
// segments, repairs corrupt ones from other copies of the log, prunes expired ones, moves old ones
// to the archive, and lets a mirror join or catch up with a pruned log.
package maintenance

import (
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"heliotrope.example/mtca/internal/eventloop"
	"heliotrope.example/mtca/internal/tilestore"
	"heliotrope.example/mtca/internal/timeutil"
	"heliotrope.example/mtca/logclient"
	"heliotrope.example/mtca/mtc"
)

const (
	// A pass that has nothing to do makes no system call.
	passInterval = time.Second
	retryDelay   = 5 * time.Second
	// scrubInterval separates the checks of two segments. Each takes under 0.1 s of CPU, and 250
	// million entries take 3 days.
	scrubInterval = time.Minute
)

// Policy says which segments a node keeps, and where.
type Policy struct {
	// Retention is how long an entry is kept after it expires. Zero keeps every entry.
	Retention time.Duration
	// HasArchive says that each store has an archive, to which segments beyond LocalBytes move.
	HasArchive bool
	LocalBytes int64
}

// Log is the current state of one log of a node.
type Log struct {
	Origin string
	Store  *tilestore.Store // nil while the log has none
	// PublishedSize is the size of the node's checkpoint. Later entries are never pruned.
	PublishedSize uint64
	// LandmarkSize is where the next landmark starts, which a reader verifies before any later event. For a mirror it is 0.
	LandmarkSize uint64
	// PruningLimit, if not nil, is the index from which no entry is pruned, however old.
	PruningLimit *uint64
	// ReleaseEntries, if not nil, is called after a landmark, and before entries are pruned or archived. It returns
	// the index from which the durable state of the store's owner needs the entries.
	ReleaseEntries func(context.Context) (uint64, error)

	// SourceURLs and PeerURLs are the tlog-tiles prefixes of the CA's copies of the log and of those
	// of mirrors. What they serve is verified. Without any, repair is left to the store's owner.
	SourceURLs, PeerURLs []string
	Verifier             *mtc.Verifier // of their checkpoints
	// A store that is shorter than JoinIndex skips to it.
	JoinIndex uint64
	Mirror    Mirror // nil unless the store is a mirror's
}

// Mirror is the owner of a store that the CA fills by uploads.
type Mirror interface {
	// GetCheckpoints returns the largest size that the CA has signed in a request, and the mirror's
	// pending and cosigned checkpoints. One that does not exist has size 0.
	GetCheckpoints() (announcedSize uint64, pending, cosigned mtc.Checkpoint)
	// HasCosigned reports whether checkpoint has a valid cosignature of the mirror, and no discarded store may have its entries.
	HasCosigned(checkpoint *mtc.SignedCheckpoint) bool
	// GetCopyLimit returns the size to which the store may grow now, which is math.MaxUint64 while the mirror accepts uploads.
	GetCopyLimit() uint64
	// AddCheckpoint is add-checkpoint for a checkpoint whose only signature is the log's, which the caller has verified.
	AddCheckpoint(oldSize uint64, proof []mtc.Hash, checkpoint *mtc.SignedCheckpoint) error
	// AppendEntries stores entries that are proven against a checkpoint that the mirror has accepted.
	AppendEntries(start uint64, entries [][]byte) error
	// SkipTo is Store.SkipTo, unless the mirror's cosigned size has changed from cosignedSize.
	SkipTo(segmentRoots []mtc.Hash, cosignedSize uint64) error
	// CompleteRepair lets the mirror serve its checkpoint again once the store has regained the entries of it.
	CompleteRepair() error
	// AdoptCheckpoint makes checkpoint, whose tree starts with the first prefixSize stored entries, the
	// pending one, if that is among those entries.
	AdoptCheckpoint(checkpoint *mtc.SignedCheckpoint, prefixSize uint64) error
	// TolerateCorruption says that the CA has pruned the first segmentCount segments, and that no other copy
	// supplies the corrupt ones among them.
	TolerateCorruption(segmentCount uint64)
	// RepairFromUpload makes the CA upload the full tiles of entries [start, end) again, for repair to read in order.
	RepairFromUpload(ctx context.Context, start, end uint64, repair func(tilestore.BundleSource) error) error
	// GetAbandonedMinimumSize returns the minimum size of a closed log if the mirror is below it and the CA is missing its entries, and otherwise 0.
	GetAbandonedMinimumSize() uint64
	// CosignCheckpoint cosigns a checkpoint of the CA whose entries are stored, as the end of an upload does.
	CosignCheckpoint(checkpoint *mtc.SignedCheckpoint) error
}

// Maintainer looks after the stores of one node.
type Maintainer struct {
	policy     Policy
	logger     *slog.Logger
	httpClient *http.Client
	tasks      []task
	logs       map[string]*logMaintainer // by origin

	readMonotonic func() time.Duration

	minimumIndex, corruptSegments *prometheus.GaugeVec
	failures                      *prometheus.CounterVec
}

// logMaintainer contains what is remembered about one store between passes.
type logMaintainer struct {
	Log
	policy     Policy
	logger     *slog.Logger
	httpClient *http.Client

	expiry      segmentExpiry // of the oldest segment, once read
	prunedIndex uint64        // the minimum index below which files are known to be deleted
	scrubCursor uint64        // starts at random, so that frequent restarts skip no segment
	lastScrub   time.Time
	scrubPhase  time.Duration // random, so that the copies of a log do not all scrub in the same second

	pruning         tilestore.PruningState
	readRunningTime func() time.Duration
	saveTime        time.Duration // the running time of the last attempt to save pruning

	releasedSize    uint64       // the sealed size before the last ReleaseEntries of an offload
	neededIndex     uint64       // its result, which LandmarkSize may lag after a start
	offloaded       offloadInput // of the last complete offload
	probeCursor     uint64       // like scrubCursor
	unprobedEnd     uint64       // probeNewestArchived continues below this segment
	lastProbe       time.Time
	isLossSuspected bool // the last probe found a missing object

	lostCount         uint64   // the CA has pruned this many segments, and no source supplied the last of them
	lostPassCount     int      // passes that have not tried to repair those
	recheckedSegments []uint64 // since lostPassCount was 0

	lastSourceIndex int // in SourceURLs and PeerURLs, of the source that last succeeded

	// Both are prefixes of the mirror's pending checkpoint, which a source may never reach while the CA advances it.
	earlierPending mtc.Checkpoint
	provenPrefix   mtc.Checkpoint // of the entries that are copied next

	lastSize         uint64    // of the store, after the last pass
	firstSkipAttempt time.Time // of the current stall, or zero
	stallPassCount   int       // consecutive passes in which the CA has uploaded nothing that it announced
}

// New returns a Maintainer. registerer may be nil.
func New(policy Policy, logger *slog.Logger, registerer prometheus.Registerer) *Maintainer {
	factory, labels := promauto.With(registerer), []string{"origin"}
	startTime := time.Now()
	return &Maintainer{
		readMonotonic: func() time.Duration { return time.Since(startTime) },

		policy: policy, logger: logger, logs: make(map[string]*logMaintainer),
		tasks:      []task{(*logMaintainer).completeStore, (*logMaintainer).maintainOldSegments},
		httpClient: logclient.NewHTTPClient(1),
		minimumIndex: factory.NewGaugeVec(prometheus.GaugeOpts{
			Name: "mtca_storage_minimum_index", Help: "Index of the first entry that is not pruned.",
		}, labels),
		corruptSegments: factory.NewGaugeVec(prometheus.GaugeOpts{
			Name: "mtca_storage_corrupt_segments", Help: "Corrupt segments that wait for repair.",
		}, labels),
		failures: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "mtca_storage_maintenance_failures_total", Help: "Passes in which repairing, pruning or archiving failed.",
		}, labels),
	}
}

// Run maintains the logs that listLogs returns until ctx is done. Each task of each CA has its own goroutine and
// state, so that no repair waits for the archive or for another CA's sources. listLogs is called concurrently.
func (m *Maintainer) Run(ctx context.Context, clock eventloop.Clock, listLogs func() []Log) {
	var group sync.WaitGroup
	defer group.Wait()
	for isStarted := make(map[mtc.TrustAnchorID]bool); ctx.Err() == nil; {
		for _, log := range listLogs() {
			if id := log.Verifier.ID(); !isStarted[id] {
				isStarted[id] = true
				isOfOtherCA := func(other Log) bool { return other.Verifier.ID() != id }
				group.Go(func() {
					m.runTasks(ctx, clock, func() []Log { return slices.DeleteFunc(slices.Clone(listLogs()), isOfOtherCA) })
				})
			}
		}
		_ = timeutil.Sleep(ctx, passInterval) // The loop condition checks ctx.
	}
}

func (m *Maintainer) runTasks(ctx context.Context, clock eventloop.Clock, listLogs func() []Log) {
	var group sync.WaitGroup
	for _, selected := range m.tasks {
		runner := *m
		runner.tasks, runner.logs = []task{selected}, make(map[string]*logMaintainer)
		group.Go(func() { runner.runPasses(ctx, clock, listLogs) })
	}
	group.Wait()
}

func (m *Maintainer) runPasses(ctx context.Context, clock eventloop.Clock, listLogs func() []Log) {
	for {
		delay := passInterval
		for _, log := range listLogs() {
			if log.Store == nil {
				continue
			}
			var now time.Time // With a wrong clock nothing has expired, but repairs continue.
			if clock.CheckClock() == nil {
				now = clock.Now()
			}
			failures := m.failures.WithLabelValues(log.Origin) // An alert needs the series before the first failure.
			if err := m.maintainLog(ctx, log, now); err != nil && ctx.Err() == nil {
				m.logger.Error("storage maintenance failed; retrying", "origin", log.Origin, "error", err)
				failures.Inc()
				delay = retryDelay
			}
			m.minimumIndex.WithLabelValues(log.Origin).Set(float64(log.Store.MinimumIndex()))
			m.corruptSegments.WithLabelValues(log.Origin).Set(float64(len(log.Store.Repairer.CorruptSegments())))
		}
		if timeutil.Sleep(ctx, delay) != nil {
			return
		}
	}
}

// maintainLog does the work that is due at now. A step that fails does not delay the others.
func (m *Maintainer) maintainLog(ctx context.Context, log Log, now time.Time) error {
	state := m.logs[log.Origin]
	if state == nil || state.Store != log.Store {
		state = &logMaintainer{
			policy: m.policy, logger: m.logger.With("origin", log.Origin), httpClient: m.httpClient,
			scrubCursor: uint64(rand.Uint32()), lastScrub: now, scrubPhase: rand.N(scrubInterval), probeCursor: uint64(rand.Uint32()),
			unprobedEnd: log.Store.FirstLocalIndex() / log.Store.SegmentSize(),
		}
		state.pruning = log.Store.GetPruningState()
		state.saveTime = state.pruning.Ages.Now()
		offset := state.saveTime - m.readMonotonic()
		state.readRunningTime = func() time.Duration { return m.readMonotonic() + offset }
		m.logs[log.Origin] = state
	}
	state.Log = log
	var err error
	for _, runTask := range m.tasks {
		err = errors.Join(err, runTask(state, ctx, now))
	}
	return err
}

// task is a sequence of steps that must not run concurrently.
type task func(*logMaintainer, context.Context, time.Time) error

func (m *logMaintainer) completeStore(ctx context.Context, now time.Time) error {
	return errors.Join(m.joinLog(ctx), m.catchUp(ctx, now), m.scrubSegment(now), m.repairSegments(ctx), m.repairBundles(ctx))
}

func (m *logMaintainer) maintainOldSegments(ctx context.Context, now time.Time) error {
	return errors.Join(m.recordAges(ctx), m.pruneSegments(ctx, now), m.probeNewestArchived(ctx), m.offloadSegments(ctx), m.probeArchive(ctx, now))
}

// scrubSegment checks that all local segments exist and that the next one is intact, so that corruption is found before a client reads it.
func (m *logMaintainer) scrubSegment(now time.Time) error {
	start, end := m.Store.FirstLocalIndex(), m.getSealedSize()
	if !m.claimScrub(now) || start >= end {
		return nil
	}
	m.scrubCursor++
	size := m.Store.SegmentSize()
	return errors.Join(m.Store.Repairer.FindDeletedSegments(), m.Store.CheckSegment(start/size+m.scrubCursor%((end-start)/size)))
}

// claimScrub reports true once in each scrubInterval, at scrubPhase.
func (m *logMaintainer) claimScrub(now time.Time) bool {
	if now.Before(m.lastScrub) { // The clock was set back.
		m.lastScrub = now
	}
	dueTime := now.Add(-m.scrubPhase).Truncate(scrubInterval).Add(m.scrubPhase)
	if !dueTime.After(m.lastScrub) {
		return false
	}
	m.lastScrub = now
	return true
}

func (m *logMaintainer) getSealedSize() uint64 {
	return uint64(len(m.Store.SegmentRoots())) * m.Store.SegmentSize()
}
