package mirrorclient

import (
	"errors"
	"fmt"
	"log/slog"
	"math"
	"sync/atomic"
	"time"

	"heliotrope.example/mtca/internal/eventloop"
	"heliotrope.example/mtca/internal/tilestore"
	"heliotrope.example/mtca/mtc"
)

const (
	requestTimeout = 15 * time.Second
	minRetryDelay  = 25 * time.Millisecond
	maxRetryDelay  = time.Second
	// probeInterval is how often an idle uploader checks that the mirror still has the log.
	probeInterval = 2 * time.Second
	// maxPackageCount bounds one add-entries request. After a 413 the bound drops to the
	// recommendation of tlog-mirror, and is then halved by each further 413.
	maxPackageCount         = 1024
	recommendedPackageCount = 32
	// unlimitedPackageCount is for a mirror that responds to a partial upload with 500, as Tessera does.
	unlimitedPackageCount = math.MaxInt
	// integrationTimePerEntry extends the timeout of such a mirror's response, because it builds its tree after the upload.
	integrationTimePerEntry = 20 * time.Microsecond
	// maxConflictCount is how many 409 responses are followed at once between two successes.
	maxConflictCount = 4
	// unknownCursor makes the next add-entries request empty, so that the mirror reports its
	// next entry without either side wasting an upload.
	unknownCursor = math.MaxUint64
	// minUploadDelay and maxUploadDelay bound Uploader.uploadDelay.
	minUploadDelay = 10 * time.Millisecond
	maxUploadDelay = 10 * time.Second
	// maxSigningCount bounds the targets whose sign-subtree requests have no response.
	maxSigningCount = 4
)

// Config configures an Uploader.
type Config struct {
	Loop      eventloop.Loop
	Transport Transport     // to the mirror's submission prefix
	Verifier  *mtc.Verifier // the mirror's cosigner
	Origin    string
	Store     *tilestore.Store // contains every entry of every target
	// OnStored, if not nil, runs on the loop each time the mirror returns its cosignature of a target's checkpoint.
	// It reports whether the subtrees are needed even if that target is not the newest.
	OnStored   func(size uint64, signature mtc.NoteSignature) (needsSubtrees bool)
	OnCosigned func(Result) // runs on the loop, at most once per target, in any order; it may be nil
	// OnAhead, if not nil, runs on the loop each time the mirror claims a pending checkpoint beyond the newest target.
	OnAhead func(claimedSize, targetSize uint64)
	// OnInconsistent, if not nil, runs on the loop each time the mirror responds that a target does not extend its pending checkpoint.
	OnInconsistent func()
	Logger         *slog.Logger
}

// Target is what a mirror is asked to store and cosign.
type Target struct {
	Checkpoint *mtc.SignedCheckpoint // signed by the CA; never modified afterwards
	Subtrees   [2]mtc.Subtree
}

// Result contains a mirror's verified cosignatures for a Target.
type Result struct {
	Size                uint64
	Subtrees            [2]mtc.Subtree
	CheckpointSignature mtc.NoteSignature
	SubtreeSignatures   [2][]byte // nil for an empty subtree, which no certificate uses
}

// Status describes a mirror as its uploader last saw it.
type Status struct {
	CosignedSize uint64 // size of the checkpoint that the mirror last cosigned, less the entries it has lost
	// Excluded is set while the mirror claims a checkpoint beyond the newest target.
	Excluded     bool
	Error        string // why the last attempt failed; empty after a success
	FailureCount uint64 // failed attempts since the start
}

// Uploader keeps one mirror up to date with the newest target. The sign-subtree requests of one attempt overlap the next
// attempt. Its methods run on the loop.
type Uploader struct {
	config Config
	status Status

	target       *Target // the newest; nil before the first
	isDeferred   bool    // no attempt is due for target
	requested    *Target // the last one whose subtrees were requested; nil if that has failed
	reported     *Target // requested, once it was passed to OnCosigned
	signingCount int     // of targets with outstanding sign-subtree requests

	// What is known of the mirror. Every 409 corrects it, backwards too.
	pendingSize  uint64
	cursor       uint64 // the mirror's next entry, or unknownCursor
	ticket       []byte // for an upload to pendingSize
	packageLimit int
	// readsMembers means that its last response allowed several gzip members. It is set off the loop.
	readsMembers atomic.Bool
	// uploadDelay is the time after which add-entries follows an outstanding add-checkpoint. It doubles
	// whenever add-entries arrives too early, and halves in about 180 attempts.
	uploadDelay time.Duration

	conflictCount   int
	retryDelay      time.Duration
	idle            bool          // no attempt is in progress or due, and the probe timer is running
	cancelTimer     func()        // of the last retry, probe or upload timer
	stopped         atomic.Bool   // also ends an upload in progress, off the loop
	lastFailureTime time.Duration // monotonic
}

// NewUploader returns an uploader that sends nothing until SetTarget.
func NewUploader(config Config) *Uploader {
	return &Uploader{
		config: config, cursor: unknownCursor, packageLimit: maxPackageCount, uploadDelay: minUploadDelay,
		retryDelay: minRetryDelay, idle: true, cancelTimer: func() {},
	}
}

// SetTarget replaces the target, and uploads it after the attempt in progress. Sizes must not decrease.
func (u *Uploader) SetTarget(target Target) {
	u.DeferTarget(target)
	u.Resume()
}

// DeferTarget replaces the target, but starts no attempt for it. The next retry or probe still uploads it.
func (u *Uploader) DeferTarget(target Target) {
	if u.target == nil {
		u.pendingSize = target.Checkpoint.Size // A previous leader has most likely sent it; a 409 corrects this.
	}
	u.target = &target
	u.isDeferred = true
}

// Resume uploads the target if it is deferred, and reports whether it was.
func (u *Uploader) Resume() (wasDeferred bool) {
	wasDeferred = u.isDeferred
	u.isDeferred = false
	if wasDeferred && u.idle && !u.stopped.Load() {
		u.cancelTimer()
		u.startAttempt()
	}
	return wasDeferred
}

// Stop ends the loop: an upload ends at its next package, no new request starts and OnCosigned is not called again.
func (u *Uploader) Stop() {
	u.stopped.Store(true)
	u.cancelTimer()
}

// Status returns the mirror's state.
func (u *Uploader) Status() Status { return u.status }

// IsFailing reports whether the uploader is repeating attempts that fail. A long upload after a failure does not count.
func (u *Uploader) IsFailing() bool {
	return u.status.Error != "" && u.config.Loop.Monotonic()-u.lastFailureTime < requestTimeout+2*maxRetryDelay
}

// attempt joins the responses to add-checkpoint and to an add-entries request that overlaps it.
type attempt struct {
	target       *Target
	pendingCount int // requests without a response
	conflictSize *uint64
	err          error
	upload       *uploadReply // nil unless add-entries was sent early
}

// startAttempt sends add-checkpoint for the newest target. If the mirror is up to date but distant,
// add-entries follows before the response, which saves one of a round's three round trips.
func (u *Uploader) startAttempt() {
	u.idle, u.isDeferred = false, false
	started := &attempt{target: u.target, pendingCount: 1}
	countResponse := func(err error) {
		started.err = errors.Join(started.err, err)
		if started.pendingCount--; started.pendingCount == 0 {
			if started.conflictSize != nil {
				started.err = nil // The pending size explains a failure of the early upload, and must not be lost with it.
			}
			guardCallback(u, u.continueAttempt)(started, started.err)
		}
	}
	if u.cursor == u.pendingSize {
		u.uploadDelay = max(minUploadDelay, u.uploadDelay-u.uploadDelay/256)
		u.cancelTimer = u.config.Loop.After(u.uploadDelay, func() {
			started.pendingCount++
			u.requestAddEntries(started.target, func(reply uploadReply, err error) {
				if started.upload = &reply; err != nil || reply.isBehind(started.target) {
					u.uploadDelay = min(2*u.uploadDelay, maxUploadDelay)
				}
				countResponse(err)
			})
		})
	}
	u.requestAddCheckpoint(started.target, u.pendingSize, func(conflictSize *uint64, err error) {
		u.cancelTimer()
		started.conflictSize = conflictSize
		if errors.Is(err, errInconsistent) && !u.stopped.Load() && u.config.OnInconsistent != nil {
			u.config.OnInconsistent()
		}
		if errors.Is(err, tilestore.ErrPruned) {
			// No request was sent, so no 409 would tell when the mirror has caught up from other sources.
			err = fmt.Errorf("the mirror's pending size %d is below the minimum index: %w", u.pendingSize, err)
			u.pendingSize = started.target.Checkpoint.Size
		}
		countResponse(err)
	})
}

func (u *Uploader) continueAttempt(current *attempt) {
	if current.conflictSize != nil {
		u.cursor = unknownCursor
		u.adoptPendingSize(*current.conflictSize)
		return
	}
	target := current.target
	u.status.Excluded = false
	u.pendingSize, u.ticket = target.Checkpoint.Size, nil
	if current.upload == nil || current.upload.isBehind(target) {
		u.uploadEntries(target)
		return
	}
	u.handleUploadReply(target, *current.upload)
}

// adoptPendingSize starts again from the pending checkpoint that a 409 response named.
func (u *Uploader) adoptPendingSize(size uint64) {
	if logSize := u.target.Checkpoint.Size; size > logSize {
		if !u.status.Excluded {
			u.config.Logger.Error("mirror excluded: it claims a checkpoint beyond the log", "mirror_size", size, "log_size", logSize)
		}
		u.status.Excluded = true
		u.retryLater(fmt.Errorf("mirror claims pending size %d, beyond log size %d", size, logSize))
		if u.config.OnAhead != nil {
			u.config.OnAhead(size, logSize)
		}
		return
	}
	u.pendingSize = size
	u.followConflict(u.startAttempt)
}

// followConflict calls next, unless the mirror keeps responding without making progress.
func (u *Uploader) followConflict(next func()) {
	if u.conflictCount++; u.conflictCount > maxConflictCount {
		u.retryLater(fmt.Errorf("no progress after %d corrections by the mirror", maxConflictCount))
		return
	}
	next()
}

// uploadEntries sends one add-entries request from the cursor. With nothing left to send it is a
// probe, which succeeds only if the mirror has all entries.
func (u *Uploader) uploadEntries(target *Target) {
	u.requestAddEntries(target, guardCallback(u, func(reply uploadReply) { u.handleUploadReply(target, reply) }))
}

// handleUploadReply continues after an add-entries request that began at the cursor.
func (u *Uploader) handleUploadReply(target *Target, reply uploadReply) {
	switch size := target.Checkpoint.Size; {
	case reply.tooLarge:
		u.packageLimit = max(1, min(recommendedPackageCount, u.packageLimit/2))
		u.cursor = unknownCursor
		u.followConflict(func() { u.uploadEntries(target) })
	case reply.needsWholeUpload:
		u.config.Logger.Warn("the mirror fails partial uploads; sending all missing entries in one request", "next_entry", u.cursor, "size", size)
		u.packageLimit, u.cursor = unlimitedPackageCount, unknownCursor
		u.followConflict(func() { u.uploadEntries(target) })
	case reply.info != nil:
		u.resumeUpload(target, min(u.cursor, size), reply)
	default:
		u.cursor, u.status.CosignedSize = size, size
		u.finishAttempt(target, reply.signature)
	}
}

// resumeUpload follows a 202 or 409 response to a request that began at start.
func (u *Uploader) resumeUpload(target *Target, start uint64, reply uploadReply) {
	u.cursor, u.ticket = reply.info.NextEntry, reply.info.Ticket
	u.status.CosignedSize = min(u.status.CosignedSize, u.cursor)
	switch {
	case reply.info.PendingSize != target.Checkpoint.Size:
		u.adoptPendingSize(reply.info.PendingSize)
	case reply.accepted && min(u.cursor, target.Checkpoint.Size) > start:
		u.conflictCount = 0
		u.uploadEntries(target)
	default:
		u.followConflict(func() { u.uploadEntries(target) })
	}
}

// finishAttempt continues with a newer target, or else repeats this one periodically. While the log is idle, that finds
// a mirror that has restarted with an old or empty disk, or has received a checkpoint which the CA has lost.
func (u *Uploader) finishAttempt(target *Target, checkpointSignature mtc.NoteSignature) {
	u.conflictCount = 0
	needsSubtrees := u.config.OnStored != nil && u.config.OnStored(target.Checkpoint.Size, checkpointSignature) // may call SetTarget or Stop
	isSuperseded := target != u.target && !u.isDeferred
	switch {
	case u.stopped.Load():
		return
	case target == u.reported || isSuperseded && !needsSubtrees:
		u.recordSuccess()
	case target == u.requested:
	case u.signingCount >= maxSigningCount:
		u.retryLater(fmt.Errorf("the sign-subtree requests of %d checkpoints have no response", u.signingCount))
		return
	default:
		u.signSubtrees(target, checkpointSignature)
	}
	if isSuperseded {
		u.startAttempt()
		return
	}
	u.idle = true
	u.cancelTimer = u.config.Loop.After(probeInterval, u.startAttempt)
}

// signSubtrees requests the subtree cosignatures of target in parallel.
func (u *Uploader) signSubtrees(target *Target, checkpointSignature mtc.NoteSignature) {
	u.requested = target
	u.signingCount++
	result := Result{Size: target.Checkpoint.Size, Subtrees: target.Subtrees, CheckpointSignature: checkpointSignature}
	reference := &mtc.SignedCheckpoint{Checkpoint: target.Checkpoint.Checkpoint, Signatures: []mtc.NoteSignature{checkpointSignature}}
	remainingCount := len(target.Subtrees)
	var failure error
	for index, subtree := range target.Subtrees {
		u.requestSubtreeSignature(reference, subtree, func(signature []byte, err error) {
			result.SubtreeSignatures[index], failure = signature, errors.Join(failure, err)
			if remainingCount--; remainingCount == 0 {
				u.config.Loop.Post(func() { u.finishSigning(target, result, failure) }) // Empty subtrees complete within this call.
			}
		})
	}
}

func (u *Uploader) finishSigning(target *Target, result Result, err error) {
	u.signingCount--
	if err != nil && target == u.requested {
		u.requested = nil
	}
	switch {
	case u.stopped.Load():
	case err == nil:
		if target == u.requested {
			u.reported = target
		}
		u.recordSuccess()
		if u.config.OnCosigned != nil {
			u.config.OnCosigned(result)
		}
	case u.idle && u.requested == nil:
		u.cancelTimer()
		u.retryLater(err)
	default:
		u.recordFailure(err) // The subtrees of the newest target are requested already, or after the attempt in progress.
	}
}

func (u *Uploader) recordSuccess() {
	if u.status.Error != "" {
		u.config.Logger.Info("mirror recovered", "size", u.status.CosignedSize)
	}
	u.status.Error = ""
	u.retryDelay = minRetryDelay
}

func (u *Uploader) recordFailure(err error) {
	if u.status.Error == "" {
		u.config.Logger.Warn("upload to mirror failed; retrying", "error", err)
	}
	u.status.Error = err.Error()
	u.status.FailureCount++
	u.lastFailureTime = u.config.Loop.Monotonic()
}

// retryLater starts again at add-checkpoint, with the then newest target, after a backoff.
func (u *Uploader) retryLater(err error) {
	u.recordFailure(err)
	u.idle = false
	u.cursor, u.conflictCount = unknownCursor, 0
	u.cancelTimer = u.config.Loop.After(u.retryDelay, u.startAttempt)
	u.retryDelay = min(2*u.retryDelay, maxRetryDelay)
}

// guardCallback returns a completion callback that does nothing after Stop, retries after an error, and
// otherwise calls next.
func guardCallback[T any](u *Uploader, next func(T)) func(T, error) {
	return func(value T, err error) {
		switch {
		case u.stopped.Load():
		case err != nil:
			u.retryLater(err)
		default:
			next(value)
		}
	}
}
