package shard

import (
	"errors"
	"time"

	"heliotrope.example/mtca/internal/sequencer/sequencerapi"
	"heliotrope.example/mtca/internal/shard/shardapi"
	"heliotrope.example/mtca/internal/writebuffer"
	"heliotrope.example/mtca/mtc"
)

// Once an entry is pruned, only Issuance.IsNull tells a null entry from a certificate, and the first release did not set
// it. After an upgrade, the leader therefore compares all earlier records with the log once, oldest first. A record is
// unverified until then, and for good if the sequencer no longer has its entry or its serial number.

// comparisonRetryDelay follows a call that compared nothing.
const comparisonRetryDelay = 10 * time.Second

// getUnmarkedEnd returns the end of the entries that an earlier release certified.
func (s *stream) getUnmarkedEnd() uint64 { return s.Certified - s.MarkedCount }

func (s *stream) isUnverified(sequence uint64) bool {
	return sequence < s.UnverifiedEnd || s.ComparedEnd <= sequence && sequence < s.getUnmarkedEnd()
}

// compareEarlierRecords runs until no record awaits its comparison.
func (l *leader) compareEarlierRecords() {
	for _, pending := range l.state.metadata.Streams {
		if pending.ComparedEnd >= pending.getUnmarkedEnd() {
			continue
		}
		finish := func(err error) {
			delay := retryDelay
			if err != nil {
				l.logger.Debug("comparing issuance records with the log failed", "error", err)
				delay = comparisonRetryDelay
			}
			l.after(delay, l.compareEarlierRecords)
		}
		request := &sequencerapi.AwaitCertifiedRequest{Shard: l.config.Number, Epoch: pending.Epoch, FirstSequence: pending.ComparedEnd}
		sequencerapi.AwaitCertified.Go(l.config.Sequencer, request, callTimeout, func(reply *sequencerapi.AwaitCertifiedReply, err error) {
			l.after(0, func() {
				var result *comparison
				if err == nil {
					result, err = l.findNullEntries(pending, reply.Spans)
				}
				if err != nil {
					finish(err)
					return
				}
				l.propose(commandCertified, &certifiedCommand{Epoch: pending.Epoch, Comparison: result}, finish)
			})
		})
		return
	}
}

// findNullEntries compares the records of pending from ComparedEnd with spans.
func (l *leader) findNullEntries(pending stream, spans []sequencerapi.Span) (*comparison, error) {
	result, nullHash := &comparison{End: pending.ComparedEnd}, mtc.HashLeaf(mtc.NullEntry())
	for _, reported := range spans {
		if reported.FirstSequence != result.End {
			break
		}
		hashes := reported.LeafHashes[:min(uint64(len(reported.LeafHashes)), pending.getUnmarkedEnd()-result.End)]
		for offset, hash := range hashes {
			if hash != nullHash {
				continue
			}
			// A restored sequencer may have given the sequence number another index since.
			position := shardapi.Position{Epoch: pending.Epoch, Sequence: result.End + uint64(offset)}
			serial, err := l.state.findSerial(l.replica.BufferedState(), position)
			if err != nil && !errors.Is(err, errSpanDeleted) {
				return nil, l.reportReadError(err)
			}
			if serial == reported.FirstSerial+mtc.Serial(offset) {
				result.NullSequences = append(result.NullSequences, position.Sequence)
			}
		}
		result.End += uint64(len(hashes))
		if len(hashes) > 0 && (reported.IsPruned || reported.FirstSerial == 0) {
			result.UnverifiedEnd = result.End
		}
	}
	if result.End == pending.ComparedEnd {
		return nil, errors.New("the sequencer has no outcome for the next record")
	}
	return result, nil
}

func (s *state) recordComparison(batch *writebuffer.Buffer, compared *stream, result *comparison) error {
	compared.ComparedEnd = max(compared.ComparedEnd, result.End)
	compared.UnverifiedEnd = max(compared.UnverifiedEnd, result.UnverifiedEnd)
	return errors.Join(s.markNullEntries(batch, compared.Epoch, result.NullSequences), s.putMetadata(batch))
}

func (s *state) markNullEntries(batch *writebuffer.Buffer, epoch uint16, sequences []uint64) error {
	for _, sequence := range sequences {
		issuance, err := getIssuance(batch, shardapi.Position{Epoch: epoch, Sequence: sequence})
		if issuance != nil {
			issuance.IsNull = true
			err = s.putRecord(batch, makePositionKey(tableIssuances, epoch, sequence), issuance)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// readIssuanceReply omits the record of a null entry.
func (s *state) readIssuanceReply(reader writebuffer.Reader, position shardapi.Position) (*shardapi.IssuanceReply, error) {
	issuance, err := getIssuance(reader, position)
	if issuance == nil || issuance.IsNull {
		return &shardapi.IssuanceReply{}, err
	}
	return &shardapi.IssuanceReply{Issuance: issuance, IsUnverified: s.findStream(position.Epoch).isUnverified(position.Sequence)}, err
}
