package shard

import (
	"slices"

	"heliotrope.example/mtca/internal/api/sequencerapi"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/shard/state"
)

// Shards of format version 2 copied their account records to the sequencer. That copy no longer changes, but a state of
// that version, such as a backup, may be missing some of it. So the first history check of such a state compares it with the
// copy, and after an override fetches the missing records.

// isMissingCopy reports whether the sequencer's copy at position may have changes that the state is missing.
func (h *historyChecker) isMissingCopy(position sequencerapi.CopyPosition) bool {
	own, entry := h.state.GetMetadata(), sequencerapi.CopyPosition{Term: position.Term, Index: position.Index}
	return !own.HasFinalCopy && (h.replica.IsMissingEntry(position.Term, position.Index) ||
		position.IsAfter(own.CopyPosition) && entry.IsAfter(own.CheckedEnd) && h.replica.IsTermForgotten(position.Term))
}

// recordCheckedEnd commits metadata.CheckedEnd, before further restarts make the lineage forget it.
func (l *leader) recordCheckedEnd() {
	own := l.state.GetMetadata()
	var end sequencerapi.CopyPosition
	end.Term, end.Index = l.replica.FindHistoryEnd(own.CheckedHistoryID)
	if !own.HasFinalCopy && own.ClaimCount > 0 && end.Index != 0 && end != own.CheckedEnd {
		progress := &state.HistoryProgress{CheckedHistoryID: own.CheckedHistoryID, Position: own.CopyPosition, CheckedEnd: end}
		l.propose(state.CommandCertified, &state.CertifiedCommand{HistoryProgress: progress}, func(error) {}) // The next leader tries again.
	}
}

// restoreAccounts commits the records of the copy at stored that the state is missing. No account changes before the history
// is checked, so after a failure any leader may start again from the first page.
func (l *leader) restoreAccounts(stored sequencerapi.CopyPosition, done func(error)) {
	own, sequencer := l.state.GetMetadata().CopyPosition, l.config.Sequencers[0].Caller
	if !stored.IsAfter(own) || sequencer == nil || !l.history.isMissingCopy(stored) {
		done(nil)
		return
	}
	l.logger.Warn("fetching the lost changes of accounts from the sequencer", "after", own, "until", stored)
	l.restorePages(sequencer, &sequencerapi.AccountsRequest{Shard: l.config.Number, After: own}, done)
}

func (l *leader) restorePages(sequencer rpc.Caller, request *sequencerapi.AccountsRequest, done func(error)) {
	sequencerapi.ListAccounts.Go(sequencer, request, callTimeout, func(page *sequencerapi.AccountPage, err error) {
		continueRestore := func(err error) {
			if err != nil || len(page.NextKey) == 0 {
				done(err)
				return
			}
			request.StartKey = page.NextKey
			l.restorePages(sequencer, request, done)
		}
		l.after(0, func() {
			if err == nil { // The state is at least as new as a copy of one of its own positions.
				page.Records = slices.DeleteFunc(page.Records, func(record sequencerapi.AccountRecord) bool { return !l.history.isMissingCopy(record.Position) })
			}
			if err != nil || len(page.Records) == 0 {
				continueRestore(err)
				return
			}
			l.propose(state.CommandRestoreAccounts, page, continueRestore)
		})
	})
}
