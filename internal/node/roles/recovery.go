package roles

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"time"

	"heliotrope.example/mtca/internal/admin"
	"heliotrope.example/mtca/internal/api/nodeapi"
	"heliotrope.example/mtca/internal/eventloop"
	"heliotrope.example/mtca/internal/mirror"
	"heliotrope.example/mtca/internal/raftgroup"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/sequencer/sequenceradmin"
)

// overrideTimeout outlasts two comparisons with a WAL archive whose reads all hang.
const overrideTimeout = 90 * time.Second

// recovery carries out `mtca admin recover` on a Replica: an override if its Raft group serves nothing, and on the
// sequencer whatever the check of its history needs after that.
type recovery struct {
	loop      eventloop.Loop
	replica   *raftgroup.Replica
	sequencer *sequenceradmin.Service // nil on a shard
	mutex     sync.Mutex              // held during a recovery
}

// registerRecovery takes nil for sequencer on a shard.
func (e *Environment) registerRecovery(replica *raftgroup.Replica, sequencer *sequenceradmin.Service) {
	r := &recovery{loop: e.Loop, replica: replica, sequencer: sequencer}
	nodeapi.PlanRecovery.HandleQuery(e.Admin, func(ctx context.Context, request *nodeapi.RecoveryRequest) (*nodeapi.RecoveryReply, error) {
		effects, _, err := r.planRecovery(ctx, request)
		return &nodeapi.RecoveryReply{Sentences: effects}, err
	})
	nodeapi.Recover.Handle(e.Admin, func(ctx context.Context, request *nodeapi.RecoveryRequest) (*nodeapi.RecoveryReply, error) {
		results, err := r.runRecovery(ctx, request)
		if err != nil && len(results) > 0 {
			err = fmt.Errorf("%s\n%w", strings.Join(results, "\n"), err)
		}
		return &nodeapi.RecoveryReply{Sentences: results}, err
	})
	mirror.OverrideMinimumSizes.Handle(e.Admin, func(context.Context, *mirror.OverrideRequest) (*admin.Empty, error) {
		return nil, fmt.Errorf(`%w: override-floor is for mirrors; on a replica, run "mtca admin recover"`, rpc.ErrRejected)
	})
}

// planRecovery changes nothing.
func (r *recovery) planRecovery(ctx context.Context, request *nodeapi.RecoveryRequest) (effects []string, diagnosis raftgroup.Diagnosis, err error) {
	if r.sequencer == nil && (len(request.Sequencer.OmittedNodes) > 0 || request.Sequencer.CloseLog > 0 || request.Sequencer.DismissClaim) {
		return nil, diagnosis, fmt.Errorf("%w: --without, --close-log and --dismiss-claim are for the sequencer, and this node is a shard's replica", rpc.ErrRejected)
	}
	diagnosis, err = awaitLoopResult(ctx, r.loop, r.replica.Diagnose)
	if err != nil {
		return nil, diagnosis, err
	}
	isServing := diagnosis.IsServing
	if diagnosis.Progress != "" {
		return nil, diagnosis, fmt.Errorf("nothing was changed, because the group may yet recover by itself: %s; wait, and check its status", diagnosis.Progress)
	}
	if !isServing {
		reason := cmp.Or(r.replica.Status().Reason, "no leader confirms that the group serves")
		effects = append([]string{
			fmt.Sprintf("This replica does not serve: %s.", strings.TrimSuffix(reason, ", so "+raftgroup.OverrideAdvice)),
			"Its group continues from the WAL archive and the replicas that respond. Acknowledged writes that they do not have are lost.",
		}, diagnosis.Omissions...)
	}
	if request.UntilIndex != 0 && isServing {
		return nil, diagnosis, fmt.Errorf("%w: --until-index is for a group that cannot apply its log, and this one serves", rpc.ErrRejected)
	} else if request.UntilIndex != 0 {
		effects = append(effects, fmt.Sprintf("All replicas discard the commands after index %d.", request.UntilIndex))
	}
	if r.sequencer != nil {
		sequencerEffects, err := r.sequencer.PlanRecovery(ctx, &request.Sequencer, !isServing)
		return append(effects, sequencerEffects...), diagnosis, err
	}
	if !isServing {
		effects = append(effects, "Key changes, deactivations, suspensions and rules return from the sequencer. The shard fails its open orders, and every name needs a new validation.")
	}
	return effects, diagnosis, nil
}

// runRecovery repeats the plan first, so that a rejection changes nothing.
func (r *recovery) runRecovery(ctx context.Context, request *nodeapi.RecoveryRequest) (results []string, err error) {
	if !r.mutex.TryLock() {
		return nil, errors.New("another recovery is in progress on this node")
	}
	defer r.mutex.Unlock()
	effects, diagnosis, err := r.planRecovery(ctx, request)
	if err != nil || len(effects) == 0 {
		return nil, err
	}
	if !diagnosis.IsServing {
		if err := r.overrideWait(ctx, request.UntilIndex); err != nil {
			return nil, err
		}
		results = []string{"The replica no longer waits for the lost data."}
	}
	if r.sequencer == nil {
		return results, nil
	}
	if diagnosis.IsQuorumMissing {
		return results, errors.New("the sequencer has no leader, because most of its replicas do not respond; start them, and repeat the command")
	}
	sequencerResults, err := r.sequencer.Recover(ctx, &request.Sequencer)
	return append(results, sequencerResults...), err
}

func (r *recovery) overrideWait(ctx context.Context, untilIndex uint64) error {
	if untilIndex != 0 {
		discardErr, err := awaitLoopResult(ctx, r.loop, func(done func(error)) { r.replica.DiscardEntriesAfter(untilIndex, done) })
		if err = cmp.Or(err, discardErr); err != nil {
			return fmt.Errorf("discarding the entries after index %d: %w", untilIndex, err)
		}
	}
	if err := r.replica.CheckBeforeOverride(); err != nil {
		return err
	}
	return r.awaitOverride(ctx)
}

// awaitOverride withdraws the override after overrideTimeout or an interruption, so that a failed command has no later effect. One
// that has begun to replay the WAL archive cannot be withdrawn, so the command waits for it.
func (r *recovery) awaitOverride(ctx context.Context) error {
	requestContext, cancel := context.WithTimeout(ctx, overrideTimeout)
	defer cancel()
	results := make(chan error, 2) // Of the override and of its withdrawal.
	r.loop.Post(func() { r.replica.OverrideUnlessServing(requestContext, func(err error) { results <- err }) })
	select {
	case err := <-results:
		return err
	case <-requestContext.Done():
	}
	r.loop.Post(func() {
		if r.replica.WithdrawOverride() {
			results <- fmt.Errorf("the override is withdrawn, because it has not begun within %v (%s)", overrideTimeout, r.replica.Status().Reason)
		}
	})
	select {
	case err := <-results:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// awaitLoopResult calls start on the loop, and returns what that passes to done.
func awaitLoopResult[Result any](ctx context.Context, loop eventloop.Loop, start func(done func(Result))) (result Result, err error) {
	results := make(chan Result, 1)
	loop.Post(func() { start(func(result Result) { results <- result }) })
	select {
	case result = <-results:
		return result, nil
	case <-ctx.Done():
		return result, ctx.Err()
	}
}
