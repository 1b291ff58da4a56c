package sequencer

import (
	"slices"
	"time"

	"heliotrope.example/mtca/internal/api/sequencerapi"
	"heliotrope.example/mtca/mtc"
)

const supplementInterval = time.Second

// checkpointSupplements contains published checkpoints with cosignatures that arrived after their round. The last
// checkpoint of a closed or idle log needs them once a mirror is replaced. They are not replicated: each leader
// collects them again, and readers store them.
type checkpointSupplements struct {
	*leadership
	heads       map[uint16]sequencerapi.LogHead
	changeCount uint64
	notBefore   time.Duration
}

// getPublishedNote returns the note to publish for published, the head of the log with logNumber.
func (s *checkpointSupplements) getPublishedNote(logNumber uint16, published *sequencerapi.LogHead) []byte {
	if head := s.heads[logNumber]; head.Checkpoint != nil && head.Size == published.Size {
		return head.Checkpoint
	}
	return published.Checkpoint
}

// advance adds all known cosignatures to each published checkpoint that has no quorum of a current policy.
// getLastRound returns the last round of a log, or nil.
func (s *checkpointSupplements) advance(getLastRound func(logNumber uint16) *round) {
	if s.loop.Monotonic() < s.notBefore {
		return
	}
	s.notBefore = s.loop.Monotonic() + supplementInterval
	for i, published := range s.state.ListPublished() {
		logNumber := uint16(i + 1)
		last := getLastRound(logNumber)
		note, err := mtc.ParseSignedCheckpoint(s.getPublishedNote(logNumber, &published))
		if err != nil || last == nil || last.checkpoint.Checkpoint != note.Checkpoint || s.isCosignedByQuorum(note) {
			continue // An empty log has no note.
		}
		hasChanged := false
		for _, signature := range last.checkpointSignatures {
			hasChanged = signature != nil && note.AddSignatures(*signature) || hasChanged
		}
		if hasChanged {
			s.heads[logNumber] = sequencerapi.LogHead{Size: published.Size, Checkpoint: note.Marshal()}
			s.changeCount++
			s.postChange()
		}
	}
}

func (s *checkpointSupplements) isCosignedByQuorum(note *mtc.SignedCheckpoint) bool {
	cosigned := make([]bool, len(s.config.Mirrors))
	for i, mirror := range s.config.Mirrors {
		cosigned[i] = slices.ContainsFunc(note.Signatures, mirror.Verifier.MatchesKey)
	}
	return s.config.hasQuorum(cosigned, s.loop.Now())
}
