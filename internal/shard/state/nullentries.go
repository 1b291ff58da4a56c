package state

import (
	"errors"

	"heliotrope.example/mtca/internal/api/shardapi"
	"heliotrope.example/mtca/internal/writebuffer"
)

// GetUnmarkedEnd returns the end of the entries that an earlier release certified.
func (s *Stream) GetUnmarkedEnd() uint64 { return s.Certified - s.MarkedCount }

func (s *Stream) isUnverified(sequence uint64) bool {
	return sequence < s.UnverifiedEnd || s.ComparedEnd <= sequence && sequence < s.GetUnmarkedEnd()
}

func (t *StreamTable) recordComparison(batch *writebuffer.Buffer, compared *Stream, result *Comparison) error {
	compared.ComparedEnd = max(compared.ComparedEnd, result.End)
	compared.UnverifiedEnd = max(compared.UnverifiedEnd, result.UnverifiedEnd)
	return errors.Join(t.markNullEntries(batch, compared.Epoch, result.NullSequences), t.metadata.put(batch))
}

func (t *StreamTable) markNullEntries(batch *writebuffer.Buffer, epoch uint16, sequences []uint64) error {
	for _, sequence := range sequences {
		issuance, err := GetIssuance(batch, shardapi.Position{Epoch: epoch, Sequence: sequence})
		if issuance != nil {
			issuance.IsNull = true
			err = t.encoder.put(batch, makePositionKey(tableIssuances, epoch, sequence), issuance)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// ReadIssuanceReply omits the record of a null entry.
func (t *StreamTable) ReadIssuanceReply(reader writebuffer.Reader, position shardapi.Position) (*shardapi.IssuanceReply, error) {
	issuance, err := GetIssuance(reader, position)
	if issuance == nil || issuance.IsNull {
		return &shardapi.IssuanceReply{}, err
	}
	return &shardapi.IssuanceReply{Issuance: issuance, IsUnverified: t.find(position.Epoch).isUnverified(position.Sequence)}, err
}
