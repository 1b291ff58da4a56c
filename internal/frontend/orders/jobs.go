package orders

import (
	"context"
	"crypto/sha256"
	"errors"
	"log/slog"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/admission"
	"heliotrope.example/mtca/internal/api/shardapi"
	"heliotrope.example/mtca/internal/audit"
	"heliotrope.example/mtca/internal/frontend/call"
	"heliotrope.example/mtca/internal/frontend/quota"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/validation"
	"heliotrope.example/mtca/internal/workerpool"
)

const (
	// SlowCheckDelay is the duration of a validation or CAA check after which its start is stored.
	// A faster check costs one write instead of two.
	SlowCheckDelay = 500 * time.Millisecond
	// resumedReadInterval is how often a long poll reads the stored state, because another frontend may finish the check first.
	resumedReadInterval = 500 * time.Millisecond
	// A job takes a further slot for each lookupsPerSlot of its lookups, up to 1/maxSlotShareDivisor of all slots.
	lookupsPerSlot, maxSlotShareDivisor = 16, 16
)

// errJobRunning reports that a resumed job has no result after resumedReadInterval.
var errJobRunning = errors.New("the check is in progress")

// job is a check of a subscriber's servers whose result a shard stores. It continues after its
// request has ended, and concurrent requests share it. Reply is the shard's reply.
type job[Reply any] struct {
	key jobKey
	// lookupCount is the number of DNS lookups that check may start at once, if that can be large.
	lookupCount int
	// reserve applies the rate limit of a validation. Its context has only a start time.
	reserve func(*call.Context) (*quota.Event, error)
	// check returns the function that stores its result, and reports that result to reservation.
	check func(ctx context.Context, reservation *quota.Event) (commit func() (*Reply, error), err error)
	// fail stores a rejection as the result. It applies if isResumed, since no response to a poll can report one.
	fail      func(*acme.Problem) (*Reply, error)
	isResumed bool
	// markStarted stores that the check has started, so that a poll on any frontend resumes it.
	markStarted func(timeout time.Duration) (*Reply, error)
	// lastFailure is where check reports a failed attempt that it repeats. It may be nil.
	lastFailure *atomic.Pointer[acme.Problem]
	// startedReply receives the reply of watchCheck's markStarted. It is set by start.
	startedReply *atomic.Pointer[Reply]
}

// jobKey names the authorization at index, or the finalization with the key that has keyHash.
type jobKey struct {
	order   shardapi.OrderID
	index   uint8
	keyHash [sha256.Size]byte
}

func (k *jobKey) isFinalization() bool { return k.keyHash != [sha256.Size]byte{} }

// runningJob contains the result of a job once done is closed.
type runningJob struct {
	done        chan struct{}
	reply       any
	err         error
	lastFailure *atomic.Pointer[acme.Problem] // that of the job
}

// jobSet contains the validations and finalizations in progress, which outlive their requests.
type jobSet struct {
	ctx                       context.Context // ends at the shutdown
	logger                    *slog.Logger
	reportValidationTime      func(time.Duration) // may be nil
	validationTimes, caaTimes prometheus.Observer

	workers workerpool.Pool
	mutex   sync.Mutex // guards running
	running map[jobKey]*runningJob
	// Finalizations have their own slots, so that sites that hang delay no validated order.
	validationSlots, finalizationSlots *admission.Slots
	maxSlotsPerJob                     int
	// A job also needs one of these slots once it is resumed or older than validation.SlowCheckAge, or else it ends and waits for
	// a poll. They are fewer than the slots of all jobs, so sites that hang or are retried leave room for those that respond.
	slowValidationSlots, slowFinalizationSlots *admission.Slots
}

func newJobSet(ctx context.Context, config *Config) *jobSet {
	slowCount := validation.CountSlowSlots(config.MaxJobCount)
	checkTimes := promauto.With(config.Registerer).NewHistogramVec(prometheus.HistogramOpts{
		Name: "mtca_frontend_check_seconds", Help: "Wait of a validation or a CAA check for name servers and sites.", Buckets: prometheus.ExponentialBuckets(0.01, 2, 11),
	}, []string{"check"})
	return &jobSet{
		validationTimes: checkTimes.WithLabelValues("validation"), caaTimes: checkTimes.WithLabelValues("caa"),
		ctx: ctx, logger: config.Logger, reportValidationTime: config.ReportValidationTime, running: make(map[jobKey]*runningJob),
		maxSlotsPerJob:  max(config.MaxJobCount/maxSlotShareDivisor, 1),
		validationSlots: admission.NewSlots(config.MaxJobCount), finalizationSlots: admission.NewSlots(config.MaxJobCount),
		slowValidationSlots: admission.NewSlots(slowCount), slowFinalizationSlots: admission.NewSlots(slowCount),
	}
}

func (s *jobSet) reportCheckTime(key jobKey, duration time.Duration) {
	if key.isFinalization() {
		s.caaTimes.Observe(duration.Seconds())
		return
	}
	s.validationTimes.Observe(duration.Seconds())
	if s.reportValidationTime != nil {
		s.reportValidationTime(duration)
	}
}

// acquireSlowSlot reports whether client has slotCount slow slots for the job with key, which it then keeps until ctx ends.
func (s *jobSet) acquireSlowSlot(ctx context.Context, key jobKey, slotCount int, client admission.Client) bool {
	slots := s.slowValidationSlots
	if key.isFinalization() {
		slots = s.slowFinalizationSlots
	}
	slot, ok := slots.Acquire(client, int64(slotCount))
	if ok {
		context.AfterFunc(ctx, slot.Release)
	}
	return ok
}

// getLastFailure returns the problem of the latest attempt of the validation with key, or nil.
func (s *jobSet) getLastFailure(key jobKey) *acme.Problem {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if running, found := s.running[key]; found {
		return running.lastFailure.Load()
	}
	return nil
}

// join returns the job with key. Unless that is running, it starts it in slotCount of the slots of client, or returns nil.
func (s *jobSet) join(
	key jobKey, lastFailure *atomic.Pointer[acme.Problem], slots *admission.Slots, slotCount int, client admission.Client, run func(admission.Slot) (any, error),
) *runningJob {
	s.mutex.Lock()
	if running, found := s.running[key]; found {
		s.mutex.Unlock()
		return running
	}
	slot, ok := slots.Acquire(client, int64(slotCount))
	if !ok {
		s.mutex.Unlock()
		return nil
	}
	running := &runningJob{done: make(chan struct{}), lastFailure: lastFailure}
	s.running[key] = running
	s.mutex.Unlock()
	s.workers.Go(func() {
		running.err = workerpool.CatchPanic(func() (err error) {
			running.reply, err = run(slot)
			return err
		})
		s.mutex.Lock()
		delete(s.running, key)
		s.mutex.Unlock()
		close(running.done)
	})
	return running
}

func (j job[Reply]) countSlots(jobs *jobSet) int {
	return min(1+j.lookupCount/lookupsPerSlot, jobs.maxSlotsPerJob)
}

// start runs the job unless it is running, and returns a function that waits for its result.
// When the long-poll time of ctx ends first, that function returns the stored state instead. For a resumed job
// it returns errJobRunning, at the latest after resumedReadInterval.
func (j job[Reply]) start(jobs *jobSet, ctx *call.Context) (wait func() (*Reply, error)) {
	slots := jobs.validationSlots
	if j.key.isFinalization() {
		slots = jobs.finalizationSlots
	}
	client := ctx.Work.Client
	j.startedReply = new(atomic.Pointer[Reply]) // It stays nil if the job is that of an earlier request.
	running := jobs.join(j.key, j.lastFailure, slots, j.countSlots(jobs), client, func(slot admission.Slot) (any, error) { return j.run(jobs, slot, client) })
	if running == nil {
		return func() (*Reply, error) { return j.deferToPoll(ctx) }
	}
	waitTime := ctx.GetLongPollTime()
	if j.isResumed {
		waitTime = min(waitTime, resumedReadInterval)
	}
	deadline := time.Now().Add(waitTime)
	return func() (*Reply, error) {
		timer := time.NewTimer(time.Until(deadline))
		defer timer.Stop()
		select {
		case <-running.done:
			reply, _ := running.reply.(*Reply) // nil after a panic
			return reply, running.err
		case <-timer.C:
			if j.isResumed {
				return nil, errJobRunning
			}
			if started := j.startedReply.Load(); started != nil { // A second write would add work in proportion to a shard's delay.
				return started, nil
			}
			reply, err := j.markStarted(ctx.GetTimeout())
			// The time that is left may not cover a failover, and several stock clients give up at a 503.
			if started := j.startedReply.Load(); started != nil && errors.Is(err, rpc.ErrUnavailable) {
				return started, nil
			}
			return reply, err
		}
	}
}

// deferToPoll stores the start of a job that has no slot, so that a later poll runs it and nothing waits in memory.
// If the start is already stored it returns an error, after which a poll responds with the state that it has read.
func (j job[Reply]) deferToPoll(ctx *call.Context) (*Reply, error) {
	if ctx.IsPoll || ctx.HasDeferredJob {
		return nil, newTooManyJobsProblem()
	}
	ctx.HasDeferredJob = true
	return j.markStarted(ctx.GetTimeout())
}

func newTooManyJobsProblem() *acme.Problem {
	return call.NewUnavailable("too many validations or CAA checks of this account or address are in progress")
}

func (j job[Reply]) run(jobs *jobSet, slot admission.Slot, client admission.Client) (*Reply, error) {
	releaseSlot := sync.OnceFunc(slot.Release)
	defer releaseSlot()
	ctx, cancel := context.WithCancel(context.Background()) // The validator has its own timeouts.
	defer cancel()
	if j.isResumed && !jobs.acquireSlowSlot(ctx, j.key, j.countSlots(jobs), client) {
		return nil, newTooManyJobsProblem()
	}
	reservation, err := j.reserve(&call.Context{StartTime: time.Now()})
	switch problem, _ := errors.AsType[*acme.Problem](err); {
	case problem != nil && problem.Type == acme.RateLimited && j.isResumed:
		return j.fail(problem)
	case problem != nil && problem.Type != acme.RateLimited && !j.isResumed:
		return j.markStarted(call.CommitTimeout) // Other validations have reserved the allowance, and will probably return it. A poll tries again.
	case err != nil:
		return nil, err
	}
	defer reservation.Refund()
	stopTimer := j.watchCheck(ctx, cancel, jobs, client)
	defer stopTimer()
	startTime := time.Now()
	commit, err := j.check(ctx, reservation)
	jobs.reportCheckTime(j.key, time.Since(startTime))
	stopTimer()
	cancel()
	releaseSlot()
	switch {
	case jobs.ctx.Err() != nil: // The shutdown may have failed the check.
		return nil, call.NewUnavailable("the frontend is shutting down")
	case err != nil && !j.isResumed: // Several stock clients give up at a 503, so a poll tries again instead.
		return j.markStarted(call.CommitTimeout)
	case err != nil:
		return nil, err
	}
	return commit()
}

// watchCheck stores the start of a check that lasts SlowCheckDelay, and cancels one that gets no slow slot at validation.SlowCheckAge.
// A resumed job has done both.
func (j job[Reply]) watchCheck(ctx context.Context, cancel context.CancelFunc, jobs *jobSet, client admission.Client) (stop func() bool) {
	return time.AfterFunc(SlowCheckDelay, func() {
		if j.isResumed {
			return
		}
		time.AfterFunc(validation.SlowCheckAge-SlowCheckDelay, func() {
			if ctx.Err() == nil && !jobs.acquireSlowSlot(ctx, j.key, j.countSlots(jobs), client) {
				cancel()
			}
		})
		// If this write fails, the waiting request repeats it before it responds with "processing".
		workerpool.LogPanic(jobs.logger, func() {
			reply, err := j.markStarted(call.LongPollTimeout)
			if err == nil {
				j.startedReply.Store(reply)
			} else if findRateLimitProblem(err) != nil {
				cancel()
			}
		})
	}).Stop
}

// recordUndecided records a check in which remote perspectives took part, and that ended in a failure of the CA. The
// client can repeat it.
func recordUndecided(
	recorder *audit.Recorder, kind audit.Kind, address netip.Addr, order *shardapi.Order, identifiers []acme.Identifier, method acme.ChallengeType,
	evidence []byte, problem *acme.Problem,
) {
	if evidence != nil {
		recorder.StartRejection(address, &audit.Record{
			Kind: kind, Account: order.Account[:], Order: order.ID[:], Names: audit.AppendNames(nil, identifiers...),
			Methods: audit.NewMethodSet(method), Evidence: evidence, Problem: problem,
		})
	}
}
