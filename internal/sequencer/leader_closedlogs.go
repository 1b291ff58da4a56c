package sequencer

import (
	"fmt"

	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/sequencer/sequencerapi"
	"heliotrope.example/mtca/mtc"
)

// A backup may hold a move to the next log that its group never committed, or lost before any other node saw it. The
// closed log may then have grown. So the history check includes that log, and a contradiction in it opens it again.

// comparedEventCount is the number of a closed log's last events that are compared with each reader's.
const comparedEventCount = 64

// getFirstCheckedLog returns the first log that the history check compares. A certified entry shows that a leader has
// verified the moves before it.
func (l *leader) getFirstCheckedLog() uint16 {
	number, logs := l.log.Number, l.machine.Logs
	for !l.history.isVerified && number > 1 && logs[number-1].CertifiedSize == 0 && logs[number-2].EventEnd != 0 {
		number--
	}
	return number
}

// isClosedAfterHalt reports whether the history check compares a log only with what the readers have published.
func (l *leader) isClosedAfterHalt(logNumber uint16) bool {
	return logNumber < l.log.Number && l.machine.Logs[logNumber-1].IsClosedAfterHalt
}

// checkClosedTree is checkPrefix for a closed log.
func (l *leader) checkClosedTree(holder string, logNumber uint16, size uint64, root mtc.Hash) (contradiction string, err error) {
	sizes, log := l.machine.Logs[logNumber-1], l.machine.store.GetLog(logNumber)
	switch end := max(sizes.Seal.Size, sizes.CertifiedSize); {
	case logNumber < l.getFirstCheckedLog():
		return "", nil
	case size > end:
		return fmt.Sprintf("%s holds a checkpoint of size %d, but log %d was closed at size %d", holder, size, logNumber, end), nil
	case log.Tiles.IsRootArchived(size) && size <= sizes.CertifiedSize: // A conflict there has already been cosigned.
		return "", nil
	}
	return compareRoot(log, holder, size, root)
}

// compareClosedLogs compares the closed logs from logNumber on with those of reader, whose head is head.
func (l *leader) compareClosedLogs(reader rpc.Caller, head *sequencerapi.Head, logNumber uint16, done func(error)) {
	if logNumber >= l.log.Number || int(logNumber) > len(head.Logs) {
		done(nil)
		return
	}
	continueWith := func(next func()) func(error) {
		return func(err error) {
			if err != nil {
				done(err)
				return
			}
			next()
		}
	}
	held, end := head.Logs[logNumber-1], min(head.NextEvent, sequencerapi.GetFirstEvent(logNumber+1))
	start := max(min(end, l.machine.Logs[logNumber-1].EventEnd), sequencerapi.GetFirstEvent(logNumber)+comparedEventCount) - comparedEventCount
	l.checkLogAnswer(logNumber, func() (string, error) { return l.checkClosedTree("a reader", logNumber, held.Size, held.Root) }, continueWith(func() {
		l.compareClosedEvents(reader, logNumber, start, end, continueWith(func() { l.compareClosedLogs(reader, head, logNumber+1, done) }))
	}))
}

// compareClosedEvents compares the events of reader in [start, end) with those of a closed log.
func (l *leader) compareClosedEvents(reader rpc.Caller, logNumber uint16, start, end sequencerapi.EventPosition, done func(error)) {
	if start >= end || logNumber < l.getFirstCheckedLog() {
		done(nil)
		return
	}
	sequencerapi.FetchEvents.Go(reader, &sequencerapi.EventsRequest{Start: start, End: end}, 2*sequencerapi.LongPollTimeout, func(held *sequencerapi.EventList, err error) {
		l.post(func() {
			if err != nil {
				done(err)
				return
			}
			l.checkLogAnswer(logNumber, func() (string, error) { return l.checkClosedEvents(logNumber, held) }, func(err error) {
				if err != nil {
					done(err)
					return
				}
				l.compareClosedEvents(reader, logNumber, held.Next, end, done)
			})
		})
	})
}

func (l *leader) checkClosedEvents(logNumber uint16, held *sequencerapi.EventList) (contradiction string, err error) {
	if len(held.Events) == 0 || logNumber < l.getFirstCheckedLog() {
		return "", nil
	}
	own, err := listEvents(l.replica.State(), held.Events[0].Position, held.Next)
	if err != nil {
		return "", err
	}
	differing, _ := sequencerapi.FindDifference(own.Events, held.Events)
	if differing != nil || held.Events[len(held.Events)-1].Position >= l.machine.Logs[logNumber-1].EventEnd {
		return fmt.Sprintf("a reader holds landmarks or revocations that the closed log %d lacks", logNumber), nil
	}
	return "", nil
}
