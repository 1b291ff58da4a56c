package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"heliotrope.example/mtca/internal/raftgroup"
	"heliotrope.example/mtca/internal/timeutil"
)

const (
	// A round, which copies the new entries, starts after roundInterval, or after pollInterval for an urgent entry.
	roundInterval = 5 * time.Second
	pollInterval  = 250 * time.Millisecond
	// A generation ends when its log exceeds minLogBytes and logFactor times its snapshot. The cost of snapshots per order is
	// then constant, whatever the size of the state (journal/backup.md).
	minLogBytes = 256 << 20
	logFactor   = 2
)

// Source is a running replica.
type Source struct {
	Replica *raftgroup.Replica
	// ExportExternal, unless it is nil, passes the data outside the state database that snapshot refers to, in parts, to write.
	ExportExternal func(snapshot *raftgroup.Snapshot, write func(part []byte) error) error
	// UrgentCount, unless it is nil, counts the applied commands whose loss would restore an authority.
	UrgentCount *atomic.Uint64
}

// Config configures a Writer.
type Config struct {
	Source
	Repository       *Repository
	SnapshotInterval time.Duration
	GenerationCount  int
	Logger           *slog.Logger
	WrittenBytes     prometheus.Counter
}

// Status describes the backup of a group, as its leader knows it.
type Status struct {
	// Time is zero until the leader has found or made a backup that it can continue. That has all writes before Time.
	Time time.Time `json:"time,omitzero"`
	// AgeSeconds counts from Time, or without it from the start of the leadership.
	AgeSeconds float64 `json:"age_seconds"`
	Error      string  `json:"error,omitempty"`
}

// Describe returns a predicate for the subject "the backup".
func (s *Status) Describe() string {
	text := fmt.Sprintf("is %.0f s old", s.AgeSeconds)
	if s.Time.IsZero() {
		text = fmt.Sprintf("has not been written for at least %.0f s", s.AgeSeconds)
	}
	if s.Error != "" {
		text += ": " + s.Error
	}
	return text
}

// Writer keeps the backup of a group current while its replica leads. It never makes the replica wait.
type Writer struct {
	config     Config
	goroutines sync.WaitGroup

	mutex sync.Mutex
	// leaderTime is the start of the leadership, and zero on a follower.
	leaderTime, backupTime                   time.Time
	roundError, snapshotError, deletionError error
}

// StartWriter returns a writer that works until ctx ends.
func StartWriter(ctx context.Context, config Config) *Writer {
	w := &Writer{config: config}
	w.goroutines.Go(func() {
		for timeutil.Sleep(ctx, pollInterval) == nil {
			if status := config.Replica.Status(); status.Leader {
				w.runLeadership(ctx, status.Term)
			}
		}
	})
	return w
}

// Wait returns once the context of w has ended and w writes no more.
func (w *Writer) Wait() { w.goroutines.Wait() }

// GetStatus returns nil unless the replica leads.
func (w *Writer) GetStatus() *Status {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.leaderTime.IsZero() || !w.config.Replica.Status().Leader {
		return nil
	}
	status := &Status{Time: w.backupTime, AgeSeconds: max(time.Since(w.backupTime).Seconds(), 0)}
	if w.backupTime.IsZero() {
		status.AgeSeconds = time.Since(w.leaderTime).Seconds()
	}
	if err := cmp.Or(w.roundError, w.snapshotError, w.deletionError); err != nil {
		status.Error = err.Error()
	}
	return status
}

func (w *Writer) updateStatus(update func()) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	update()
}

// leadership is the work of one term. A deposed leader's late writes are harmless, because it copies only committed entries.
type leadership struct {
	*Writer
	*Repository
	// generations is valid if isListed. It holds the finished ones and those to delete, oldest first.
	generations []*generation
	isListed    bool
	lastNumber  uint64
	// current is the finished generation that the log continues, and next the one that is being made. Both may be nil.
	current *generation
	next    *snapshotUpload
	// deletion is nil or closed, unless generations are being deleted.
	deletion        chan struct{}
	records, object []byte // buffers
}

func (w *Writer) runLeadership(ctx context.Context, term uint64) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	replica := w.config.Replica
	go func() { // A destination that does not answer must not keep the log of a follower.
		for timeutil.Sleep(ctx, pollInterval) == nil && replica.Status().Leader && replica.Status().Term == term {
		}
		cancel()
		replica.RetainLog(0)
	}()
	defer replica.RetainLog(0)
	w.updateStatus(func() { w.leaderTime, w.backupTime, w.roundError = time.Now(), time.Time{}, nil })
	defer w.updateStatus(func() { w.leaderTime = time.Time{} })

	l := &leadership{Writer: w, Repository: w.config.Repository}
	var lastError string
	for ctx.Err() == nil {
		startTime, urgentCount := time.Now(), w.countUrgent()
		err := l.runRound(ctx)
		w.updateStatus(func() { w.roundError = err })
		if text := fmt.Sprint(err); text != lastError && ctx.Err() == nil {
			if lastError = text; err != nil {
				w.config.Logger.Warn("the backup failed; repeating it", "error", err)
			}
		}
		for timeutil.Sleep(ctx, pollInterval) == nil && time.Since(startTime) < roundInterval && w.countUrgent() == urgentCount &&
			(err != nil || l.next == nil || !isClosed(l.next.done)) {
		}
	}
}

func (w *Writer) countUrgent() uint64 {
	if w.config.UrgentCount == nil {
		return 0
	}
	return w.config.UrgentCount.Load()
}

func isClosed(channel chan struct{}) bool {
	select {
	case <-channel:
		return true
	default:
		return false
	}
}

func (l *leadership) runRound(ctx context.Context) error {
	if !l.isListed {
		if err := l.adoptGeneration(ctx); err != nil {
			return err
		}
	}
	if err := errors.Join(l.continueCurrent(ctx), l.continueNext(ctx)); err != nil {
		return err
	}
	if l.next == nil {
		l.deleteObsolete(ctx)
		if g := l.current; g == nil || g.head.LogBytes > max(logFactor*g.manifest.Bytes, minLogBytes) || time.Since(g.manifest.Time) > l.config.SnapshotInterval {
			return l.startSnapshot(ctx)
		}
	}
	return nil
}

// adoptGeneration lists the destination, and selects the newest finished generation if it is intact.
func (l *leadership) adoptGeneration(ctx context.Context) (err error) {
	if l.generations, err = l.listGenerations(ctx); err != nil {
		return err
	}
	// No later leader has made any of them, so the unfinished ones can be deleted.
	if err := l.config.Replica.ConfirmLeadership(ctx); err != nil {
		return err
	}
	var newest *generation
	for _, g := range l.generations {
		if l.lastNumber = max(l.lastNumber, g.number); !g.isUnfinished() {
			newest = g
		}
	}
	if l.current = nil; newest != nil {
		err := cmp.Or(newest.manifestError, l.checkParts(ctx, newest), l.readJSON(ctx, newest.getKey(headName), &newest.head))
		switch {
		case err == nil:
			l.current = newest
		case errors.Is(err, ErrDamaged):
			l.config.Logger.Error("replacing a damaged generation of the backup", "error", err)
			newest.manifestError = ErrDamaged
		default:
			return err
		}
	}
	l.isListed = true
	return nil
}

func (l *leadership) continueCurrent(ctx context.Context) error {
	g := l.current
	if g == nil {
		return nil
	}
	err := l.copyLog(ctx, g)
	if err == nil { // Somebody may have emptied the destination.
		_, err = l.readObject(ctx, g.getKey(manifestName))
	}
	if errors.Is(err, raftgroup.ErrDiscontinued) || errors.Is(err, ErrDamaged) {
		l.config.Logger.Warn("the backup needs a new snapshot", "generation", g.name, "error", err)
		if errors.Is(err, ErrDamaged) {
			g.manifestError, g.head.Time = err, time.Time{}
		}
		l.current, err = nil, nil
	}
	l.updateStatus(func() { l.backupTime = g.head.Time })
	return err
}

// copyLog extends the log of g by all committed entries. After a crash between a segment and the head, the next leader
// copies that segment's entries again.
func (l *leadership) copyLog(ctx context.Context, g *generation) error {
	readTime := time.Now()
	log, err := l.config.Replica.ReadCommittedLog(ctx, g.head.Cursor)
	if err != nil {
		return err
	}
	defer l.retainLog()
	for {
		if l.records, err = log.AppendRecords(l.records[:0], targetObjectBytes); err != nil {
			return err
		}
		written := head{log.Cursor, g.head.Time, g.head.LogBytes}
		if log.IsExhausted() {
			written.Time = readTime
		}
		if len(l.records) > 0 {
			name := segment{g.head.Cursor.Index + 1, log.Cursor.Index, max(written.Time.Unix(), 0)}.formatName()
			if l.object, err = l.writeObject(ctx, l.object, g.getKey(logPrefix, name), l.records); err != nil {
				return err
			}
			written.LogBytes += int64(len(l.object))
			l.config.WrittenBytes.Add(float64(len(l.object)))
		}
		if err := l.writeJSON(ctx, g.getKey(headName), &written); err != nil {
			return err
		}
		if g.head = written; log.IsExhausted() {
			return nil
		}
	}
}

func (l *leadership) retainLog() {
	var indexes []uint64
	if l.current != nil {
		indexes = append(indexes, l.current.head.Cursor.Index)
	}
	if l.next != nil {
		indexes = append(indexes, l.next.head.Cursor.Index)
	}
	l.config.Replica.RetainLog(slices.Min(indexes))
}

// deleteObsolete starts to delete the unfinished generations, and all that precede the last GenerationCount intact ones.
func (l *leadership) deleteObsolete(ctx context.Context) {
	if l.deletion != nil && !isClosed(l.deletion) {
		return
	}
	var obsolete []*generation
	intactCount := 0
	for _, g := range slices.Backward(l.generations) {
		if g.isUnfinished() || intactCount >= l.config.GenerationCount {
			obsolete = append(obsolete, g)
		} else if g.manifestError == nil {
			intactCount++
		}
	}
	if len(obsolete) == 0 {
		return
	}
	l.generations = slices.DeleteFunc(l.generations, func(g *generation) bool { return slices.Contains(obsolete, g) })
	done := make(chan struct{})
	l.deletion = done
	l.goroutines.Go(func() {
		defer close(done)
		for _, g := range obsolete {
			l.repeatUntilDone(ctx, &l.deletionError, func() error { return l.removeGeneration(ctx, g) })
		}
	})
}

// repeatUntilDone calls attempt until it succeeds or ctx ends. Meanwhile the field statusError of w holds its error.
func (w *Writer) repeatUntilDone(ctx context.Context, statusError *error, attempt func() error) {
	for {
		var err error
		if ctx.Err() == nil {
			err = attempt()
		}
		if w.updateStatus(func() { *statusError = err }); err == nil {
			return
		}
		_ = timeutil.Sleep(ctx, roundInterval) // The next iteration sees the end of ctx.
	}
}
