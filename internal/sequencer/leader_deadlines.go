package sequencer

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"heliotrope.example/mtca/internal/logstore"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/sequencer/sequencerapi"
	"heliotrope.example/mtca/mtc"
)

// An entry is issued by the first CA signature over it, which must precede the entry's deadline (Baseline Requirements,
// Section 4.2.2.1; Chrome Quantum-resistant Root Program Policy, Section 2.4.3.2). The leader enforces that twice: it logs
// only entries with time to spare, and it certifies none that it may have signed too late without first revoking it.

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
	maxBackdateSeconds = daySeconds
	// assumedDeadlineSeconds follows notBefore, which is backdated by an hour, if a range was stored without a deadline.
	assumedDeadlineSeconds = 60*60 + admissionMarginSeconds
)

const (
	// deadlineChunkEntries bounds the memory of one step of the deadline check, and the size of its command.
	deadlineChunkEntries = 16384
	// reasonSuperseded is the CRLReason for a certificate that was not issued in accordance with the rules (Baseline
	// Requirements, Section 4.9.1.1).
	reasonSuperseded = 4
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

// encodeRun returns the command for run. It runs off the loop, which limits the log's rate.
func (s *Sequencer) encodeRun(run *sequencerapi.Run) ([]byte, error) {
	now, err := s.readClock()
	if err == nil {
		// With a wrong time the entries would become null entries, whereas the shard keeps those of a refused run.
		err = checkClockOffset(now, run.Time, "the shard's leader")
	}
	if err != nil {
		return nil, err
	}
	for i := range run.Entries {
		run.Entries[i].Deadline = computeDeadline(&run.Entries[i], now)
	}
	return rpc.Encode(&command{Time: now, Run: run}), nil
}

// computeDeadline returns the latest time for the first signature over entry, or 0 to log a null entry instead.
func computeDeadline(entry *sequencerapi.RunEntry, now int64) int64 {
	notBefore, notAfter, err := mtc.ReadEntryValidity(entry.Entry)
	// RFC 5280 includes both ends in the validity period.
	if err != nil || notBefore > now || notAfter-notBefore >= maxLifetimeSeconds || entry.Deadline > now+maxDeadlineSeconds+signingMarginSeconds {
		return 0
	}
	deadline := min(entry.Deadline, notBefore+maxBackdateSeconds, notAfter)
	if deadline < now+admissionMarginSeconds {
		return 0
	}
	return deadline
}

// getCheckedSize returns the size below which every entry of the current log was signed in time, or is revoked.
func (l *leader) getCheckedSize() uint64 {
	size := max(l.checkedSize, l.machine.getCurrentLog().CertifiedSize)
	if recorded := l.machine.CheckedSerial; recorded.LogNumber() == l.log.Number {
		return max(size, recorded.Index())
	}
	return size
}

// advanceDeadlineCheck compares the time of each round's signature with the deadlines of its entries. An earlier leader may
// have signed them sooner, but only a committed record or a quorum of cosignatures counts as evidence of that.
func (l *leader) advanceDeadlineCheck() {
	open := l.certifier.listOpenRounds()
	for _, signed := range open {
		if signed.signedBy == 0 {
			now, err := l.readClock()
			if err != nil {
				return
			}
			signed.signedBy = now + signingMarginSeconds
		}
	}
	start := l.getCheckedSize()
	for _, signed := range open {
		if size := signed.checkpoint.Size; start < size {
			l.startTask(&l.deadlineTask, "check deadlines", func(finish func(error)) {
				l.checkDeadlines(start, min(size, start+deadlineChunkEntries), signed.signedBy, finish)
			})
			return
		}
	}
	// The batch record is the usual evidence. Stalled rounds get their own, for the next leader.
	if l.certifier.getOpenDuration() > quorumLossDelay {
		if size := open[len(open)-1].checkpoint.Size; l.machine.CheckedSerial < mtc.NewSerial(l.log.Number, size) {
			l.commitCheckedSize(size)
		}
	}
}

func (l *leader) commitCheckedSize(size uint64) {
	l.startTask(&l.deadlineTask, "record the signature", func(finish func(error)) {
		l.commit(&command{KeyScan: &keyScanResult{CheckedSerial: mtc.NewSerial(l.log.Number, size)}}, finish)
	})
}

// getDeliverableSize returns the size below which the history before an override may have published batch records and
// landmarks that the readers have lost too. Only a restore accounts for those.
func (l *leader) getDeliverableSize() uint64 {
	if end := l.machine.OverriddenSerial; end.LogNumber() == l.log.Number && l.history.hasEmptyReader {
		return min(end.Index(), l.check.largestSize)
	}
	return 0
}

// checkDeadlines revokes the entries in [start, end) that share a run with a deadline before signedBy.
func (l *leader) checkDeadlines(start, end uint64, signedBy int64, finish func(error)) {
	complete := func(err error) {
		if err == nil {
			l.checkedSize = max(l.checkedSize, end)
		}
		finish(err)
	}
	ranges, err := l.listDeadlines(start, end)
	late := slices.DeleteFunc(ranges, func(checked sequencerapi.IndexRange) bool { return checked.Deadline >= signedBy })
	if err == nil && len(late) > 0 {
		late, err = l.omitCosignedInTime(late, end)
	}
	if err != nil || len(late) == 0 {
		complete(err)
		return
	}
	runOffLoop(l, func() ([]sequencerapi.Revocation, error) { return listLateEntries(l.log, late, start, end, signedBy) }, finish,
		func(revocations []sequencerapi.Revocation) { l.revokeLateEntries(revocations, complete) })
}

// datedCosignature shows that the CA had signed the first size entries at a Unix time.
type datedCosignature struct {
	size     uint64
	signedBy int64
}

// computeSignedBy returns a Unix time after the CA's signature on the checkpoint that has cosignature.
func computeSignedBy(cosignature mtc.NoteSignature) int64 {
	return int64(cosignature.Timestamp()) + signingMarginSeconds
}

// recordCosignature keeps the time at which a mirror cosigned checkpoint, which is nil or a prefix of the log.
func (l *leader) recordCosignature(mirrorIndex int, checkpoint *mtc.SignedCheckpoint) {
	if checkpoint == nil || checkpoint.Size <= l.getCheckedSize() {
		return
	}
	if cosignature, err := l.config.Mirrors[mirrorIndex].Verifier.VerifyCheckpoint(checkpoint); err == nil {
		l.check.cosignatures[mirrorIndex] = datedCosignature{checkpoint.Size, computeSignedBy(cosignature)}
	}
}

// omitCosignedInTime returns ranges without those whose entries below end a quorum cosigned before their deadline.
// A history that the sequencer and the readers have lost may have delivered them.
func (l *leader) omitCosignedInTime(ranges []sequencerapi.IndexRange, end uint64) (late []sequencerapi.IndexRange, err error) {
	mayWait := !l.check.passed || l.loop.Monotonic() < l.check.quorumTime+cosignatureTimeout
	isInTime, mayBeInTime := make([]bool, len(l.config.Mirrors)), make([]bool, len(l.config.Mirrors))
	for _, covered := range ranges {
		for i, cosigned := range l.check.cosignatures {
			isInTime[i] = cosigned.size >= min(covered.FirstSerial.Index()+covered.Count, end) && cosigned.signedBy <= covered.Deadline
			mayBeInTime[i] = isInTime[i] || !l.check.answered[i]
		}
		if l.config.hasQuorum(isInTime, l.loop.Now()) {
			continue
		}
		if mayWait && l.config.hasQuorum(mayBeInTime, l.loop.Now()) {
			return nil, fmt.Errorf("waiting for the checkpoints of mirrors that may have cosigned %s before its deadline", covered.FirstSerial.Describe())
		}
		late = append(late, covered)
	}
	return late, nil
}

// listDeadlines returns the ranges that overlap [start, end). Entries from seal records count as one range.
func (l *leader) listDeadlines(start, end uint64) ([]sequencerapi.IndexRange, error) {
	ranges, err := listSerialRanges(l.replica.State(), mtc.NewSerial(l.log.Number, start), mtc.NewSerial(l.log.Number, end))
	if recorded := l.machine.getCurrentLog().Recorded; max(start, recorded.Start) < min(end, recorded.End) {
		ranges = append(ranges, sequencerapi.IndexRange{
			FirstSerial: mtc.NewSerial(l.log.Number, recorded.Start), Count: recorded.End - recorded.Start, Deadline: recorded.Deadline,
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
				late = appendSupersession(late, mtc.NewSerial(log.Number, index), entries[index-start])
			}
		}
	}
	return late, nil
}

// revokeLateEntries is needed although no subscriber receives these certificates, because anyone can build the
// landmark-relative ones from the log.
func (l *leader) revokeLateEntries(revocations []sequencerapi.Revocation, done func(error)) {
	if len(revocations) == 0 {
		done(nil)
		return
	}
	l.proposeChecked(&command{KeyScan: &keyScanResult{Revocations: revocations}}, func(_ any, err error) {
		if err == nil {
			l.logLateEntries(revocations[0].Serial, len(revocations))
		}
		done(err)
	})
}

func (l *leader) logLateEntries(first mtc.Serial, count int) {
	l.logger.Error("revoked entries whose first signature may have followed their deadline; see docs/runbook.md", "count", count, "first", first.Format())
}

// getEarliestSignedBy returns the minimum of computeSignedBy over the round's cosignatures.
func (r *round) getEarliestSignedBy() int64 {
	signedBy := int64(noDeadline)
	for _, signature := range r.checkpointSignatures {
		if signature != nil {
			signedBy = min(signedBy, computeSignedBy(*signature))
		}
	}
	return signedBy
}

// revokeAbandonedEntries revokes the entries of record from its first to its last run with a deadline before signedBy.
// It uses one range, because no landmark would ever expire single revocations.
func (l *leader) revokeAbandonedEntries(record *sequencerapi.BatchRecord, signedBy int64, fail func(error), next func()) {
	late := new(sequencerapi.RevokedRange)
	for _, covered := range record.Ranges {
		// A lost history may have delivered a run from before a halt or an override. ClaimDeadline follows the deadline of each run before a halt.
		mayBeDelivered := covered.Deadline <= l.machine.ClaimDeadline || covered.FirstSerial < max(l.machine.OverriddenSerial, mtc.NewSerial(record.LogNumber, record.Start))
		if covered.Deadline < signedBy && !mayBeDelivered {
			late.Start = cmp.Or(late.Start, covered.FirstSerial)
			late.End = min(covered.FirstSerial+mtc.Serial(covered.Count), mtc.NewSerial(record.LogNumber, record.End))
		}
	}
	if late.Start == 0 {
		next()
		return
	}
	l.commit(&command{MergedRange: late}, func(err error) {
		if err == nil {
			l.logLateEntries(late.Start, int(late.End-late.Start))
		} else if !errors.Is(err, errRangeLimit) { // That refusal is permanent, and the entries have no certificates.
			fail(err)
			return
		}
		next()
	})
}

// listLateClaims returns a revocation for each restored entry that run would claim after its deadline for an
// undecided order. The rollback has lost the time of its first signature, and perhaps its revocation.
// A restored shard cannot tell that an order is undecided, and the order of an abandoned entry fails anyway. So this applies
// only to a log that the second release has continued after a restore.
func (m *machine) listLateClaims(database pebble.Reader, run *sequencerapi.Run) (late []sequencerapi.Revocation, err error) {
	if m.UnclaimedCount == 0 || run.IsRestored || !slices.ContainsFunc(run.Entries, func(entry sequencerapi.RunEntry) bool { return entry.Deadline == 0 }) {
		return nil, nil
	}
	nextSerials := make(map[mtc.Hash]mtc.Serial) // Equal entries claim in the order of their sequence numbers.
	for i, entry := range run.Entries {
		sequence := run.FirstSequence + uint64(i)
		isMapped, mapErr := isSequenceMapped(database, newStreamID(run.Shard, run.Epoch), sequence)
		serial, err := findUnclaimed(database, entry.LeafHash, nextSerials[entry.LeafHash])
		if err = errors.Join(mapErr, err); err != nil {
			return nil, err
		}
		if isMapped || serial == 0 {
			continue
		}
		nextSerials[entry.LeafHash] = serial + 1
		log := &m.Logs[serial.LogNumber()-1]
		isAbandoned := serial.LogNumber() < m.getLogNumber() && serial.Index() >= log.CertifiedSize-log.AbandonedCount
		if entry.Deadline == 0 && sequence >= run.DecidedSequence && !isAbandoned {
			late = appendSupersession(late, serial, entry.Entry)
		}
	}
	return late, nil
}

// appendSupersession appends the revocation of a late entry, or nothing for an entry that is not a certificate.
func appendSupersession(revocations []sequencerapi.Revocation, serial mtc.Serial, entry []byte) []sequencerapi.Revocation {
	if _, notAfter, err := mtc.ReadEntryValidity(entry); err == nil {
		return append(revocations, sequencerapi.Revocation{Serial: serial, Reason: reasonSuperseded, NotAfter: notAfter})
	}
	return revocations
}
