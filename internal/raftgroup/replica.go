package raftgroup

import (
	"context"
	"fmt"
	"io"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"heliotrope.example/mtca/internal/raftgroup/storage"
	"heliotrope.example/mtca/internal/rpc"
)

var (
	// errLeadershipLost fails a command that the next leader may still commit.
	errLeadershipLost = fmt.Errorf("%w: leadership was lost before the command committed", rpc.ErrUnavailable)
)

const reasonOpening = "opening storage"

// Status describes a replica.
type Status struct {
	// Ready means that the replica is at its minimum position and has applied an entry of the current leader.
	Ready bool
	// Leader means that the replica accepts Propose and Read.
	Leader bool
	// LeaderID is 0 while no leader is known.
	LeaderID uint64
	Term     uint64
	Applied  uint64
	// Reason says why Ready is false.
	Reason string
	// HasAppliedMinimumPosition means that the state includes all that was committed before the replica last opened its disk.
	HasAppliedMinimumPosition bool
	// Archive is zero unless Raft has elected the replica.
	Archive ArchiveStatus
	Voters  VoterStatus
}

// Replica is one member of a group. Status, SetIneligible, GetProbeInterval, ShareState and Close may be called from any
// goroutine, and all other methods only on the loop. It owns the state that outlives a session.
type Replica struct {
	config  Config
	metrics *metrics

	session *session // nil after a failure, until the next attempt to open the disk
	// releasing is the failed session while its files are being closed.
	releasing *session
	stopped   bool
	// isPreparing is the argument of the last SetPreparing.
	isPreparing bool

	peers         peerSet
	probes        probeServer
	recovery      recovery
	override      overrideRequest
	discarder     entryDiscarder
	ineligibility causeSet

	sharedState atomic.Pointer[stateStore] // the latest that was open
	// discardedCorruption describes corrupt data without which the replica has started, until it is ready.
	discardedCorruption atomic.Pointer[error]

	statusMutex sync.Mutex
	status      Status
}

// Start returns a replica that opens its disk and joins its group in the background. The state
// machine is first called from a later callback of the loop, so a caller that runs on the loop can
// store the result before then.
func Start(config Config) (*Replica, error) {
	if err := config.validate(); err != nil {
		return nil, err
	}
	r := &Replica{config: config.applyDefaults(), status: Status{Reason: reasonOpening}}
	r.peers = peerSet{replica: r, config: &r.config}
	r.peers.sortIDs()
	r.probes = probeServer{replica: r, clients: make(map[string]probeClient)}
	r.recovery.replica = r
	r.discarder.replica = r
	r.ineligibility.logger = config.Logger
	r.metrics = newMetrics(config.Registerer, r.Status)
	if config.DiscardedCorruption != nil {
		r.discardedCorruption.Store(&config.DiscardedCorruption)
	}
	r.registerHandlers()
	if config.ListDependency != nil {
		r.probeDependency()
	}
	config.Loop.Post(r.openSession)
	return r, nil
}

// Propose replicates a copy of command, and calls done on the loop, never before it returns. On
// success done receives the result of Apply, and State includes the command. Commands are applied
// in the order of the calls. After rpc.ErrNotLeader, rpc.ErrOverloaded or rpc.ErrRejected (more
// than MaxCommandBytes) the command has no effect; after rpc.ErrUnavailable it may still commit.
func (r *Replica) Propose(command []byte, done func(result any, err error)) {
	err := r.checkLeader()
	if err == nil {
		err = r.session.proposals.enqueueCommand(command, done)
	}
	if err != nil {
		r.config.Loop.Post(func() { done(nil, err) })
	}
}

// Read calls done on the loop, never before it returns. If the error is nil, State then includes
// every command that was committed before the call.
func (r *Replica) Read(done func(error)) {
	err := r.checkLeader()
	if err == nil {
		err = r.session.proposals.enqueueRead(done)
	}
	if err != nil {
		r.config.Loop.Post(func() { done(err) })
	}
}

// SetPreparing reports whether work off the loop is about to end in calls of Propose. The entry of a batch period briefly waits for it.
func (r *Replica) SetPreparing(isPreparing bool) {
	r.isPreparing = isPreparing
	if s := r.session; s != nil && !isPreparing && s.proposals.cancelPreparationWait != nil {
		s.post(s.proposals.runScheduledFlush)
	}
}

func (r *Replica) checkLeader() error {
	switch {
	case r.session == nil:
		return rpc.NotLeaderError{}
	case !r.session.serving:
		return r.session.makeNotLeaderError()
	}
	return nil
}

// State returns the applied state. The reader and its iterators are valid until the current
// callback returns. While the disk is not open, every read fails with rpc.ErrUnavailable.
func (r *Replica) State() pebble.Reader {
	if r.session == nil || !r.session.opened {
		return unavailableReader{}
	}
	return r.session.state.Pebble
}

// FlushState makes the entries before the one that is being applied durable. It blocks, and only Apply may call it.
func (r *Replica) FlushState() error { return r.session.state.Flush() }

// SharedState is a state database for reads off the loop. It follows the applied state until the
// replica closes or replaces that database, so it never returns to an earlier one.
type SharedState struct{ store *stateStore }

// ShareState returns the current state database.
func (r *Replica) ShareState() SharedState { return SharedState{r.sharedState.Load()} }

// Read calls read, which may run concurrently with Apply. It fails with rpc.ErrUnavailable instead if
// the database is not open.
func (s SharedState) Read(read func(pebble.Reader) error) error {
	if s.store == nil {
		return storage.ErrNotOpen
	}
	return s.store.Guard.Run(func() error { return read(s.store.Pebble) })
}

// Flush makes every entry that was applied before the call durable. It blocks, so the loop must not call it.
func (s SharedState) Flush() error {
	if s.store == nil {
		return storage.ErrNotOpen
	}
	return s.store.Flush()
}

// Halt takes the replica out of its group and reports err in Status. It recovers from ErrCorrupt
// and ErrStorage; any other error needs a restart of the process.
func (r *Replica) Halt(err error) {
	if r.session != nil {
		r.session.fail(err)
	}
}

// HaltCause returns why the replica is halted, or nil. It must be called on the loop.
func (r *Replica) HaltCause() error {
	if r.session != nil {
		return nil
	}
	return r.recovery.haltCause
}

// TransferLeadership asks the most up-to-date follower to take over, if this replica leads.
func (r *Replica) TransferLeadership() {
	if s := r.session; s != nil {
		s.post(s.transfer.transferToAnyFollower)
	}
}

// OverrideRestartRule is the operator's statement that the replicas that do not respond, and the data of empty
// ones, are lost. The replica stops waiting for them and starts a new history. Commands that only they
// store are lost; see OverrideObserver. A replica with corrupt data rejects the override.
func (r *Replica) OverrideRestartRule() {
	r.RequestOverride(func(err error) {
		if err != nil {
			r.config.Logger.Error("the override failed", "error", err)
		}
	})
}

// Status returns the replica's current status.
func (r *Replica) Status() Status {
	r.statusMutex.Lock()
	defer r.statusMutex.Unlock()
	return r.status
}

func (r *Replica) setStatus(status Status) {
	if status.Ready {
		r.discardedCorruption.Store(nil)
		r.recovery.observeReady()
		r.discarder.observeReady()
	}
	r.statusMutex.Lock()
	defer r.statusMutex.Unlock()
	r.status = status
}

// Stop ends the replica and closes its files. It blocks until disk operations in progress end.
func (r *Replica) Stop() {
	r.stopped = true
	r.override.finish(storage.ErrNotOpen)
	if s := r.session; s != nil {
		r.session, r.releasing = nil, s
		s.detach()
	}
	if r.releasing != nil {
		r.releasing.closeFiles()
	}
	r.setStatus(Status{Reason: "stopped"})
}

// Close flushes the state database to shorten the next start, and stops the replica. The loop must
// be running, and Close must not be called on it.
func (r *Replica) Close() error {
	result := make(chan error, 1)
	r.config.Loop.Post(func() {
		var err error
		if s := r.session; s != nil && s.opened {
			err = s.state.Flush()
		}
		r.Stop()
		result <- err
	})
	return <-result
}

type unavailableReader struct{}

func (unavailableReader) Get([]byte) ([]byte, io.Closer, error) { return nil, nil, storage.ErrNotOpen }

func (unavailableReader) NewIter(*pebble.IterOptions) (*pebble.Iterator, error) {
	return nil, storage.ErrNotOpen
}

func (unavailableReader) NewIterWithContext(context.Context, *pebble.IterOptions) (*pebble.Iterator, error) {
	return nil, storage.ErrNotOpen
}

func (unavailableReader) Close() error { return nil }
