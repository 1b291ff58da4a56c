package sequencer

import (
	"fmt"

	"heliotrope.example/mtca/internal/api/sequencerapi"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/sequencer/state"
	"heliotrope.example/mtca/mtc"
)

// A backup may contain a move to the next log that its group never committed, or lost before any other node saw it. The
// closed log may then have grown. So the history check includes that log, and a contradiction in it opens it again.

// comparedEventCount is the number of a closed log's last events that are compared with each reader's.
const comparedEventCount = 64

// getFirstCheckedLog returns the first log that the history check compares. A certified entry shows that a leader has
// verified the moves before it.
func (d *rollbackDetector) getFirstCheckedLog() uint16 {
	number, logs := d.log.Number, d.state.ListLogs()
	for !d.history.isVerified && number > 1 && logs[number-1].CertifiedSize == 0 && logs[number-2].EventEnd != 0 {
		number--
	}
	return number
}

// isClosedAfterHalt reports whether the history check compares a log only with what the readers have published.
func (d *rollbackDetector) isClosedAfterHalt(logNumber uint16) bool {
	return logNumber < d.log.Number && d.state.GetLog(logNumber).IsClosedAfterHalt
}

// checkClosedTree is checkPrefix for a closed log.
func (d *rollbackDetector) checkClosedTree(nodeName string, logNumber uint16, size uint64, root mtc.Hash) (contradiction string, err error) {
	sizes, log := d.state.GetLog(logNumber), d.state.GetStore(logNumber)
	switch end := max(sizes.Seal.Size, sizes.CertifiedSize); {
	case logNumber < d.getFirstCheckedLog():
		return "", nil
	case size > end:
		return fmt.Sprintf("%s holds a checkpoint of size %d, but log %d was closed at size %d", nodeName, size, logNumber, end), nil
	case log.Tiles.IsRootArchived(size) && size <= sizes.CertifiedSize: // A conflict there has already been cosigned.
		return "", nil
	}
	return compareRoot(log, nodeName, size, root)
}

// compareClosedLogs compares the closed logs from logNumber on with those of reader, whose head is head.
func (d *rollbackDetector) compareClosedLogs(reader rpc.Caller, head *sequencerapi.Head, logNumber uint16, done func(error)) {
	if logNumber >= d.log.Number || int(logNumber) > len(head.Logs) {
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
	stored, end := head.Logs[logNumber-1], min(head.NextEvent, sequencerapi.GetFirstEvent(logNumber+1))
	start := max(min(end, d.state.GetLog(logNumber).EventEnd), sequencerapi.GetFirstEvent(logNumber)+comparedEventCount) - comparedEventCount
	d.checkLogResponse(logNumber, func() (string, error) { return d.checkClosedTree("a reader", logNumber, stored.Size, stored.Root) }, continueWith(func() {
		d.compareClosedEvents(reader, logNumber, start, end, continueWith(func() { d.compareClosedLogs(reader, head, logNumber+1, done) }))
	}))
}

// compareClosedEvents compares the events of reader in [start, end) with those of a closed log.
func (d *rollbackDetector) compareClosedEvents(reader rpc.Caller, logNumber uint16, start, end sequencerapi.EventPosition, done func(error)) {
	if start >= end || logNumber < d.getFirstCheckedLog() {
		done(nil)
		return
	}
	sequencerapi.FetchEvents.Go(reader, &sequencerapi.EventsRequest{Start: start, End: end}, 2*sequencerapi.LongPollTimeout, func(stored *sequencerapi.EventList, err error) {
		d.Post(func() {
			if err != nil {
				done(err)
				return
			}
			d.checkLogResponse(logNumber, func() (string, error) { return d.checkClosedEvents(logNumber, stored) }, func(err error) {
				if err != nil {
					done(err)
					return
				}
				d.compareClosedEvents(reader, logNumber, stored.Next, end, done)
			})
		})
	})
}

func (d *rollbackDetector) checkClosedEvents(logNumber uint16, stored *sequencerapi.EventList) (contradiction string, err error) {
	if len(stored.Events) == 0 || logNumber < d.getFirstCheckedLog() {
		return "", nil
	}
	own, err := state.ListEvents(d.replica.State(), stored.Events[0].Position, stored.Next)
	if err != nil {
		return "", err
	}
	differing, _ := sequencerapi.FindDifference(own.Events, stored.Events)
	if differing != nil || stored.Events[len(stored.Events)-1].Position >= d.state.GetLog(logNumber).EventEnd {
		return fmt.Sprintf("a reader holds landmarks or revocations that the closed log %d is missing", logNumber), nil
	}
	return "", nil
}
