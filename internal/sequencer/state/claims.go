package state

import (
	"encoding/binary"
	"errors"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"heliotrope.example/mtca/internal/api/sequencerapi"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/mtc"
)

// reasonSuperseded is the CRLReason for a certificate that was not issued in accordance with the rules (Baseline
// Requirements, Section 4.9.1.1).
const reasonSuperseded = 4

// claimEntries is appendRun after a restore: an entry that the restored log contains keeps its index.
func (m runAppender) claimEntries(batch *pebble.Batch, origin sequencerapi.IndexRange, entries []sequencerapi.RunEntry, now int64) error {
	for len(entries) > 0 {
		newCount := 0
		var claimed mtc.Serial
		for ; newCount < len(entries); newCount++ {
			var err error
			if claimed, err = takeUnclaimed(batch, entries[newCount].LeafHash); err != nil {
				return err
			} else if claimed != 0 {
				break
			}
		}
		if newCount > 0 {
			if err := m.appendRun(batch, origin, entries[:newCount], now); err != nil {
				return err
			}
		}
		if claimed == 0 {
			break
		}
		m.UnclaimedCount--
		origin.FirstSequence, origin.FirstSerial, origin.Count = origin.FirstSequence+uint64(newCount), claimed, 1
		origin.Deadline = NoDeadline
		if err := m.putRange(batch, origin); err != nil {
			return err
		}
		origin.FirstSequence, entries = origin.FirstSequence+1, entries[newCount+1:]
	}
	return nil
}

// claimSkippedEntries handles the first count entries of run, which are below the high-water mark. A
// restore moves that past the entries whose claims after an earlier restore are in no batch record.
func (m runAppender) claimSkippedEntries(batch *pebble.Batch, run *sequencerapi.Run, count int) error {
	id := NewStreamID(run.Shard, run.Epoch)
	for i, entry := range run.Entries[:count] {
		claim := sequencerapi.IndexRange{Shard: run.Shard, Epoch: run.Epoch, FirstSequence: run.FirstSequence + uint64(i), Count: 1, Deadline: NoDeadline}
		isMapped, err := IsSequenceMapped(batch, id, claim.FirstSequence)
		if err == nil && !isMapped {
			claim.FirstSerial, err = takeUnclaimed(batch, entry.LeafHash)
		}
		if err == nil && claim.FirstSerial != 0 {
			m.UnclaimedCount--
			encoded := rpc.Encode(&claim)
			err = errors.Join(batch.Set(makeSequenceKey(id, claim.FirstSequence), encoded, nil), batch.Set(makeSerialKey(claim.FirstSerial), encoded, nil))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// takeUnclaimed removes and returns the first unclaimed entry with leafHash, or returns 0.
func takeUnclaimed(batch *pebble.Batch, leafHash mtc.Hash) (mtc.Serial, error) {
	serial, err := findUnclaimed(batch, leafHash, 0)
	if serial == 0 {
		return 0, err
	}
	return serial, batch.Delete(makeUnclaimedKey(leafHash, serial), nil)
}

func findUnclaimed(database pebble.Reader, leafHash mtc.Hash, start mtc.Serial) (serial mtc.Serial, err error) {
	err = visitKeys(database, makeUnclaimedKey(leafHash, start), makeUnclaimedKey(leafHash, math.MaxUint64), func(iterator *pebble.Iterator) error {
		if iterator.First() {
			serial = parseUnclaimedKey(iterator.Key())
		}
		return nil
	})
	return serial, err
}

func parseUnclaimedKey(key []byte) mtc.Serial {
	return mtc.Serial(binary.BigEndian.Uint64(key[1+mtc.HashSize:]))
}

// AppendSupersession appends the revocation of a late entry, or nothing for an entry that is not a certificate.
func AppendSupersession(revocations []sequencerapi.Revocation, serial mtc.Serial, entry []byte) []sequencerapi.Revocation {
	if _, notAfter, err := mtc.ReadEntryValidity(entry); err == nil {
		return append(revocations, sequencerapi.Revocation{Serial: serial, Reason: reasonSuperseded, NotAfter: notAfter})
	}
	return revocations
}

// ListLateClaims returns a revocation for each restored entry that run would claim after its deadline for an
// undecided order. The rollback has lost the time of its first signature, and perhaps its revocation.
// A restored shard cannot tell that an order is undecided, and the order of an abandoned entry fails anyway. So this applies
// only to a log that the second release has continued after a restore.
func (v *View) ListLateClaims(database pebble.Reader, run *sequencerapi.Run) (late []sequencerapi.Revocation, err error) {
	if v.machine.UnclaimedCount == 0 || run.IsRestored || !slices.ContainsFunc(run.Entries, func(entry sequencerapi.RunEntry) bool { return entry.Deadline == 0 }) {
		return nil, nil
	}
	nextSerials := make(map[mtc.Hash]mtc.Serial) // Equal entries claim in the order of their sequence numbers.
	for i, entry := range run.Entries {
		sequence := run.FirstSequence + uint64(i)
		isMapped, mapErr := IsSequenceMapped(database, NewStreamID(run.Shard, run.Epoch), sequence)
		serial, err := findUnclaimed(database, entry.LeafHash, nextSerials[entry.LeafHash])
		if err = errors.Join(mapErr, err); err != nil {
			return nil, err
		}
		if isMapped || serial == 0 {
			continue
		}
		nextSerials[entry.LeafHash] = serial + 1
		log := &v.machine.Logs[serial.LogNumber()-1]
		isAbandoned := serial.LogNumber() < v.machine.getLogNumber() && serial.Index() >= log.CertifiedSize-log.AbandonedCount
		if entry.Deadline == 0 && sequence >= run.DecidedSequence && !isAbandoned {
			late = AppendSupersession(late, serial, entry.Entry)
		}
	}
	return late, nil
}
