package maintenance

import (
	"context"
	"errors"
	"fmt"
)

// completeAbandonedLog gives a restarted mirror the end of an abandoned log, which a peer has and the CA has lost.
func (m *logMaintainer) completeAbandonedLog(ctx context.Context) error {
	minimumSize := m.Mirror.GetAbandonedMinimumSize()
	if minimumSize == 0 {
		return nil
	}
	_, pending, _ := m.Mirror.GetCheckpoints()
	size := max(minimumSize, pending.Size)
	err := m.trySources(ctx, fmt.Sprintf("copy the abandoned log up to size %d", size), size, func(from source) error {
		if err := m.copyEntries(ctx, from, from.checkpoint.Size); err != nil {
			return err
		}
		return m.Mirror.CosignCheckpoint(from.checkpoint)
	})
	if size > minimumSize && errors.Is(err, errSourceBehind) {
		return nil // A pending checkpoint that no peer has needs discard-pending.
	}
	return err
}
