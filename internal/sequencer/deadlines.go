package sequencer

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"heliotrope.example/mtca/internal/api/sequencerapi"
	"heliotrope.example/mtca/internal/logstore"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/sequencer/leadertask"
	"heliotrope.example/mtca/internal/sequencer/state"
	"heliotrope.example/mtca/mtc"
)

// Durations in seconds.
const (
	// maxClockOffsetSeconds is the largest accepted difference between the clocks of two nodes.
	maxClockOffsetSeconds = 60
	// signingMarginSeconds covers the clock offsets from a frontend to a shard, and from there to the sequencer.
	signingMarginSeconds = 2 * maxClockOffsetSeconds
	// admissionMarginSeconds leaves time for a stalled round and a failover between the append and the signature.
	admissionMarginSeconds = signingMarginSeconds + 3*60
	// maxDeadlineSeconds is the lifetime of a CAA result.
	maxDeadlineSeconds = 8 * 60 * 60
	// maxBackdateSeconds is the longest time from notBefore to the first signature.
	maxBackdateSeconds = state.DaySeconds
	// assumedDeadlineSeconds follows notBefore, which is backdated by an hour, if a range was stored without a deadline.
	assumedDeadlineSeconds = 60*60 + admissionMarginSeconds
)

const (
	// deadlineChunkEntries bounds the memory of one step of the deadline check, and the size of its command.
	deadlineChunkEntries = 16384
	// cosignatureTimeout is how long the mirrors that are missing from the rollback check's quorum can delay a revocation.
	cosignatureTimeout = 10 * time.Second
)

// readClock returns the time in Unix seconds, unless it may be wrong. It may run off the loop.
func (s *Sequencer) readClock() (int64, error) {
	return s.loop.Now().Unix(), markUnavailable(s.loop.CheckClock())
}

// checkClockOffset compares now with the clock of another node, which is 0 if that node does not report it.
func checkClockOffset(now, other int64, otherName string) error {
	if offset := time.Duration(now-other) * time.Second; other != 0 && offset.Abs() > maxClockOffsetSeconds*time.Second {
		return fmt.Errorf("%w: the clock of the sequencer's leader differs by %v from that of %s", rpc.ErrUnavailable, offset, otherName)
	}
	return nil
}

// deadlineChecker revokes the entries that the CA may have signed too late.
//
// An entry is issued by the first CA signature over it, which must precede the entry's deadline (Baseline Requirements,
// Section 4.2.2.1; Chrome Quantum-resistant Root Program Policy, Section 2.4.3.2). The leader enforces that twice.
// computeDeadline lets it log only entries with time to spare. And after each signature this type reads the clock, and revokes
// every run whose deadline may have passed. The certifier certifies only entries below getCheckedSize, so no late one is delivered.
type deadlineChecker struct {
	*leadership
	detector    *rollbackDetector
	checkedSize uint64 // by this leadership
	task        leadertask.Task
}

// getCheckedSize returns the size below which every entry of the current log was signed in time, or is revoked.
func (c *deadlineChecker) getCheckedSize() uint64 {
	size := max(c.checkedSize, c.state.GetCurrentLog().CertifiedSize)
	if recorded := c.state.GetCheckedSerial(); recorded.LogNumber() == c.log.Number {
		return max(size, recorded.Index())
	}
	return size
}

// advance compares the time of each open round's signature with the deadlines of its entries. An earlier leader may
// have signed them sooner, but only a committed record or a quorum of cosignatures counts as evidence of that.
func (c *deadlineChecker) advance(open []*round) {
	for _, signed := range open {
		if signed.signedBy == 0 {
			now, err := c.readClock()
			if err != nil {
				return
			}
			signed.signedBy = now + signingMarginSeconds
		}
	}
	start := c.getCheckedSize()
	for _, signed := range open {
		if size := signed.checkpoint.Size; start < size {
			c.StartTask(&c.task, "check deadlines", func(finish func(error)) {
				c.checkDeadlines(start, min(size, start+deadlineChunkEntries), signed.signedBy, finish)
			})
			return
		}
	}
	// The batch record is the usual evidence. Stalled rounds get their own, for the next leader.
	if len(open) > 0 && c.loop.Monotonic()-open[0].startTime > quorumLossDelay {
		if size := open[len(open)-1].checkpoint.Size; c.state.GetCheckedSerial() < mtc.NewSerial(c.log.Number, size) {
			c.commitCheckedSize(size)
		}
	}
}

func (c *deadlineChecker) commitCheckedSize(size uint64) {
	c.StartTask(&c.task, "record the signature", func(finish func(error)) {
		c.commit(&state.Command{KeyScan: &state.KeyScanResult{CheckedSerial: mtc.NewSerial(c.log.Number, size)}}, finish)
	})
}

// checkDeadlines revokes the entries in [start, end) that share a run with a deadline before signedBy.
func (c *deadlineChecker) checkDeadlines(start, end uint64, signedBy int64, finish func(error)) {
	complete := func(err error) {
		if err == nil {
			c.checkedSize = max(c.checkedSize, end)
		}
		finish(err)
	}
	ranges, err := c.listDeadlines(start, end)
	late := slices.DeleteFunc(ranges, func(checked sequencerapi.IndexRange) bool { return checked.Deadline >= signedBy })
	if err == nil && len(late) > 0 {
		late, err = c.omitCosignedInTime(late, end)
	}
	if err != nil || len(late) == 0 {
		complete(err)
		return
	}
	leadertask.RunOffLoop(c.Runner, func() ([]sequencerapi.Revocation, error) { return listLateEntries(c.log, late, start, end, signedBy) }, finish,
		func(revocations []sequencerapi.Revocation) { c.revokeLateEntries(revocations, complete) })
}

// omitCosignedInTime returns ranges without those whose entries below end a quorum cosigned before their deadline.
// A history that the sequencer and the readers have lost may have delivered them.
func (c *deadlineChecker) omitCosignedInTime(ranges []sequencerapi.IndexRange, end uint64) (late []sequencerapi.IndexRange, err error) {
	mayWait := !c.detector.check.passed || c.loop.Monotonic() < c.detector.check.quorumTime+cosignatureTimeout
	isInTime, mayBeInTime := make([]bool, len(c.config.Mirrors)), make([]bool, len(c.config.Mirrors))
	for _, covered := range ranges {
		for i, cosigned := range c.detector.check.cosignatures {
			isInTime[i] = cosigned.size >= min(covered.FirstSerial.Index()+covered.Count, end) && cosigned.signedBy <= covered.Deadline
			mayBeInTime[i] = isInTime[i] || !c.detector.check.hasResponded[i]
		}
		if c.config.hasQuorum(isInTime, c.loop.Now()) {
			continue
		}
		if mayWait && c.config.hasQuorum(mayBeInTime, c.loop.Now()) {
			return nil, fmt.Errorf("waiting for the checkpoints of mirrors that may have cosigned %s before its deadline", covered.FirstSerial.Describe())
		}
		late = append(late, covered)
	}
	return late, nil
}

// listDeadlines returns the ranges that overlap [start, end). Entries from seal records count as one range.
func (c *deadlineChecker) listDeadlines(start, end uint64) ([]sequencerapi.IndexRange, error) {
	ranges, err := state.ListSerialRanges(c.replica.State(), mtc.NewSerial(c.log.Number, start), mtc.NewSerial(c.log.Number, end))
	if recorded := c.state.GetCurrentLog().Recorded; max(start, recorded.Start) < min(end, recorded.End) {
		ranges = append(ranges, sequencerapi.IndexRange{
			FirstSerial: mtc.NewSerial(c.log.Number, recorded.Start), Count: recorded.End - recorded.Start, Deadline: recorded.Deadline,
		})
	}
	return ranges, err
}

// listLateEntries returns a revocation for each certificate in [start, end) that is in one of the ranges. It runs off the loop.
func listLateEntries(log *logstore.Log, ranges []sequencerapi.IndexRange, start, end uint64, signedBy int64) (late []sequencerapi.Revocation, err error) {
	entries, err := log.Tiles.ReadEntries(start, end)
	if err != nil {
		return nil, err
	}
	for _, covered := range ranges {
		first := covered.FirstSerial.Index()
		for index := max(first, start); index < min(first+covered.Count, end); index++ {
			notBefore, _, err := mtc.ReadEntryValidity(entries[index-start])
			if err == nil && (covered.Deadline != 0 || notBefore+assumedDeadlineSeconds < signedBy) {
				late = state.AppendSupersession(late, mtc.NewSerial(log.Number, index), entries[index-start])
			}
		}
	}
	return late, nil
}

// revokeLateEntries is needed although no subscriber receives these certificates, because anyone can build the
// landmark-relative ones from the log.
func (c *deadlineChecker) revokeLateEntries(revocations []sequencerapi.Revocation, done func(error)) {
	if len(revocations) == 0 {
		done(nil)
		return
	}
	c.detector.proposeChecked(&state.Command{KeyScan: &state.KeyScanResult{Revocations: revocations, Cause: sequencerapi.CauseDeadline}}, func(_ any, err error) {
		if err == nil {
			c.logLateEntries(revocations[0].Serial, len(revocations))
		}
		done(err)
	})
}

func (c *deadlineChecker) logLateEntries(first mtc.Serial, count int) {
	c.logger.Error("revoked entries whose first signature may have followed their deadline; see docs/operation/runbook.md", "count", count, "first", first.Format())
}

// getEarliestSignedBy returns the minimum of computeSignedBy over the round's cosignatures.
func (r *round) getEarliestSignedBy() int64 {
	signedBy := int64(state.NoDeadline)
	for _, signature := range r.checkpointSignatures {
		if signature != nil {
			signedBy = min(signedBy, computeSignedBy(*signature))
		}
	}
	return signedBy
}

// revokeAbandonedEntries revokes the entries of record from its first to its last run with a deadline before signedBy.
// It uses one range, because no landmark would ever expire single revocations.
func (c *deadlineChecker) revokeAbandonedEntries(record *sequencerapi.BatchRecord, signedBy int64, fail func(error), next func()) {
	late := new(sequencerapi.RevokedRange)
	for _, covered := range record.Ranges {
		// A lost history may have delivered a run from before a halt or an override. ClaimDeadline follows the deadline of each run before a halt.
		mayBeDelivered := covered.Deadline <= c.state.GetClaimDeadline() || covered.FirstSerial < max(c.state.GetOverriddenSerial(), mtc.NewSerial(record.LogNumber, record.Start))
		if covered.Deadline < signedBy && !mayBeDelivered {
			late.Start = cmp.Or(late.Start, covered.FirstSerial)
			late.End = min(covered.FirstSerial+mtc.Serial(covered.Count), mtc.NewSerial(record.LogNumber, record.End))
		}
	}
	if late.Start == 0 {
		next()
		return
	}
	c.commit(&state.Command{MergedRange: late}, func(err error) {
		if err == nil {
			c.logLateEntries(late.Start, int(late.End-late.Start))
		} else if !errors.Is(err, state.ErrRangeLimit) { // That rejection is permanent, and the entries have no certificates.
			fail(err)
			return
		}
		next()
	})
}
