package sequencer

import (
	"errors"

	"heliotrope.example/mtca/internal/api/sequencerapi"
	"heliotrope.example/mtca/internal/logstore"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/sequencer/state"
	"heliotrope.example/mtca/internal/tilestore"
)

func (l *leader) handleListOutbox(request *sequencerapi.OutboxRequest, reply func(*sequencerapi.OutboxPage, error)) {
	l.longPolls.Wait(func() bool { return !l.IsActive() || l.state.GetNextEvent() != request.Start }, func(bool) {
		if !l.IsActive() {
			reply(nil, l.newNotLeaderError())
			return
		}
		page, err := l.state.ListOutbox(l.replica.State(), request.Start)
		if err != nil {
			reply(nil, markUnavailable(err))
			return
		}
		logs := make([]*logstore.Log, len(page.Items))
		for index, item := range page.Items {
			if serial := item.Entry.Serial; serial.LogNumber() <= l.state.GetLogNumber() && serial.Index() < l.state.GetLog(serial.LogNumber()).Size {
				logs[index] = l.state.GetStore(serial.LogNumber())
			}
		}
		l.loop.Go(func() { reply(page, markUnavailable(readLogEntries(logs, page.Items))) }, func() {})
	})
}

// readLogEntries runs off the loop. logs is parallel to items, and has nil for an entry that a recovery has removed.
func readLogEntries(logs []*logstore.Log, items []sequencerapi.OutboxItem) (err error) {
	for index, log := range logs {
		if log == nil {
			continue
		}
		item := &items[index]
		if item.LeafHash, err = log.Tiles.ReadHash(0, item.Entry.Serial.Index()); err == nil && len(item.Entry.AuditRecord) == 0 {
			item.LogEntry, err = log.ReadEntry(item.Entry.Serial.Index(), nil)
		}
		if err != nil && !errors.Is(err, tilestore.ErrPruned) {
			return err
		}
	}
	return nil
}

func (l *leader) handleDeleteOutboxEntries(deletion *sequencerapi.OutboxDeletion, reply func(*rpc.Empty, error)) {
	l.propose(&state.Command{OutboxDeletion: deletion}, replyWithResult(reply))
}
