package maintenance

import (
	"context"
	"errors"
	"slices"
	"time"

	"heliotrope.example/mtca/internal/tilestore"
)

// maxProbedCorruption is the number of corrupt segments at which the search for more waits for their repair.
const maxProbedCorruption = 128

// offloadInput changes whenever another segment may be due for the archive.
type offloadInput struct{ sealedSize, publishedSegment, landmarkSegment, repairCount uint64 }

// offloadSegments leaves on the disk what the node reads when it starts and when it extends its checkpoint or landmarks.
func (m *logMaintainer) offloadSegments(ctx context.Context) error {
	input := offloadInput{m.getSealedSize(), m.PublishedSize / m.Store.SegmentSize(), m.LandmarkSize / m.Store.SegmentSize(), m.Store.Repairer.RepairCount()}
	if !m.policy.HasArchive || input == m.offloaded {
		return nil
	}
	if m.ReleaseEntries != nil && input.sealedSize != m.releasedSize {
		// An archived entry is not lost, and only archiving ends a failure that a full disk causes.
		var err error
		if m.neededIndex, err = m.ReleaseEntries(ctx); err == nil {
			m.releasedSize = input.sealedSize
		}
	}
	if err := m.Store.Offload(ctx, m.policy.LocalBytes, m.PublishedSize, max(m.LandmarkSize, m.neededIndex)); err != nil {
		return err
	}
	m.offloaded = input
	return nil
}

// probeNewestArchived finds the local segments that Open took for archived, because it had no retention file. Segments
// are archived oldest first, so the search ends at the newest object that exists.
func (m *logMaintainer) probeNewestArchived(ctx context.Context) error {
	start := m.Store.MinimumIndex() / m.Store.SegmentSize()
	for ; start < m.unprobedEnd && len(m.Store.Repairer.CorruptSegments()) < maxProbedCorruption; m.unprobedEnd-- {
		number := m.unprobedEnd - 1
		if m.Store.Repairer.HasSegmentFile(number) {
			continue
		}
		err := m.Store.Repairer.ProbeSegment(ctx, number)
		if err == nil {
			m.unprobedEnd = 0
		}
		if !errors.Is(err, tilestore.ErrCorrupt) {
			return err
		}
		m.logger.Warn("a segment is neither on the disk nor in the archive", "segment", number)
	}
	return nil
}

// probeArchive checks that the next archived segment still exists. Objects are rarely lost alone, so after
// a missing one it continues up to one that exists.
func (m *logMaintainer) probeArchive(ctx context.Context, now time.Time) error {
	for _, number := range m.Store.Repairer.FindUnreadableObjects(ctx) {
		m.logger.Warn("an archived segment is unreadable, although the archive responds", "segment", number)
	}
	start, end := m.Store.MinimumIndex()/m.Store.SegmentSize(), m.Store.FirstLocalIndex()/m.Store.SegmentSize()
	isDue := now.Sub(m.lastProbe).Abs() >= scrubInterval
	for ; start < end && (isDue || m.isLossSuspected && len(m.Store.Repairer.CorruptSegments()) < maxProbedCorruption); isDue = false {
		m.lastProbe = now
		m.probeCursor++
		number := start + m.probeCursor%(end-start)
		wasListed := slices.Contains(m.Store.Repairer.CorruptSegments(), number)
		err := m.Store.Repairer.ProbeSegment(ctx, number)
		if m.isLossSuspected = errors.Is(err, tilestore.ErrCorrupt) && !wasListed; !errors.Is(err, tilestore.ErrCorrupt) {
			return err
		}
		m.logger.Warn("an archived segment is missing", "segment", number)
	}
	return nil
}
