package shard

import (
	"errors"
	"time"

	"heliotrope.example/mtca/internal/api/sequencerapi"
	"heliotrope.example/mtca/internal/api/shardapi"
	"heliotrope.example/mtca/internal/shard/state"
	"heliotrope.example/mtca/mtc"
)

// Once an entry is pruned, only Issuance.IsNull tells a null entry from a certificate, and the first release did not set
// it. After an upgrade, the leader therefore compares all earlier records with the log once, oldest first. A record is
// unverified until then, and for good if the sequencer no longer has its entry or its serial number.

// comparisonRetryDelay follows a call that compared nothing.
const comparisonRetryDelay = 10 * time.Second

// compareEarlierRecords runs until no record awaits its comparison.
func (l *leader) compareEarlierRecords() {
	sequencer := l.config.Sequencers[0].Caller // The first release had one CA.
	for _, pending := range l.state.GetMetadata().Streams {
		if pending.ComparedEnd >= pending.GetUnmarkedEnd() || sequencer == nil {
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
		sequencerapi.AwaitCertified.Go(sequencer, request, callTimeout, func(reply *sequencerapi.AwaitCertifiedReply, err error) {
			l.after(0, func() {
				var result *state.Comparison
				if err == nil {
					result, err = l.findNullEntries(pending, reply.Spans)
				}
				if err != nil {
					finish(err)
					return
				}
				l.propose(state.CommandCertified, &state.CertifiedCommand{Epoch: pending.Epoch, Comparison: result}, finish)
			})
		})
		return
	}
}

// findNullEntries compares the records of pending from ComparedEnd with spans.
func (l *leader) findNullEntries(pending state.Stream, spans []sequencerapi.Span) (*state.Comparison, error) {
	result, nullHash := &state.Comparison{End: pending.ComparedEnd}, mtc.HashLeaf(mtc.NullEntry())
	for _, reported := range spans {
		if reported.FirstSequence != result.End {
			break
		}
		hashes := reported.LeafHashes[:min(uint64(len(reported.LeafHashes)), pending.GetUnmarkedEnd()-result.End)]
		for offset, hash := range hashes {
			if hash != nullHash {
				continue
			}
			// A restored sequencer may have given the sequence number another index since.
			position := shardapi.Position{Epoch: pending.Epoch, Sequence: result.End + uint64(offset)}
			serial, err := l.state.Streams.FindSerial(l.replica.BufferedState(), position)
			if err != nil && !errors.Is(err, state.ErrSpanDeleted) {
				return nil, reportReadError(l.replica, err)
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
