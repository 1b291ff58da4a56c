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
	// SlowCheckDelay is the duration of a CAA check after which its start is stored, and slowValidationDelay that of a validation.
	// A faster check costs one write instead of two.
	SlowCheckDelay, slowValidationDelay = 500 * time.Millisecond, 1500 * time.Millisecond
	// resumedJobWait is how long a poll waits only for a resumed job. It then waits at the shard, because another frontend may finish the check first.
	resumedJobWait = 500 * time.Millisecond
	// A job takes a further slot for each lookupsPerSlot of its lookups, up to 1/maxSlotShareDivisor of all slots.
	lookupsPerSlot, maxSlotShareDivisor = 16, 16
)

// errNoResult reports that a resumed job has no slot, or has no result yet.
var errNoResult = errors.New("the check has no result yet")

// job is a check of a subscriber's servers whose result a shard stores. It continues after its
// request has ended, and concurrent requests share it. Reply is the shard's reply.
type job[Reply any] struct {
	key jobKey
	// lookupCount is the number of DNS lookups that check may start at once, if that can be large.
	lookupCount int
	// usesSocket means that check connects to a site.
	usesSocket bool
	// reserve applies the rate limit of a validation. Its context has only a start time.
	reserve func(*call.Context) (*quota.Event, error)
	// check returns the function that stores its result, and reports that result to reservation.
	check func(ctx context.Context, reservation *quota.Event, socket validation.SocketSlot) (commit func() (*Reply, error), err error)
	// fail stores a rejection as the result. It applies if isResumed, since no response to a poll can report one.
	fail      func(*acme.Problem) (*Reply, error)
	isResumed bool
	// markStarted stores that the check has started, so that a poll on any frontend resumes it.
	markStarted func(timeout time.Duration) (*Reply, error)
	// lastFailure is where check reports a failed attempt that it repeats. It may be nil.
	lastFailure *atomic.Pointer[acme.Problem]
	// skipsWait means that the start is stored at once, and that the request responds without the result.
	skipsWait bool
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
	isResumed   bool
	// startedReply receives the reply of watchCheck's markStarted. started, unless it is nil, is then closed.
	startedReply atomic.Value
	started      chan struct{}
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
	sockets                                    socketSlots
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
		sockets: newSocketSlots(config.MaxSocketCount),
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

func (j *job[Reply]) countSlots(jobs *jobSet) int {
	return min(1+j.lookupCount/lookupsPerSlot, jobs.maxSlotsPerJob)
}

// join returns the running job with the key of j. Unless there is one, it starts j in the slots of client, or returns nil.
func (j *job[Reply]) join(jobs *jobSet, client admission.Client) (_ *runningJob, isNew bool) {
	slots := jobs.validationSlots
	if j.key.isFinalization() {
		slots = jobs.finalizationSlots
	}
	jobs.mutex.Lock()
	if running, found := jobs.running[j.key]; found {
		jobs.mutex.Unlock()
		return running, false
	}
	slot, ok := slots.Acquire(client, int64(j.countSlots(jobs)))
	if !ok {
		jobs.mutex.Unlock()
		return nil, false
	}
	running := &runningJob{done: make(chan struct{}), lastFailure: j.lastFailure, isResumed: j.isResumed}
	if j.skipsWait {
		running.started = make(chan struct{})
	}
	jobs.running[j.key] = running
	jobs.mutex.Unlock()
	jobs.workers.Go(func() {
		running.err = workerpool.CatchPanic(func() (err error) {
			running.reply, err = j.run(jobs, running, slot, client)
			return err
		})
		jobs.mutex.Lock()
		delete(jobs.running, j.key)
		jobs.mutex.Unlock()
		close(running.done)
	})
	return running, true
}

// start runs the job unless it is running, and returns a function that waits for its result.
// When the long-poll time of ctx ends first, that function returns the stored state instead, or errNoResult for a resumed job.
// That returns after resumedJobWait unless the validation began at this frontend.
func (j *job[Reply]) start(jobs *jobSet, ctx *call.Context) (wait func() (*Reply, error)) {
	running, isNew := j.join(jobs, ctx.Work.Client)
	switch {
	case running == nil && j.isResumed:
		return func() (*Reply, error) { return nil, errNoResult }
	case running == nil: // A later poll runs the job, so nothing waits in memory.
		return func() (*Reply, error) { return j.markStarted(ctx.GetTimeout()) }
	}
	waitTime := ctx.GetLongPollTime()
	if j.isResumed && (running.isResumed || j.key.isFinalization()) {
		waitTime = min(waitTime, resumedJobWait)
	}
	deadline := time.Now().Add(waitTime)
	return func() (*Reply, error) {
		var started <-chan struct{}
		getStartedReply := func() (reply *Reply) { return nil } // For a later request, that state could be outdated.
		if isNew {
			started = running.started
			getStartedReply = func() (reply *Reply) {
				reply, _ = running.startedReply.Load().(*Reply)
				return reply
			}
		}
		timer := time.NewTimer(time.Until(deadline))
		defer timer.Stop()
		select {
		case <-running.done:
			if errors.Is(running.err, errNoResult) && !j.isResumed {
				break
			}
			reply, _ := running.reply.(*Reply) // nil after a panic
			return reply, running.err
		case <-started:
		case <-timer.C:
		}
		if j.isResumed {
			return nil, errNoResult
		}
		if reply := getStartedReply(); reply != nil { // A second write would add work in proportion to a shard's delay.
			return reply, nil
		}
		reply, err := j.markStarted(ctx.GetTimeout())
		// The time that is left may not cover a failover, and several stock clients give up at a 503.
		if reply := getStartedReply(); reply != nil && errors.Is(err, rpc.ErrUnavailable) {
			return reply, nil
		}
		return reply, err
	}
}

func newTooManyJobsProblem() *acme.Problem {
	return call.NewUnavailable("too many validations or CAA checks of this account or address are in progress")
}

func (j *job[Reply]) run(jobs *jobSet, running *runningJob, slot admission.Slot, client admission.Client) (*Reply, error) {
	releaseSlot := sync.OnceFunc(slot.Release)
	defer releaseSlot()
	ctx, cancel := context.WithCancel(context.Background()) // The validator has its own timeouts.
	defer cancel()
	socket := &socketSlot{slots: &jobs.sockets, client: client, cancel: cancel}
	defer socket.Release()
	if j.isResumed && (j.usesSocket && !socket.acquireSlowSlot() || !jobs.acquireSlowSlot(ctx, j.key, j.countSlots(jobs), client)) {
		return nil, errNoResult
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
	stopTimer := j.watchCheck(ctx, cancel, jobs, running, client)
	defer stopTimer()
	startTime := time.Now()
	commit, err := j.check(ctx, reservation, socket)
	jobs.reportCheckTime(j.key, time.Since(startTime))
	isCanceled := ctx.Err() != nil
	stopTimer()
	cancel()
	socket.Release()
	releaseSlot()
	switch {
	case jobs.ctx.Err() != nil: // The shutdown may have failed the check.
		return nil, call.NewUnavailable("the frontend is shutting down")
	case err == nil:
		return commit()
	case isCanceled && (j.isResumed || !j.key.isFinalization() && running.startedReply.Load() != nil):
		return nil, errNoResult
	case !j.isResumed: // Several stock clients give up at a 503, so a poll tries again instead.
		return j.markStarted(call.CommitTimeout)
	}
	return nil, err
}

// getStartDelay returns the duration of the check after which its start is stored.
func (j *job[Reply]) getStartDelay() time.Duration {
	switch {
	case j.skipsWait:
		return 0
	case j.key.isFinalization():
		return SlowCheckDelay
	}
	return slowValidationDelay
}

// watchCheck stores the start of a check that lasts getStartDelay, and cancels one that gets no slow slot at validation.SlowCheckAge.
// A resumed job has done both.
func (j *job[Reply]) watchCheck(ctx context.Context, cancel context.CancelFunc, jobs *jobSet, running *runningJob, client admission.Client) (stop func() bool) {
	return time.AfterFunc(j.getStartDelay(), func() {
		if j.isResumed {
			return
		}
		time.AfterFunc(validation.SlowCheckAge-j.getStartDelay(), func() {
			if ctx.Err() == nil && !jobs.acquireSlowSlot(ctx, j.key, j.countSlots(jobs), client) {
				cancel()
			}
		})
		// If this write fails, the waiting request repeats it before it responds with "processing".
		workerpool.LogPanic(jobs.logger, func() {
			reply, err := j.markStarted(call.LongPollTimeout)
			if err == nil {
				running.startedReply.Store(reply)
				if running.started != nil {
					close(running.started)
				}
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
