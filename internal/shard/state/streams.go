package state

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"sort"
	"time"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/api/shardapi"
	"heliotrope.example/mtca/internal/writebuffer"
	"heliotrope.example/mtca/mtc"
)

type epochSpan struct {
	epoch uint16
	Span
}

// findStream returns the stream of epoch, or nil.
func (s *State) findStream(epoch uint16) *Stream {
	for i := len(s.metadata.Streams) - 1; i >= 0; i-- {
		if s.metadata.Streams[i].Epoch == epoch {
			return &s.metadata.Streams[i]
		}
	}
	return nil
}

// GetStream returns the stream of epoch, which is empty before its first entry.
func (s *State) GetStream(epoch uint16) Stream {
	if found := s.findStream(epoch); found != nil {
		return *found
	}
	return Stream{Epoch: epoch}
}

// GetOpenStream returns the stream that the next entry for the CA with caIndex joins.
func (s *State) GetOpenStream(caIndex int) Stream {
	overrideCount := s.metadata.Streams[len(s.metadata.Streams)-1].Epoch & shardapi.MaxOverrideCount
	return s.GetStream(shardapi.MakeEpoch(caIndex, overrideCount))
}

// FindBacklog returns the oldest stream to the CA with caIndex that has uncertified entries, or an empty one.
func (s *State) FindBacklog(caIndex int) Stream {
	for _, candidate := range s.metadata.Streams {
		if candidate.Certified < candidate.Next && shardapi.GetCAIndex(candidate.Epoch) == caIndex {
			return candidate
		}
	}
	return Stream{}
}

// CountEntries returns the numbers of finalized and of certified entries over all epochs.
func (s *State) CountEntries() (finalized, certified uint64) {
	for _, counted := range s.metadata.Streams {
		finalized += counted.Next
		certified += counted.Certified
	}
	return finalized, certified
}

// CountCAEntries is CountEntries for the streams to the CA with caIndex.
func (s *State) CountCAEntries(caIndex int) (finalized, certified uint64) {
	for _, counted := range s.metadata.Streams {
		if shardapi.GetCAIndex(counted.Epoch) == caIndex {
			finalized += counted.Next
			certified += counted.Certified
		}
	}
	return finalized, certified
}

func (s *State) IsCertified(position shardapi.Position) bool {
	return position.Sequence < s.findStream(position.Epoch).Certified
}

// appendIssuance completes issuance from its order and appends it to the open stream of the CA with caIndex.
func (s *State) appendIssuance(batch *writebuffer.Buffer, caIndex int, issuance *shardapi.Issuance) (shardapi.Position, error) {
	stored, err := s.orders.get(batch, issuance.Order)
	if err != nil {
		return shardapi.Position{}, err
	}
	issuance.Account = stored.order.Account
	issuance.Validations = make([]shardapi.Evidence, len(stored.validations))
	issuance.Deadline = time.Unix(issuance.CAATime, 0).Add(shardapi.CAALifetime).Unix()
	for i := range issuance.Validations {
		record, err := s.getValidation(batch, stored, i)
		if err != nil {
			return shardapi.Position{}, err
		}
		issuance.Validations[i] = shardapi.Evidence{Type: record.Validation.Type, Time: record.Validation.Time, Detail: record.Evidence}
		issuance.Deadline = min(issuance.Deadline, record.Validation.Expiry(&stored.order).Add(shardapi.SigningReserve).Unix())
	}

	open := s.GetOpenStream(caIndex)
	if s.findStream(open.Epoch) == nil {
		s.metadata.Streams = append(s.metadata.Streams, open)
	}
	position := shardapi.Position{Epoch: open.Epoch, Sequence: open.Next}
	s.findStream(open.Epoch).Next++
	if err := s.putRecord(batch, makePositionKey(tableIssuances, position.Epoch, position.Sequence), issuance); err != nil {
		return position, err
	}
	return position, s.putMetadata(batch)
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
func (s *State) FindSerial(reader writebuffer.Reader, position shardapi.Position) (mtc.Serial, error) {
	if !s.IsCertified(position) {
		return 0, nil
	}
	last := &s.lastSpan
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
func (s *State) FindIssuance(reader writebuffer.Reader, caIndex int, serial mtc.Serial) (*shardapi.IssuanceReply, error) {
	for _, searched := range s.metadata.Streams {
		if shardapi.GetCAIndex(searched.Epoch) != caIndex {
			continue
		}
		candidate, err := findSpanEndingAfter(reader, searched.Epoch, searched.Certified, serial)
		if err != nil {
			return nil, err
		}
		if offset := uint64(serial - candidate.FirstSerial); offset < candidate.Count {
			return s.ReadIssuanceReply(reader, shardapi.Position{Epoch: searched.Epoch, Sequence: candidate.FirstSequence + offset})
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

// recordCertified makes orders valid (I4). A command that does not start at the stream's
// certified position is a duplicate.
func (s *State) recordCertified(batch *writebuffer.Buffer, now time.Time, command *CertifiedCommand) error {
	if command.HistoryProgress != nil {
		return s.recordHistoryProgress(batch, command.HistoryProgress)
	}
	if command.SetsTime {
		s.startLayout(command.Layout)
		s.counters.SetTime(batch, now)
		return s.setTime(batch, now, command.Era)
	}
	certified := s.findStream(command.Epoch)
	if certified != nil && command.Comparison != nil {
		return s.recordComparison(batch, certified, command.Comparison)
	}
	if certified == nil || len(command.Spans) == 0 || command.Spans[0].FirstSequence != certified.Certified {
		return nil
	}
	for _, added := range command.Spans {
		added.Time = now.Unix()
		certified.Certified += added.Count
		if command.ListsNullSequences {
			certified.MarkedCount += added.Count
		}
		if err := s.putRecord(batch, makePositionKey(tableSpans, command.Epoch, certified.Certified-1), &added); err != nil {
			return err
		}
	}
	for _, id := range command.Rejected {
		problem := newRejectedEntryProblem()
		if err := s.setFinalization(batch, id, shardapi.Finalization{Stage: shardapi.FinalizationFailed, Problem: problem}); err != nil {
			return err
		}
	}
	return errors.Join(s.markNullEntries(batch, command.Epoch, command.NullSequences), s.auditOutcomes(batch, now, command), s.putMetadata(batch))
}

func newRejectedEntryProblem() *acme.Problem {
	return acme.NewProblem(acme.ServerInternal, "the log refused the entry or revoked it, because its validation or validity period expired, or its key or the account's key was blocked meanwhile; place a new order")
}

// StartEpoch closes the open streams, because a sequencer may know later sequence numbers of them from entries that a
// rollback lost.
func (s *State) StartEpoch(batch *writebuffer.Buffer) error {
	overrideCount := s.GetOpenStream(0).Epoch
	if overrideCount == shardapi.MaxOverrideCount {
		return fmt.Errorf("the shard has reached its limit of %d overrides", shardapi.MaxOverrideCount)
	}
	s.metadata.Streams = append(s.metadata.Streams, Stream{Epoch: overrideCount + 1})
	resetKeyCursors(batch)
	return s.putMetadata(batch)
}
