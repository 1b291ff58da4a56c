package state

import (
	"encoding/binary"
	"math"
	"sort"

	"github.com/cockroachdb/pebble/v2"

	"heliotrope.example/mtca/internal/api/sequencerapi"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/mtc"
)

// SequenceInterval is the sequence numbers [Start, End).
type SequenceInterval struct{ Start, End uint64 }

// Bounds of one AwaitCertified reply.
const (
	maxReplySpans  = 4096
	maxReplyHashes = 1 << 16
)

// visitRanges calls visit with the ranges in [lower, upper), from the last one whose key is at most
// from, until it returns false.
func visitRanges(database pebble.Reader, lower, from, upper []byte, visit func(*sequencerapi.IndexRange) bool) error {
	return visitKeys(database, lower, upper, func(iterator *pebble.Iterator) error {
		// First would clear the error of SeekLT.
		for valid := iterator.SeekLT(append(from, 0)) || iterator.Error() == nil && iterator.First(); valid; valid = iterator.Next() {
			found, err := rpc.Decode[sequencerapi.IndexRange](iterator.Value())
			if err != nil || !visit(found) {
				return err
			}
		}
		return nil
	})
}

func visitSequenceRanges(database pebble.Reader, id StreamID, from uint64, visit func(*sequencerapi.IndexRange) bool) error {
	return visitRanges(database, makeSequenceKey(id, 0), makeSequenceKey(id, from), makeSequenceKey(id, math.MaxUint64), visit)
}

// ListSerialRanges returns the ranges that overlap [start, end).
func ListSerialRanges(database pebble.Reader, start, end mtc.Serial) (ranges []sequencerapi.IndexRange, err error) {
	err = visitRanges(database, makeSerialKey(0), makeSerialKey(start), makeSerialKey(end), func(found *sequencerapi.IndexRange) bool {
		if found.FirstSerial+mtc.Serial(found.Count) > start {
			ranges = append(ranges, *found)
		}
		return true
	})
	return ranges, err
}

// Outcome is a range of entries that are certified, or abandoned, for good.
type Outcome struct {
	sequencerapi.IndexRange
	IsAbandoned bool
	// SealedCount is how many of the abandoned entries, from the first, are in the closed log's last checkpoint.
	SealedCount uint64
	// IsExpired is true once the revocations of the entries may be deleted, so that any of them may have been late.
	IsExpired bool
	Revoked   []mtc.Serial
}

// ReadNextSequence returns the first sequence number of a stream that no committed run has used.
func ReadNextSequence(database pebble.Reader, id StreamID) (uint64, error) {
	mark, err := readRecord[stream](database, makeStreamKey(id))
	if err != nil {
		return 0, err
	}
	return mark.NextSequence, nil
}

// IsSequenceMapped reports whether a sequence number of a stream has a serial number.
func IsSequenceMapped(database pebble.Reader, id StreamID, sequence uint64) (isMapped bool, err error) {
	err = visitSequenceRanges(database, id, sequence, func(found *sequencerapi.IndexRange) bool {
		isMapped = sequence-found.FirstSequence < found.Count
		return false
	})
	return isMapped, err
}

// ListRevokedSerials returns the serial numbers in [start, end) that are revoked singly.
func ListRevokedSerials(database pebble.Reader, start, end mtc.Serial) (revoked []mtc.Serial, err error) {
	err = visitKeys(database, makeRevocationKey(start, 0), makeRevocationKey(end, 0), func(iterator *pebble.Iterator) error {
		for valid := iterator.First(); valid; valid = iterator.Next() {
			revoked = append(revoked, mtc.Serial(binary.BigEndian.Uint64(iterator.Key()[1:])))
		}
		return nil
	})
	return revoked, err
}

// deleteRanges deletes the map from sequence numbers to the serial numbers below serial, which is the
// boundary of a range.
func deleteRanges(batch *pebble.Batch, serial mtc.Serial) error {
	return visitKeys(batch, []byte{prefixStream}, []byte{prefixStream + 1}, func(iterator *pebble.Iterator) error {
		for valid := iterator.First(); valid; valid = iterator.Next() {
			mark, err := rpc.Decode[stream](iterator.Value())
			if err != nil {
				return err
			}
			if err := deleteSequenceRanges(batch, StreamID(binary.BigEndian.Uint32(iterator.Key()[1:])), mark.NextSequence, serial); err != nil {
				return err
			}
		}
		return nil
	})
}

// deleteSequenceRanges finds the first retained range of a stream by bisection, because an hour of a
// storm leaves millions of ranges.
func deleteSequenceRanges(batch *pebble.Batch, id StreamID, nextSequence uint64, serial mtc.Serial) (err error) {
	retained := sort.Search(int(nextSequence), func(sequence int) (isRetained bool) {
		if err == nil {
			err = visitSequenceRanges(batch, id, uint64(sequence), func(found *sequencerapi.IndexRange) bool {
				isRetained = found.FirstSequence <= uint64(sequence) && found.FirstSerial >= serial
				return false
			})
		}
		return isRetained
	})
	if err != nil || retained == 0 {
		return err
	}
	return batch.DeleteRange(makeSequenceKey(id, 0), makeSequenceKey(id, uint64(retained)), nil)
}

// ReadShardPosition returns what the sequencer has received from shard.
func (v *View) ReadShardPosition(database pebble.Reader, shard uint16) (*sequencerapi.ShardPosition, error) {
	accounts, err := readCopyPosition(database, shard)
	if err != nil {
		return nil, err
	}
	restrictions, err := readRestrictionCursor(database, shard)
	if err != nil {
		return nil, err
	}
	position := &sequencerapi.ShardPosition{Accounts: *accounts, LastRestriction: restrictions.Number, Unarchived: restrictions.Unarchived}
	for i := range v.machine.Logs {
		if int(shard) < v.machine.Logs[i].ShardCount {
			position.LostLogNumber = uint16(i + 1)
		}
	}
	lower, last := makeStreamKey(NewStreamID(shard, 0)), makeStreamKey(NewStreamID(shard, math.MaxUint16))
	err = visitKeys(database, lower, append(last, 0), func(iterator *pebble.Iterator) error {
		if !iterator.Last() {
			return nil
		}
		mark, err := rpc.Decode[stream](iterator.Value())
		if err == nil {
			position.Epoch, position.NextSequence = binary.BigEndian.Uint16(iterator.Key()[len(last)-2:]), mark.NextSequence
		}
		return err
	})
	return position, err
}

// ListOutcomes returns consecutive outcomes from a sequence number. unmappedRun is the stream's last applied run whose
// first sequence number got no range.
func (v *View) ListOutcomes(database pebble.Reader, id StreamID, sequence uint64, unmappedRun SequenceInterval) (outcomes []Outcome, err error) {
	var following *sequencerapi.IndexRange // after a sequence number that has no range
	isMapped := false
	remaining := uint64(maxReplyHashes)
	err = visitSequenceRanges(database, id, sequence, func(found *sequencerapi.IndexRange) bool {
		if found.FirstSequence > sequence {
			following = found
			return false
		}
		offset := sequence - found.FirstSequence
		if offset >= found.Count {
			return true
		}
		isMapped = true
		next := Outcome{IndexRange: *found}
		next.FirstSequence, next.FirstSerial, next.Count = sequence, found.FirstSerial+mtc.Serial(offset), min(found.Count-offset, remaining)
		logNumber, index := next.FirstSerial.LogNumber(), next.FirstSerial.Index()
		if certifiedSize := v.machine.Logs[logNumber-1].CertifiedSize - v.machine.Logs[logNumber-1].AbandonedCount; index < certifiedSize {
			next.Count = min(next.Count, certifiedSize-index)
			next.IsExpired = index < v.machine.Logs[logNumber-1].ExpiredSize
		} else if next.IsAbandoned = logNumber < v.machine.getLogNumber(); !next.IsAbandoned {
			return false
		} else if sealedSize := v.machine.Logs[logNumber-1].Seal.Size; index < sealedSize {
			next.SealedCount = min(next.Count, sealedSize-index)
		}
		outcomes = append(outcomes, next)
		sequence, remaining = sequence+next.Count, remaining-next.Count
		return offset+next.Count == found.Count && remaining > 0 && len(outcomes) < maxReplySpans
	})
	if err == nil && !isMapped {
		return v.listDeletedOutcomes(database, id, sequence, following, unmappedRun)
	}
	for i := 0; err == nil && i < len(outcomes); i++ {
		serials := mtc.SerialRange{Start: outcomes[i].FirstSerial, End: outcomes[i].FirstSerial + mtc.Serial(outcomes[i].Count)}
		outcomes[i].Revoked, err = ListRevokedSerials(database, serials.Start, serials.End)
		outcomes[i].Revoked = v.machine.events.AppendRevoked(outcomes[i].Revoked, serials)
	}
	return outcomes, err
}

// listDeletedOutcomes reports the used sequence numbers from start to following as abandoned, without serial numbers. Their ranges
// were deleted or lost, so only a shard with an old state asks for them. While restored entries are unclaimed, only a run tells
// whether a sequence number has one of them, so the outcome is limited to unmappedRun.
func (v *View) listDeletedOutcomes(database pebble.Reader, id StreamID, start uint64, following *sequencerapi.IndexRange, unmappedRun SequenceInterval) ([]Outcome, error) {
	mark, err := readRecord[stream](database, makeStreamKey(id))
	if err != nil || mark.NextSequence <= start {
		return nil, err
	}
	end := min(mark.NextSequence, start+maxReplyHashes)
	if following != nil {
		end = min(end, following.FirstSequence)
	}
	if v.machine.UnclaimedCount > 0 {
		if start < unmappedRun.Start || start >= unmappedRun.End {
			return nil, nil
		}
		end = min(end, unmappedRun.End)
	}
	return []Outcome{{IndexRange: sequencerapi.IndexRange{FirstSequence: start, Count: end - start}, IsAbandoned: true}}, nil
}
