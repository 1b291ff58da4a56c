package sequencer

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"heliotrope.example/mtca/internal/mirror/mirrorclient"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/sequencer/sequencerapi"
	"heliotrope.example/mtca/mtc"
)

const (
	// continuityTimeout is how long a continuous leader waits for its peers before it also queries
	// the mirrors' pending checkpoints.
	continuityTimeout = time.Second
	// maxQueriedLogs is the number of logs of one CA that a mirror accepts.
	maxQueriedLogs = 16
)

var errNoResponse = errors.New("no response")

// historyCheck rules out that the group ever had a later state. Until then the leader signs nothing
// and gives no final answer. The evidence is a continuous majority of the replicas, or else an
// answer from every reader, and from every mirror for the current and all later logs.
type historyCheck struct {
	continuousPeerCount int
	mirrorErrors        []error // parallel to config.Mirrors; nil once a mirror has answered for all logs
	readerAnswered      []bool
	readerLogCount      int // the maximum of the readers' heads
	isVerified          bool
}

func (l *leader) startHistoryCheck() {
	for _, peer := range l.peers {
		l.retryUntilVerified(0, func(done func(error)) { l.queryContinuity(peer, done) })
	}
	var delay time.Duration
	if l.continuity.isContinuous {
		delay = continuityTimeout
	}
	l.history.mirrorErrors = make([]error, len(l.uploaders))
	for i, uploader := range l.uploaders {
		if uploader == nil {
			continue
		}
		l.history.mirrorErrors[i] = errNoResponse
		l.retryUntilVerified(delay, func(done func(error)) {
			l.queryPendingCheckpoints(l.config.Mirrors[i], l.log.Number, func(err error) {
				l.history.mirrorErrors[i] = err
				done(err)
			})
		})
	}
}

// retryUntilVerified runs query after delay, and again until it succeeds or the history is verified.
func (l *leader) retryUntilVerified(delay time.Duration, query func(done func(error))) {
	l.after(delay, func() {
		if l.history.isVerified {
			return
		}
		query(func(err error) {
			if err != nil {
				l.retryUntilVerified(tickInterval, query)
			}
			l.advance()
		})
	})
}

func (l *leader) queryContinuity(peer rpc.Caller, done func(error)) {
	sequencerapi.GetContinuity.Go(peer, &rpc.Empty{}, confirmTimeout, func(reply *sequencerapi.Continuity, err error) {
		l.post(func() {
			if err == nil && reply.IsContinuous {
				l.history.continuousPeerCount++
			} else if err == nil {
				err = errors.New("the replica is not continuous")
			}
			done(err)
		})
	})
}

// queryPendingCheckpoints compares the state with the mirror's pending checkpoints, from logNumber on.
func (l *leader) queryPendingCheckpoints(mirror Mirror, logNumber uint16, done func(error)) {
	holder, origin := "mirror "+mirror.Verifier.ID().String(), mtc.LogOrigin(l.ca.ID, logNumber)
	queryNextLog := func(err error) {
		if err != nil || !l.isActive() || logNumber >= l.ca.MaxSerial.LogNumber() || logNumber-l.log.Number >= maxQueriedLogs {
			done(err)
			return
		}
		l.queryPendingCheckpoints(mirror, logNumber+1, done)
	}
	mirrorclient.FetchPendingCheckpoint(l.loop, cmp.Or(mirror.MonitoringTransport, mirror.Transport), origin, l.signer.Verifier(),
		func(pending *mtc.SignedCheckpoint, err error) {
			switch {
			case !l.isActive():
			case errors.Is(err, errors.ErrUnsupported):
				l.queryPendingSize(mirror, logNumber, queryNextLog)
			case pending == nil:
				queryNextLog(err)
			default:
				l.checkAnswer(func() (string, error) {
					if logNumber > l.log.Number {
						return fmt.Sprintf("%s holds log %d, but the current log is %d", holder, logNumber, l.log.Number), nil
					}
					return l.checkPrefix(holder, pending.Size, pending.Root)
				}, func(err error) {
					l.check.largestSize = max(l.check.largestSize, pending.Size)
					queryNextLog(err)
				})
			}
		})
}

// queryPendingSize is for a mirror that implements only tlog-mirror. The size is unsigned, so a
// larger one than the log's delays the check but does not halt the sequencer.
func (l *leader) queryPendingSize(mirror Mirror, logNumber uint16, done func(error)) {
	mirrorclient.FetchPendingSize(l.loop, mirror.Transport, mtc.LogOrigin(l.ca.ID, logNumber), func(size uint64, err error) {
		if size > 0 && (logNumber > l.log.Number || size > l.machine.getCurrentLog().Size) {
			err = fmt.Errorf("it claims pending size %d of log %d, which the sequencer lacks", size, logNumber)
		}
		done(err)
	})
}

func (l *leader) advanceHistoryCheck() {
	history := &l.history
	continuousCount := history.continuousPeerCount + int(countTrue(l.continuity.isContinuous))
	hasContinuousMajority := !l.continuity.isLossSuspected && continuousCount > (len(l.peers)+1)/2
	// What a silent mirror holds of an abandoned log cannot conflict with a log that was never opened before.
	isUnusedLog := l.logAfterAbandon == l.log.Number && l.config.LogNumber < l.log.Number && history.readerLogCount < int(l.log.Number)
	if l.check.contradictionCount == 0 && (hasContinuousMajority || len(l.listAwaitedNodes()) == 0 || isUnusedLog && l.hasReadersAndQuorum()) {
		history.isVerified, l.logAfterAbandon = true, 0
		l.continuity.isContinuous, l.continuity.isLossSuspected = true, false
		l.postChange()
	}
}

// hasReadersAndQuorum reports whether every reader and a quorum of mirrors have answered.
func (l *leader) hasReadersAndQuorum() bool {
	answered := make([]bool, len(l.history.mirrorErrors))
	for i, err := range l.history.mirrorErrors {
		answered[i] = err == nil && l.uploaders[i] != nil
	}
	return !slices.Contains(l.history.readerAnswered, false) && l.config.hasQuorum(answered, l.loop.Now())
}

func (l *leader) listAwaitedNodes() (nodes []string) {
	for i, isAnswered := range l.history.readerAnswered {
		if !isAnswered {
			nodes = append(nodes, fmt.Sprint("reader ", i+1))
		}
	}
	for i, err := range l.history.mirrorErrors {
		if err != nil {
			nodes = append(nodes, fmt.Sprintf("mirror %v (%v)", l.config.Mirrors[i].Verifier.ID(), err))
		}
	}
	return nodes
}

func (l *leader) describeHistoryCheck() string {
	return "a rollback of the sequencer is not ruled out; waiting for " + cmp.Or(strings.Join(l.listAwaitedNodes(), ", "), "the replicas")
}

// checkHistory returns nil if this replica leads with a state that was not rolled back.
func (s *Sequencer) checkHistory() error {
	switch l := s.leader; {
	case l == nil || !l.isActive():
		return s.newNotLeaderError()
	case l.halted:
		return s.machine.refuseHalted().error
	case !l.history.isVerified:
		return fmt.Errorf("%w: %s", rpc.ErrUnavailable, l.describeHistoryCheck())
	}
	return nil
}

// handleAsVerifiedLeader is handleAsLeader for a method whose answer would be wrong after a rollback.
func handleAsVerifiedLeader[Request, Reply any](s *Sequencer, mux *rpc.Mux, method *rpc.Method[Request, Reply],
	handler func(*leader, *Request, func(*Reply, error)),
) {
	handleAsLeader(s, mux, method, func(l *leader, request *Request, reply func(*Reply, error)) {
		if err := s.checkHistory(); err != nil {
			reply(nil, err)
			return
		}
		handler(l, request, reply)
	})
}

// abandonUnverifiedLog closes the current log of a sequencer that has halted, or waits for a mirror.
func (l *leader) abandonUnverifiedLog(request *sequencerapi.NextLogRequest, done func(any, error)) {
	if !l.halted && (l.loop.Monotonic()-l.startTime < quorumLossDelay || !l.hasReadersAndQuorum()) {
		done(nil, l.checkHistory())
		return
	}
	closeLog := func(_ any, err error) {
		if err != nil {
			done(nil, err)
			return
		}
		l.propose(&command{NextLog: request}, func(result any, err error) {
			if err == nil {
				l.logAfterAbandon = request.LogNumber + 1
			}
			done(result, err)
		})
	}
	if l.halted {
		closeLog(nil, nil)
		return
	}
	// After a halt, shards may skip the sequence numbers that the sequencer has lost.
	l.propose(&command{HaltReason: "the operator is abandoning a log whose rollback is not ruled out"}, closeLog)
}
