package maintenance

import (
	"context"
	"errors"
	"fmt"

	"heliotrope.example/mtca/logclient"
	"heliotrope.example/mtca/mtc"
)

// errUnproven means that a source may be on another branch than the mirror.
var errUnproven = errors.New("no proof links the source's entries to a checkpoint that the mirror has accepted")

// proveSource returns nil if the first end entries of from belong to a checkpoint that the mirror has accepted.
// The CA's signature on the source's checkpoint is not enough, because the CA can sign any branch.
func (m *logMaintainer) proveSource(ctx context.Context, from source, end uint64) error {
	_, pending, cosigned := m.Mirror.GetCheckpoints()
	provenSize, err := from.findCommonSize(ctx, m.provenPrefix, cosigned, m.earlierPending, pending)
	switch {
	case err != nil:
		return err
	case provenSize >= end:
	case provenSize == pending.Size:
		if err := m.extendPending(ctx, from, pending.Size); err != nil {
			return err
		}
	case from.hasOwnCosignature && provenSize >= cosigned.Size:
		return nil // No source reaches the pending checkpoint while the mirrors that its round needs are empty.
	default:
		return fmt.Errorf("%w: the source has size %d, the pending checkpoint %d", errUnproven, from.checkpoint.Size, pending.Size)
	}
	root, err := from.hashPrefix(ctx, end)
	if err == nil {
		m.provenPrefix = mtc.Checkpoint{Size: end, Root: root}
	}
	return err
}

func (m *logMaintainer) extendPending(ctx context.Context, from source, pendingSize uint64) (err error) {
	var proof []mtc.Hash
	if pendingSize > 0 {
		if proof, err = from.ProveConsistency(ctx, mtc.Subtree{End: pendingSize}); err != nil {
			return err
		}
	}
	return m.Mirror.AddCheckpoint(pendingSize, proof, from.checkpoint)
}

// findCommonSize returns the size of the largest of trees that s provably starts with, or 0. It returns
// tilestore.ErrConflict if s contradicts one.
func (s source) findCommonSize(ctx context.Context, trees ...mtc.Checkpoint) (size uint64, _ error) {
	for _, tree := range trees {
		if tree.Size <= size || tree.Size > s.checkpoint.Size {
			continue
		}
		if err := s.verifyPrefix(ctx, tree.Size, tree.Root); err == nil {
			size = tree.Size
		} else if !errors.Is(err, logclient.ErrPruned) {
			return 0, err
		}
	}
	return size, nil
}
