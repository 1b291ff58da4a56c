package sequencer

import (
	"slices"
	"time"

	"heliotrope.example/mtca/internal/sequencer/sequencerapi"
	"heliotrope.example/mtca/mtc"
)

const supplementInterval = time.Second

// checkpointSupplements holds published checkpoints with cosignatures that arrived after their round. The last
// checkpoint of a closed or idle log needs them once a mirror is replaced. They are not replicated: each leader
// collects them again, and readers store them.
type checkpointSupplements struct {
	closedRounds map[uint16]*round // by log number
	heads        map[uint16]sequencerapi.LogHead
	changeCount  uint64
	notBefore    time.Duration
}

func newCheckpointSupplements() checkpointSupplements {
	return checkpointSupplements{closedRounds: make(map[uint16]*round), heads: make(map[uint16]sequencerapi.LogHead)}
}

// getPublishedNote returns the note to publish for published, the head of the log with logNumber.
func (s *checkpointSupplements) getPublishedNote(logNumber uint16, published *sequencerapi.LogHead) []byte {
	if head := s.heads[logNumber]; head.Checkpoint != nil && head.Size == published.Size {
		return head.Checkpoint
	}
	return published.Checkpoint
}

// advanceSupplements adds all known cosignatures to each published checkpoint that lacks a quorum of a current policy.
func (l *leader) advanceSupplements() {
	if l.loop.Monotonic() < l.supplements.notBefore {
		return
	}
	l.supplements.notBefore = l.loop.Monotonic() + supplementInterval
	for i, published := range l.machine.published {
		logNumber := uint16(i + 1)
		last := l.supplements.closedRounds[logNumber]
		if logNumber == l.log.Number {
			last = l.certifier.getLastRound()
		}
		note, err := mtc.ParseSignedCheckpoint(l.supplements.getPublishedNote(logNumber, &published))
		if err != nil || last == nil || last.checkpoint.Checkpoint != note.Checkpoint || l.isCosignedByQuorum(note) {
			continue // An empty log has no note.
		}
		hasChanged := false
		for _, signature := range last.checkpointSignatures {
			hasChanged = signature != nil && note.AddSignatures(*signature) || hasChanged
		}
		if hasChanged {
			l.supplements.heads[logNumber] = sequencerapi.LogHead{Size: published.Size, Checkpoint: note.Marshal()}
			l.supplements.changeCount++
			l.postChange()
		}
	}
}

func (l *leader) isCosignedByQuorum(note *mtc.SignedCheckpoint) bool {
	cosigned := make([]bool, len(l.config.Mirrors))
	for i, mirror := range l.config.Mirrors {
		cosigned[i] = slices.ContainsFunc(note.Signatures, mirror.Verifier.MatchesKey)
	}
	return l.config.hasQuorum(cosigned, l.loop.Now())
}
