package shard

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/shard/shardapi"
	"heliotrope.example/mtca/internal/writebuffer"
)

const (
	moveCallTimeout = 5 * time.Second
	// moveRetryDelay follows a failed step. moveCheckInterval follows a complete import, which a restore of the successor may undo.
	moveRetryDelay, moveCheckInterval = 200 * time.Millisecond, 10 * time.Second
)

// Topology is what the current cluster file says about the shards. Its methods may be called from any goroutine.
type Topology interface {
	// FindSuccessor returns the shard to which the shard with number moves, if it has one.
	FindSuccessor(number uint16) (successor uint16, found bool)
	// CountAccountShards returns the number of shards among which the key index is divided.
	CountAccountShards() int
	// GetShard returns the caller for the leader of a shard, or nil if that is retired.
	GetShard(number uint16) rpc.Caller
}

func (s *Shard) registerMoveHandlers(mux *rpc.Mux) {
	registerHandler(s, mux, shardapi.StartMove, s.proposeMove, func(_ *rpc.Empty, reply func(*rpc.Empty, error)) error {
		if !s.state.move.IsStarted {
			reply(nil, s.explainRefusedMove())
			return nil
		}
		s.leader.resumeMove()
		reply(&rpc.Empty{}, nil)
		return nil
	})
	registerHandler(s, mux, shardapi.Import, s.proposeImport, respondWith(func(page *shardapi.ImportRequest) (*shardapi.ImportProgress, error) {
		return getImport(s.replica.BufferedState(), page.Source)
	}))
	registerHandler(s, mux, shardapi.GetImport, synchronizeRead[shardapi.ImportQuery](s),
		respondWith(func(query *shardapi.ImportQuery) (*shardapi.ImportProgress, error) {
			return getImport(s.replica.BufferedState(), query.Source)
		}))
	registerHandler(s, mux, shardapi.GetMovedIssuance, synchronizeRead[shardapi.MovedPosition](s),
		respondWithRecord(s, &s.orderReads, func(reader writebuffer.Reader, moved *shardapi.MovedPosition) (*shardapi.IssuanceReply, error) {
			key := makePositionKey(tableIssuances, moved.Position.Epoch, moved.Position.Sequence)
			return readLoggedIssuance(reader, makeMovedIssuanceKey(moved.Shard, key))
		}))
}

func (s *Shard) makeMovedError() error {
	return fmt.Errorf("%w: shard-%d is moving to shard-%d, which the cluster file must name as its successor", rpc.ErrRejected, s.config.Number+1, s.state.move.Successor+1)
}

// refuseAfterMove makes the moved methods fail once synchronize has shown that the move is sealed, or checkImport that it was.
func refuseAfterMove[Request any](s *Shard, synchronize func(*Request, func(error))) func(*Request, func(error)) {
	return func(request *Request, done func(error)) {
		finish := func(err error) {
			if err == nil && s.state.move.IsSealed {
				err = s.makeMovedError()
			}
			done(err)
		}
		if successor, isDue := s.findUncheckedSuccessor(); isDue {
			s.leader.checkImport(successor, func() { synchronize(request, finish) }, done)
			return
		}
		synchronize(request, finish)
	}
}

// findUncheckedSuccessor returns the successor, if this replica leads and must call checkImport before a moved method.
func (s *Shard) findUncheckedSuccessor() (successor uint16, found bool) {
	if s.leader == nil || s.leader.isImportChecked || s.state.move.IsSealed || s.config.Topology == nil {
		return 0, false
	}
	return s.config.Topology.FindSuccessor(s.config.Number)
}

// checkImport calls proceed if successor lacks some of the shard's records, and otherwise fail. A state that was restored to
// a time before the seal cannot tell by itself that its accounts are outdated. The fence keeps a delayed page from changing the answer.
func (l *leader) checkImport(successor uint16, proceed func(), fail func(error)) {
	movedError := fmt.Errorf("%w: shard-%d has moved to shard-%d", rpc.ErrRejected, l.config.Number+1, successor+1)
	caller := l.config.Topology.GetShard(successor)
	if caller == nil { // A successor is retired only after its source.
		fail(movedError)
		return
	}
	shardapi.Import.Go(caller, &shardapi.ImportRequest{Source: l.config.Number, IsFence: true}, moveCallTimeout, func(progress *shardapi.ImportProgress, err error) {
		l.loop.Post(func() {
			switch {
			case l.stopped:
				fail(rpc.NotLeaderError{})
			case err != nil:
				fail(fmt.Errorf("%w: asking shard-%d whether it has the accounts: %s", rpc.ErrUnavailable, successor+1, err.Error()))
			case progress.IsComplete:
				fail(movedError)
			default:
				l.isImportChecked = true
				proceed()
			}
		})
	})
}

func (s *Shard) proposeMove(_ *rpc.Empty, done func(error)) {
	command := &moveCommand{Digest: rand.Uint64()}
	s.proposeTimed(commandStartMove, command, done, func(*leader) error {
		var found bool
		if command.Successor, found = s.config.Topology.FindSuccessor(s.config.Number); !found {
			return fmt.Errorf("%w: shard-%d has no successor in the cluster file of its leader", rpc.ErrRejected, s.config.Number+1)
		}
		if s.state.move.IsStarted && s.state.move.Successor != command.Successor {
			return s.makeMovedError()
		}
		return nil
	})
}

func (s *Shard) explainRefusedMove() error {
	if finalizedCount, certifiedCount := s.state.countEntries(); finalizedCount > certifiedCount {
		return fmt.Errorf("%w: %d entries of shard-%d await certification", rpc.ErrRejected, finalizedCount-certifiedCount, s.config.Number+1)
	}
	newest := s.state.orders.findHighestID()
	return fmt.Errorf("%w: shard-%d has orders that are kept until %s; repeat the command then", rpc.ErrRejected, s.config.Number+1,
		newest.CreatedAt().Add(shardapi.OrderRetention+time.Second).UTC().Format(time.RFC3339))
}

func (s *Shard) proposeImport(page *shardapi.ImportRequest, done func(error)) {
	if page.IsFence { // The source may have loaded the cluster file first, and serves no account until the answer.
		s.propose(commandImport, s.loop.Now(), page, done)
		return
	}
	s.proposeTimed(commandImport, page, done, func(*leader) error {
		if successor, found := s.config.Topology.FindSuccessor(page.Source); !found || successor != s.config.Number {
			return fmt.Errorf("%w: shard-%d is not the successor of shard-%d in the cluster file of its leader", rpc.ErrRejected, s.config.Number+1, page.Source+1)
		}
		if index := slices.IndexFunc(page.Records, func(record shardapi.MovedRecord) bool { return !isImportable(record) }); index >= 0 {
			return fmt.Errorf("%w: the record with the key %.40q cannot be imported", rpc.ErrRejected, page.Records[index].Key)
		}
		return nil
	})
}

// resumeMove starts to send the records, if the shard is moving and this leader does not send them yet.
func (l *leader) resumeMove() {
	if l.state.move.IsStarted && !l.isMoving {
		l.isMoving = true
		l.queryImport()
	}
}

func (l *leader) queryImport() {
	callSuccessor(l, shardapi.GetImport, &shardapi.ImportQuery{Source: l.config.Number})
}

func callSuccessor[Request any](l *leader, method *rpc.Method[Request, shardapi.ImportProgress], request *Request) {
	successor := l.config.Topology.GetShard(l.state.move.Successor)
	if successor == nil {
		l.retryMove(errors.New("the cluster file lacks the successor"))
		return
	}
	method.Go(successor, request, moveCallTimeout, func(progress *shardapi.ImportProgress, err error) {
		l.after(0, func() {
			if err != nil {
				l.retryMove(err)
				return
			}
			// A deposed leader would mistake the cursor of a later one for a rollback.
			l.replica.Read(l.continueMoveAfter(progress))
		})
	})
}

// continueMoveAfter returns the callback of a read or a command that precedes continueMove.
func (l *leader) continueMoveAfter(progress *shardapi.ImportProgress) func(error) {
	return func(err error) {
		if err != nil {
			l.retryMove(err)
			return
		}
		l.after(0, func() { l.continueMove(progress) })
	}
}

func (l *leader) retryMove(cause error) {
	l.logger.Warn("moving records to the successor failed; repeating it", "error", cause)
	l.after(moveRetryDelay, l.queryImport)
}

// continueMove may send an outdated record, because the journal has every later write of it, and a sealed state is final.
func (l *leader) continueMove(progress *shardapi.ImportProgress) {
	if progress.IsComplete && l.state.move.IsSealed {
		l.after(moveCheckInterval, l.queryImport)
		return
	}
	page, isAtEnd, err := l.state.readMovePage(l.replica.BufferedState(), progress.Next)
	switch {
	case l.reportReadError(err) != nil:
	case progress.IsComplete || isAtEnd && !page.IsLast:
		l.propose(commandSealMove, l.loop.Now(), &moveCommand{}, l.continueMoveAfter(progress))
	default:
		if page.IsRestart {
			l.logger.Warn("starting the move again, because the successor has records of a state that the shard has lost")
		}
		callSuccessor(l, shardapi.Import, page)
	}
}
