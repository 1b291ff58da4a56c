package state

import (
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"heliotrope.example/mtca/internal/api/sequencerapi"
	"heliotrope.example/mtca/mtc"
)

func (m revoker) applySetBlock(batch *pebble.Batch, block *sequencerapi.SetBlock) error {
	if m.events.Sets.FindBlock(block.SetID, block.Serials.Start) != nil {
		return nil
	}
	return m.addEvent(batch, sequencerapi.Event{SetBlock: block})
}

// applyRevokedSets skips a set whose members are all in earlier ones. Where sets overlap, the first has the date and reason.
func (m revoker) applyRevokedSets(batch *pebble.Batch, sets []sequencerapi.RevokedSet, originalTime, now int64) error {
	for _, revoked := range sets {
		for serial := range revoked.Serials.All() {
			if revokedAt, _, found := m.events.FindEarliestSet(serial); found && (originalTime == 0 || revokedAt <= originalTime) {
				continue
			}
			revoked.RevokedAt = now
			if err := m.addEvent(batch, sequencerapi.Event{RevokedSet: &revoked, OriginalTime: originalTime}); err != nil {
				return err
			}
			break
		}
	}
	return nil
}

// findSetRevocation returns the revocation of serial by a set, or nil.
func (m *Machine) findSetRevocation(serial mtc.Serial) *sequencerapi.Revocation {
	revokedAt, reason, found := m.events.FindEarliestSet(serial)
	if !found {
		return nil
	}
	return &sequencerapi.Revocation{Serial: serial, Reason: reason, RevokedAt: revokedAt, IsByOperator: true}
}

// deleteExpiredSets deletes the blocks whose serial numbers are all below the revocation start of their log.
func (m *Machine) deleteExpiredSets(batch *pebble.Batch) (err error) {
	for _, event := range m.events.Sets.DeleteExpired(m.listExpiredSizes().Contains) {
		err = errors.Join(err, batch.Delete(makeEventKey(event.Position), nil))
	}
	return err
}
