package shard

import (
	"bytes"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"heliotrope.example/mtca/internal/longpoll"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/sequencer/sequencerapi"
)

const (
	// maxPendingCopyCount bounds the records that accumulate while the sequencer is unreachable.
	maxPendingCopyCount = 1 << 16
	// retryBatchBytes ends the batch after a failed one, so that a link which is too slow for a full batch makes progress.
	retryBatchBytes = 4 << 10
	// invalidHistoryID identifies no history.
	invalidHistoryID = math.MaxUint64
)

var errCopyPending = fmt.Errorf("%w: the sequencer has not stored the latest change of the account", rpc.ErrUnavailable)

// copier sends changed account records to the sequencer, and fetches them after a rollback of the shard.
// It has one call or command in flight.
type copier struct {
	*leader
	isBusy bool
	// isFailing means that the sequencer did not store the last batch.
	isFailing bool
	// The replies that wait for a required copy have the longer timeout.
	heldReplies, requiredReplies *longpoll.Queue
}

// awaitCopy calls done once the current value of key may be revealed: when the sequencer has it or, unless
// its copy is required, after historyTimeout or while the sequencer stores no batch.
func (c *copier) awaitCopy(key []byte, done func(error)) {
	writeIndex := c.state.pendingCopies[string(key)].WriteIndex
	queue := c.heldReplies
	if c.state.pendingCopies[string(key)].IsRequired {
		queue = c.requiredReplies
	}
	c.resume()
	queue.Wait(func() bool {
		pending, isPending := c.state.pendingCopies[string(key)]
		return c.stopped || !isPending || pending.CopiedIndex >= writeIndex || c.isFailing && !pending.IsRequired
	}, func(isReady bool) {
		switch {
		case c.stopped: // The replica may have loaded an earlier state.
			done(rpc.NotLeaderError{})
		case isReady || !c.state.pendingCopies[string(key)].IsRequired:
			done(nil)
		default:
			done(errCopyPending)
		}
	})
}

func (c *copier) releaseReplies() {
	c.heldReplies.Notify()
	c.requiredReplies.Notify()
}

// replyAfterCopy replies with result, which reveals the current value of key.
func replyAfterCopy[Reply any](l *leader, key []byte, result *Reply, reply func(*Reply, error)) {
	l.copier.awaitCopy(key, func(err error) { reply(result, err) })
}

// resume sends a batch if there are pending copies.
func (c *copier) resume() {
	if c.stopped || c.isBusy || len(c.state.pendingCopies) == 0 || !c.isHistoryChecked() {
		return
	}
	batch := &sequencerapi.AccountBatch{Shard: c.config.Number, Position: sequencerapi.CopyPosition{Epoch: c.state.getLastStream().Epoch}}
	batch.Position.Term, batch.Position.Index = c.replica.GetAppliedPosition()
	maxByteCount := sequencerapi.MaxAccountBatchBytes
	if c.isFailing {
		maxByteCount = retryBatchBytes
	}
	var err error
	if batch.Records, err = c.state.readPendingRecords(c.replica.State(), maxByteCount); c.reportReadError(err) != nil {
		return
	}
	c.isBusy = true
	sequencerapi.StoreAccounts.Go(c.config.Sequencer, batch, callTimeout, func(stored *sequencerapi.CopyPosition, err error) {
		c.after(0, func() {
			if c.isFailing = err != nil; c.isFailing {
				c.logger.Debug("copying account records failed", "error", err)
				c.finish(err)
				return
			}
			c.recordBatch(batch, *stored)
		})
	})
}

// readPendingRecords returns one batch, with the required copies first. Among those, claims precede accounts, so the sequencer
// has no key change without its claim. Among the others, accounts precede claims, so it has no claim without its new account.
func (s *state) readPendingRecords(reader pebble.Reader, maxByteCount int) (records []sequencerapi.AccountRecord, err error) {
	var requiredKeys, otherKeys []string
	for _, key := range slices.Sorted(maps.Keys(s.pendingCopies)) {
		if s.pendingCopies[key].IsRequired {
			requiredKeys = append(requiredKeys, key)
		} else {
			otherKeys = append(otherKeys, key)
		}
	}
	slices.Reverse(requiredKeys)
	byteCount := 0
	for _, key := range append(requiredKeys, otherKeys...) {
		value, closer, err := reader.Get([]byte(key))
		if err != nil {
			return nil, err
		}
		records = append(records, sequencerapi.AccountRecord{Key: []byte(key), Value: bytes.Clone(value)})
		byteCount += len(key) + len(value)
		if err := closer.Close(); err != nil || byteCount >= maxByteCount {
			return records, err
		}
	}
	return records, nil
}

// recordBatch commits the sequencer's reply to batch.
func (c *copier) recordBatch(batch *sequencerapi.AccountBatch, stored sequencerapi.CopyPosition) {
	if stored != batch.Position {
		// A deposed leader cannot commit this. Otherwise stored belongs to a lost history, which the last check did not see.
		c.proposeProgress(&copyProgress{CheckedHistoryID: invalidHistoryID, Position: c.state.metadata.CopyPosition})
		return
	}
	progress := &copyProgress{CheckedHistoryID: c.state.metadata.CheckedHistoryID, Position: stored}
	for _, record := range batch.Records {
		progress.Keys = append(progress.Keys, record.Key)
	}
	c.proposeProgress(progress)
}

func (c *copier) proposeProgress(progress *copyProgress) {
	c.propose(commandCertified, &certifiedCommand{CopyProgress: progress}, c.finish)
}

// finish ends the work in flight.
func (c *copier) finish(err error) {
	var delay time.Duration
	if err != nil {
		delay = retryDelay
	}
	c.releaseReplies()
	c.after(delay, func() {
		c.isBusy = false
		c.resume()
	})
}

// recordCheckedEnd commits metadata.CheckedEnd if the current history is unchecked, and the sequencer may hold an unrecorded batch.
func (c *copier) recordCheckedEnd() {
	own := &c.state.metadata
	var end sequencerapi.CopyPosition
	end.Term, end.Index = c.replica.FindHistoryEnd(own.CheckedHistoryID)
	if !c.isBusy && end.Index != 0 && end != own.CheckedEnd && len(c.state.pendingCopies) > 0 {
		c.isBusy = true
		c.proposeProgress(&copyProgress{CheckedHistoryID: own.CheckedHistoryID, Position: own.CopyPosition, CheckedEnd: end})
	}
}

// completeHistoryCheck fetches the records that a rollback has lost, if any, and then commits that the history
// is checked. stored is the position of the sequencer's copy.
func (c *copier) completeHistoryCheck(historyID uint64, stored sequencerapi.CopyPosition) {
	if c.isBusy {
		return
	}
	c.isBusy = true
	c.after(0, func() {
		progress := &copyProgress{CheckedHistoryID: historyID, Position: c.state.metadata.CopyPosition}
		if !stored.IsAfter(progress.Position) || !c.lacksCopy(stored) {
			c.proposeProgress(progress)
			return
		}
		c.logger.Warn("fetching the lost changes of accounts from the sequencer", "after", progress.Position, "until", stored)
		c.restorePages(&sequencerapi.AccountsRequest{Shard: c.config.Number, After: progress.Position}, func() {
			progress.Position = stored
			c.proposeProgress(progress)
		})
	})
}

// restorePages commits the records of request. No account changes before the history is checked, so after a failure
// any leader may start again from the first page.
func (c *copier) restorePages(request *sequencerapi.AccountsRequest, done func()) {
	sequencerapi.ListAccounts.Go(c.config.Sequencer, request, callTimeout, func(page *sequencerapi.AccountPage, err error) {
		continueRestore := func(err error) {
			switch {
			case err != nil || c.stopped:
				c.finish(err)
			case len(page.NextKey) == 0:
				done()
			default:
				request.StartKey = page.NextKey
				c.restorePages(request, done)
			}
		}
		c.after(0, func() {
			if err == nil { // The state is at least as new as a copy of one of its own positions.
				page.Records = slices.DeleteFunc(page.Records, func(record sequencerapi.AccountRecord) bool { return !c.lacksCopy(record.Position) })
			}
			if err != nil || len(page.Records) == 0 {
				continueRestore(err)
				return
			}
			c.propose(commandRestoreAccounts, page, continueRestore)
		})
	})
}
