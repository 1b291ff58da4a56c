package shard

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"time"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/shard/shardapi"
	"heliotrope.example/mtca/internal/writebuffer"
	"heliotrope.example/mtca/mtc"
)

type epochSpan struct {
	epoch uint16
	span
}

func (m *metadata) getEpoch() uint16 { return uint16(len(m.Streams) - 1) }

// findStream returns the stream of epoch, or nil.
func (m *metadata) findStream(epoch uint16) *stream {
	if int(epoch) >= len(m.Streams) {
		return nil
	}
	return &m.Streams[epoch]
}

// findBacklog returns the oldest stream with uncertified entries, or an empty one.
func (s *state) findBacklog() stream {
	for _, candidate := range s.metadata.Streams {
		if candidate.Certified < candidate.Next {
			return candidate
		}
	}
	return stream{}
}

// countEntries returns the numbers of finalized and of certified entries over all epochs.
func (s *state) countEntries() (finalized, certified uint64) {
	for _, counted := range s.metadata.Streams {
		finalized += counted.Next
		certified += counted.Certified
	}
	return finalized, certified
}

func (m *metadata) isCertified(position shardapi.Position) bool {
	return position.Sequence < m.findStream(position.Epoch).Certified
}

// appendIssuance completes issuance from its order and appends it to the current stream.
func (s *state) appendIssuance(buffer *writebuffer.Buffer, issuance *shardapi.Issuance) (shardapi.Position, error) {
	stored, err := s.orders.get(buffer, issuance.Order)
	if err != nil {
		return shardapi.Position{}, err
	}
	issuance.Account = stored.order.Account
	if !s.getCertificateTrail().IsStarted() { // An earlier version drops it, and all replicas must derive the same record.
		issuance.ClientAddress = nil
	}
	issuance.Validations = make([]shardapi.Evidence, len(stored.validations))
	oldest := issuance.CAATime
	for i := range issuance.Validations {
		record, err := s.newView(buffer).getValidation(stored, i)
		if err != nil {
			return shardapi.Position{}, err
		}
		issuance.Validations[i] = shardapi.Evidence{Type: record.Validation.Type, Time: record.Validation.Time, Detail: record.Evidence}
		oldest = min(oldest, record.Validation.GetLifetimeStart())
	}
	issuance.Deadline = time.Unix(oldest, 0).Add(shardapi.ValidationLifetime).Unix()

	current := &s.metadata.Streams[len(s.metadata.Streams)-1]
	position := shardapi.Position{Epoch: current.Epoch, Sequence: current.Next}
	current.Next++
	if err := s.putRecord(buffer, makePositionKey(tableIssuances, position.Epoch, position.Sequence), issuance); err != nil {
		return position, err
	}
	return position, s.putMetadata(buffer)
}

func getIssuance(reader writebuffer.Reader, position shardapi.Position) (*shardapi.Issuance, error) {
	return getRecord[shardapi.Issuance](reader, makePositionKey(tableIssuances, position.Epoch, position.Sequence))
}

// scanIssuances calls visit with the records of epoch in [start, end) until it returns false.
// The record is valid only during the call.
func scanIssuances(reader writebuffer.Reader, epoch uint16, start, end uint64, visit func(*shardapi.Issuance) bool) error {
	var issuance shardapi.Issuance
	lower, upper := makePositionKey(tableIssuances, epoch, start), makePositionKey(tableIssuances, epoch, end)
	return reader.Scan(lower, upper, func(_, value []byte) (bool, error) {
		_, err := issuance.UnmarshalMsg(value)
		return err == nil && visit(&issuance), err
	})
}

// scanSpans calls visit with the spans of epoch from the one that contains start, until it
// returns false.
func scanSpans(reader writebuffer.Reader, epoch uint16, start uint64, visit func(span) bool) error {
	lower, upper := makePositionKey(tableSpans, epoch, start), makePositionKey(tableSpans, epoch, math.MaxUint64)
	return reader.Scan(lower, upper, func(_, value []byte) (bool, error) {
		var visited span
		_, err := visited.UnmarshalMsg(value)
		return err == nil && visit(visited), err
	})
}

// findSerial returns the serial number of the entry at position, or 0 before its certification.
func (v orderView) findSerial(position shardapi.Position) (mtc.Serial, error) {
	if !v.metadata.isCertified(position) {
		return 0, nil
	}
	last := v.lastSpan
	if last.epoch != position.Epoch || !last.contains(position.Sequence) {
		found, err := findSpan(v.reader, position)
		if *last = (epochSpan{epoch: position.Epoch, span: found}); err != nil || !found.contains(position.Sequence) {
			return 0, cmp.Or(err, fmt.Errorf("certified position %+v has no span", position))
		}
	}
	return last.getSerial(position.Sequence), nil
}

// findSpan returns the span that contains position, if there is one.
func findSpan(reader writebuffer.Reader, position shardapi.Position) (found span, err error) {
	err = scanSpans(reader, position.Epoch, position.Sequence, func(first span) bool {
		found = first
		return false
	})
	return found, err
}

func (s span) contains(sequence uint64) bool { return sequence-s.FirstSequence < s.Count }

func (s span) getSerial(sequence uint64) mtc.Serial {
	return s.FirstSerial + mtc.Serial(sequence-s.FirstSequence)
}

// recordCertified makes orders valid (I4). A command that does not start at the stream's
// certified position is a duplicate.
func (s *state) recordCertified(buffer *writebuffer.Buffer, now time.Time, command *certifiedCommand) error {
	if command.SetsTime {
		return s.setTime(buffer, now, command.Epoch)
	}
	certified := s.metadata.findStream(command.Epoch)
	if certified == nil || len(command.Spans) == 0 || command.Spans[0].FirstSequence != certified.Certified {
		return nil
	}
	for _, added := range command.Spans {
		added.Time = now.Unix()
		certified.Certified += added.Count
		if err := s.putRecord(buffer, makePositionKey(tableSpans, command.Epoch, certified.Certified-1), &added); err != nil {
			return err
		}
	}
	if err := s.reopenOrders(buffer, command.Reopened); err != nil {
		return err
	}
	displaced := command.Displaced // in the order of Rejected
	for _, id := range command.Rejected {
		problem := acme.NewProblem(acme.ServerInternal, "the log refused the entry, because its validation expired or its key was blocked meanwhile; place a new order")
		if len(displaced) > 0 && displaced[0] == id {
			displaced, problem = displaced[1:], acme.NewProblem(acme.ServerInternal, "the entry was not logged, because the CA has lost stored data; place a new order")
			if err := s.markDisplaced(buffer, id); err != nil {
				return err
			}
		}
		if err := s.setFinalization(buffer, id, shardapi.Finalization{Stage: shardapi.FinalizationFailed, Problem: problem}); err != nil {
			return err
		}
	}
	return errors.Join(s.auditOutcomes(buffer, now, command), s.putMetadata(buffer))
}

// markDisplaced keeps the issuance record of the sequenced order id from answering for another order's certificate.
func (s *state) markDisplaced(buffer *writebuffer.Buffer, id shardapi.OrderID) error {
	stored, err := s.orders.get(buffer, id)
	if stored == nil {
		return err
	}
	position := stored.finalization.Position
	issuance, err := getIssuance(buffer, position)
	if issuance == nil {
		return err
	}
	issuance.IsDisplaced = true
	return s.putRecord(buffer, makePositionKey(tableIssuances, position.Epoch, position.Sequence), issuance)
}

// startEpoch starts a new stream, because the sequencer may know later sequence numbers of the
// current one from entries that a rollback lost.
func (s *state) startEpoch(buffer *writebuffer.Buffer) error {
	s.metadata.Streams = append(s.metadata.Streams, stream{Epoch: uint16(len(s.metadata.Streams))})
	return s.putMetadata(buffer)
}
