package maintenance

import (
	"context"
	"fmt"
)

// completeAbandonedLog gives a restarted mirror the end of an abandoned log, which a peer has and the CA has lost.
func (m *logMaintainer) completeAbandonedLog(ctx context.Context, size uint64) error {
	return m.trySources(ctx, fmt.Sprintf("copy the abandoned log up to size %d", size), size, func(from source) error {
		if err := m.copySegment(ctx, from, from.checkpoint.Size); err != nil {
			return err
		}
		return m.Mirror.CosignCheckpoint(from.checkpoint)
	})
}
