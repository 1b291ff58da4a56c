package state

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"sort"
	"time"

	"heliotrope.example/mtca/internal/api/shardapi"
	"heliotrope.example/mtca/internal/writebuffer"
	"heliotrope.example/mtca/mtc"
)

// StreamTable is the issuance records by position, and the spans that map positions to serial numbers.
type StreamTable struct {
	metadata *metadataRecord // has the Stream of each epoch
	// lastSpan is the span that FindSerial last read. Orders are released in sequence, so most share it.
	lastSpan epochSpan
	encoder  recordEncoder
}

type epochSpan struct {
	epoch uint16
	Span
}

// find returns the stream of epoch, or nil.
func (t *StreamTable) find(epoch uint16) *Stream {
	for i := len(t.metadata.Streams) - 1; i >= 0; i-- {
		if t.metadata.Streams[i].Epoch == epoch {
			return &t.metadata.Streams[i]
		}
	}
	return nil
}

// Get returns the stream of epoch, which is empty before its first entry.
func (t *StreamTable) Get(epoch uint16) Stream {
	if found := t.find(epoch); found != nil {
		return *found
	}
	return Stream{Epoch: epoch}
}

// GetOpen returns the stream that the next entry for the CA with caIndex joins.
func (t *StreamTable) GetOpen(caIndex int) Stream {
	overrideCount := t.metadata.Streams[len(t.metadata.Streams)-1].Epoch & shardapi.MaxOverrideCount
	return t.Get(shardapi.MakeEpoch(caIndex, overrideCount))
}

// FindBacklog returns the oldest stream to the CA with caIndex that has uncertified entries, or an empty one.
func (t *StreamTable) FindBacklog(caIndex int) Stream {
	for _, candidate := range t.metadata.Streams {
		if candidate.Certified < candidate.Next && shardapi.GetCAIndex(candidate.Epoch) == caIndex {
			return candidate
		}
	}
	return Stream{}
}

// CountEntries returns the numbers of finalized and of certified entries over all epochs.
func (t *StreamTable) CountEntries() (finalized, certified uint64) {
	for _, counted := range t.metadata.Streams {
		finalized += counted.Next
		certified += counted.Certified
	}
	return finalized, certified
}

// CountCAEntries is CountEntries for the streams to the CA with caIndex.
func (t *StreamTable) CountCAEntries(caIndex int) (finalized, certified uint64) {
	for _, counted := range t.metadata.Streams {
		if shardapi.GetCAIndex(counted.Epoch) == caIndex {
			finalized += counted.Next
			certified += counted.Certified
		}
	}
	return finalized, certified
}

func (t *StreamTable) IsCertified(position shardapi.Position) bool {
	return position.Sequence < t.find(position.Epoch).Certified
}

// appendIssuance appends issuance to the open stream of the CA with caIndex.
func (t *StreamTable) appendIssuance(batch *writebuffer.Buffer, caIndex int, issuance *shardapi.Issuance) (shardapi.Position, error) {
	open := t.GetOpen(caIndex)
	if t.find(open.Epoch) == nil {
		t.metadata.Streams = append(t.metadata.Streams, open)
	}
	position := shardapi.Position{Epoch: open.Epoch, Sequence: open.Next}
	t.find(open.Epoch).Next++
	if err := t.encoder.put(batch, makePositionKey(tableIssuances, position.Epoch, position.Sequence), issuance); err != nil {
		return position, err
	}
	return position, t.metadata.put(batch)
}

// appendSpans certifies the spans of command, which continue the certified entries of stream. The caller stores the metadata.
func (t *StreamTable) appendSpans(batch *writebuffer.Buffer, now time.Time, stream *Stream, command *CertifiedCommand) error {
	for _, added := range command.Spans {
		added.Time = now.Unix()
		stream.Certified += added.Count
		if command.ListsNullSequences {
			stream.MarkedCount += added.Count
		}
		if err := t.encoder.put(batch, makePositionKey(tableSpans, command.Epoch, stream.Certified-1), &added); err != nil {
			return err
		}
	}
	return nil
}

// expire deletes the issuance records and spans that were certified before cutoff, in Unix seconds.
func (t *StreamTable) expire(batch *writebuffer.Buffer, cutoff int64) (err error) {
	t.lastSpan = epochSpan{}
	for _, stream := range t.metadata.Streams {
		err = errors.Join(err, expireIssuances(batch, stream.Epoch, cutoff))
	}
	return err
}

func GetIssuance(reader writebuffer.Reader, position shardapi.Position) (*shardapi.Issuance, error) {
	return getRecord[shardapi.Issuance](reader, makePositionKey(tableIssuances, position.Epoch, position.Sequence))
}

// ScanIssuances calls visit with the records of epoch in [start, end) until it returns false.
// The record is valid only during the call.
func ScanIssuances(reader writebuffer.Reader, epoch uint16, start, end uint64, visit func(*shardapi.Issuance) bool) error {
	var issuance shardapi.Issuance
	lower, upper := makePositionKey(tableIssuances, epoch, start), makePositionKey(tableIssuances, epoch, end)
	return reader.Scan(lower, upper, func(_, value []byte) (bool, error) {
		_, err := issuance.UnmarshalMsg(value)
		return err == nil && visit(&issuance), err
	})
}

// scanSpans calls visit with the spans of epoch from the one that contains start, until it
// returns false.
func scanSpans(reader writebuffer.Reader, epoch uint16, start uint64, visit func(Span) bool) error {
	lower, upper := makePositionKey(tableSpans, epoch, start), makePositionKey(tableSpans, epoch, math.MaxUint64)
	return reader.Scan(lower, upper, func(_, value []byte) (bool, error) {
		var visited Span
		_, err := visited.UnmarshalMsg(value)
		return err == nil && visit(visited), err
	})
}

// ErrSpanDeleted means that a certified position is past its retention.
var ErrSpanDeleted = errors.New("the span is deleted")

// FindSerial returns the serial number of the entry at position, or 0 before its certification.
func (t *StreamTable) FindSerial(reader writebuffer.Reader, position shardapi.Position) (mtc.Serial, error) {
	if !t.IsCertified(position) {
		return 0, nil
	}
	last := &t.lastSpan
	if last.epoch != position.Epoch || !last.contains(position.Sequence) {
		found, err := findSpan(reader, position)
		if *last = (epochSpan{epoch: position.Epoch, Span: found}); err != nil || !found.contains(position.Sequence) {
			return 0, cmp.Or(err, ErrSpanDeleted)
		}
	}
	return last.GetSerial(position.Sequence), nil
}

// findSpan returns the span that contains position, if there is one.
func findSpan(reader writebuffer.Reader, position shardapi.Position) (found Span, err error) {
	err = scanSpans(reader, position.Epoch, position.Sequence, func(first Span) bool {
		found = first
		return false
	})
	return found, err
}

// FindIssuance looks for the record with serial in the logs of the CA with caIndex. Within an epoch, serial numbers grow with sequence numbers.
func (t *StreamTable) FindIssuance(reader writebuffer.Reader, caIndex int, serial mtc.Serial) (*shardapi.IssuanceReply, error) {
	for _, searched := range t.metadata.Streams {
		if shardapi.GetCAIndex(searched.Epoch) != caIndex {
			continue
		}
		candidate, err := findSpanEndingAfter(reader, searched.Epoch, searched.Certified, serial)
		if err != nil {
			return nil, err
		}
		if offset := uint64(serial - candidate.FirstSerial); offset < candidate.Count {
			return t.ReadIssuanceReply(reader, shardapi.Position{Epoch: searched.Epoch, Sequence: candidate.FirstSequence + offset})
		}
	}
	return &shardapi.IssuanceReply{}, nil
}

// findSpanEndingAfter returns the first span of epoch that ends after serial, or a zero one. certifiedCount is the stream's certified position.
func findSpanEndingAfter(reader writebuffer.Reader, epoch uint16, certifiedCount uint64, serial mtc.Serial) (candidate Span, err error) {
	sort.Search(int(certifiedCount), func(sequence int) bool {
		var found Span
		err = cmp.Or(err, scanSpans(reader, epoch, uint64(sequence), func(next Span) bool {
			if next.FirstSerial != 0 {
				found = next
			}
			return next.FirstSerial == 0
		}))
		if found.Count > 0 && found.FirstSerial+mtc.Serial(found.Count) <= serial {
			return false
		}
		candidate = found
		return true
	})
	return candidate, err
}

func (s Span) contains(sequence uint64) bool { return sequence-s.FirstSequence < s.Count }

func (s Span) GetSerial(sequence uint64) mtc.Serial {
	return s.FirstSerial + mtc.Serial(sequence-s.FirstSequence)
}

// StartEpoch closes the open streams, because a sequencer may know later sequence numbers of them from entries that a
// rollback lost.
func (s *State) StartEpoch(batch *writebuffer.Buffer) error {
	overrideCount := s.Streams.GetOpen(0).Epoch
	if overrideCount == shardapi.MaxOverrideCount {
		return fmt.Errorf("the shard has reached its limit of %d overrides", shardapi.MaxOverrideCount)
	}
	s.metadata.Streams = append(s.metadata.Streams, Stream{Epoch: overrideCount + 1})
	resetKeyCursors(batch)
	return s.metadata.put(batch)
}

// expireIssuances deletes the issuance records of epoch that were certified before cutoff.
func expireIssuances(batch *writebuffer.Buffer, epoch uint16, cutoff int64) error {
	var end uint64
	err := scanSpans(batch, epoch, 0, func(oldest Span) bool {
		if oldest.Time < cutoff {
			end = oldest.FirstSequence + oldest.Count
		}
		return oldest.Time < cutoff
	})
	if err == nil {
		batch.DeleteRange(makePositionKey(tableIssuances, epoch, 0), makePositionKey(tableIssuances, epoch, end))
		batch.DeleteRange(makePositionKey(tableSpans, epoch, 0), makePositionKey(tableSpans, epoch, end))
	}
	return err
}
