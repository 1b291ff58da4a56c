package maintenance

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sort"
	"time"

	"heliotrope.example/mtca/internal/tilestore"
	"heliotrope.example/mtca/logclient"
	"heliotrope.example/mtca/mtc"
)

const (
	// maxStallPassCount outlasts the longest delay between two attempts of the CA's uploader.
	maxStallPassCount = 3
	// unresponsiveSourceTimeout is how long a source that may store the last copy of some entries can be down before they are skipped.
	unresponsiveSourceTimeout = 10 * time.Minute
	// shortestRetention is the least Policy.Retention of any node.
	shortestRetention = 35 * 24 * time.Hour
)

// catchUp does for a mirror what a CA cannot once it has pruned the mirror's position: it supplies
// the missing segments, and a pending checkpoint from which the CA has a consistency proof.
func (m *logMaintainer) catchUp(ctx context.Context, now time.Time) error {
	if m.Mirror == nil || m.Store.Err() != nil {
		return nil
	}
	announcedSize, pending, cosigned := m.Mirror.GetCheckpoints()
	size := m.Store.Size()
	if m.stallPassCount++; size != m.lastSize || announcedSize < m.getSegmentEnd(size) {
		m.lastSize, m.stallPassCount, m.firstSkipAttempt = size, 0, time.Time{}
	}
	var err error
	if m.stallPassCount >= maxStallPassCount {
		err = m.fetchNextSegment(ctx, now, pending, cosigned)
	}
	if sealedSize := m.getSealedSize(); 0 < pending.Size && pending.Size < sealedSize {
		err = errors.Join(err, m.advancePending(ctx, sealedSize))
	}
	if minimumSize := m.Mirror.GetAbandonedMinimumSize(); minimumSize > 0 && pending.Size <= minimumSize { // A larger one needs discard-pending.
		err = errors.Join(err, m.completeAbandonedLog(ctx, minimumSize))
	}
	return err
}

func (m *logMaintainer) getSegmentEnd(index uint64) uint64 {
	return index - index%m.Store.SegmentSize() + m.Store.SegmentSize()
}

// fetchNextSegment completes the store's last segment from any source, or skips what all have pruned.
func (m *logMaintainer) fetchNextSegment(ctx context.Context, now time.Time, pending, cosigned mtc.Checkpoint) error {
	end := m.getSegmentEnd(m.Store.Size())
	var pruned []source
	hasSource := false
	err := m.trySources(ctx, fmt.Sprintf("copy the entries below index %d", end), end, func(from source) error {
		hasSource = true
		for _, own := range []mtc.Checkpoint{cosigned, pending} {
			if 0 < own.Size && own.Size <= from.checkpoint.Size {
				if err := from.verifyPrefix(ctx, own.Size, own.Root); err != nil && !errors.Is(err, logclient.ErrPruned) {
					return err
				}
			}
		}
		err := m.copySegment(ctx, from, end)
		if errors.Is(err, logclient.ErrPruned) {
			pruned = append(pruned, from)
		}
		return err
	})
	switch {
	case err == nil:
		m.lastSize = end // Unless the CA uploads more, the next pass continues.
		return m.Store.Sync()
	case len(pruned) > 0 && !pruned[0].isPeer:
		return m.skipPruned(ctx, now, pruned, cosigned, findUnresponsiveness(err))
	case !hasSource && errors.Is(err, errSourceBehind):
		return nil // The segment is not published yet.
	}
	return err
}

// findUnresponsiveness returns the first error of trySources that leaves open whether a source has the entries.
func findUnresponsiveness(err error) error {
	joined, _ := errors.AsType[interface {
		error
		Unwrap() []error
	}](err)
	for _, sourceErr := range joined.Unwrap()[1:] {
		if !errors.Is(sourceErr, logclient.ErrNotFound) && !errors.Is(sourceErr, errSourceBehind) && !errors.Is(sourceErr, tilestore.ErrConflict) {
			return sourceErr
		}
	}
	return nil
}

// mayRetain reports whether the mirror's own policy may keep an entry below end, which from has pruned.
// The entry at end stands for those, which were issued earlier.
func (m *logMaintainer) mayRetain(ctx context.Context, now time.Time, from source, end uint64) bool {
	if m.policy.Retention == 0 || m.PruningLimit != nil && *m.PruningLimit < end {
		return true
	}
	if m.policy.Retention <= shortestRetention {
		return false
	}
	entry, err := from.ReadEntry(ctx, end)
	notAfter, _, parseErr := mtc.SummarizeEntry(entry)
	return err != nil || parseErr != nil || !now.After(time.Unix(notAfter, 0).Add(m.policy.Retention))
}

func (m *logMaintainer) copySegment(ctx context.Context, from source, end uint64) error {
	size, buffer := m.Store.Size(), new([]byte)
	if size >= end {
		return nil // The CA's upload has resumed.
	}
	root, err := m.Store.Root(size)
	if err == nil && size > 0 {
		err = from.verifyPrefix(ctx, size, root)
	}
	if err != nil {
		return err
	}
	for start := size - size%tilestore.TileWidth; start < end; start += tilestore.TileWidth {
		entries, err := from.ReadBundle(ctx, start/tilestore.TileWidth, buffer)
		if err == nil {
			err = m.Store.Append(start, entries, tilestore.HashEntries(entries))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// skipPruned skips to the lowest minimum index of sources, the first of which is the CA's.
//
// The word of the CA is not enough, because it could then have entries cosigned that no mirror ever
// saw. Half of the peers must have cosigned and pruned the same entries. If the mirror's own
// checkpoint is among them, nobody can prove it consistent any more, so it takes a majority of all
// mirrors, which no other branch can have had. No peer is needed if the mirror itself cosigned the entries before it lost them.
func (m *logMaintainer) skipPruned(ctx context.Context, now time.Time, sources []source, cosigned mtc.Checkpoint, silence error) error {
	end, lowest := uint64(math.MaxUint64), sources[0]
	for _, pruned := range sources {
		minimumIndex, err := m.findSourceMinimumIndex(ctx, pruned)
		if err != nil {
			return err
		}
		if minimumIndex < end {
			end, lowest = minimumIndex, pruned
		}
	}
	roots, err := sources[0].fetchSegmentRoots(ctx, end, m.Store.SegmentSize())
	if err != nil {
		return err
	}
	root := mtc.HashLeaves(roots)
	peers := slices.DeleteFunc(slices.Clone(sources), func(s source) bool { return !s.isPeer || s.verifyPrefix(ctx, end, root) != nil })
	requiredCount := max(1, (len(m.PeerURLs)+1)/2)
	if cosigned.Size > 0 && cosigned.Size <= sources[0].checkpoint.Size && sources[0].verifyPrefix(ctx, cosigned.Size, cosigned.Root) != nil {
		requiredCount = (len(m.PeerURLs)+1)/2 + 1
	}
	hasCosigned := func(s source) bool {
		return s.hasOwnCosignature && s.checkpoint.Size >= end && s.verifyPrefix(ctx, end, root) == nil
	}
	if len(peers) < requiredCount && !slices.ContainsFunc(sources, hasCosigned) {
		return fmt.Errorf("the CA has pruned the entries [%d, %d), which %d peers confirm and %d must; see minimum_indexes",
			m.Store.Size(), end, len(peers), requiredCount)
	}
	m.firstSkipAttempt = cmp.Or(m.firstSkipAttempt, time.Now()) // monotonic, unlike now
	if silence != nil && time.Since(m.firstSkipAttempt) < unresponsiveSourceTimeout && (len(peers) == 0 || m.mayRetain(ctx, now, lowest, end)) {
		return fmt.Errorf("waiting up to %v for a source that may still have the entries below index %d: %w", unresponsiveSourceTimeout, end, silence)
	}
	m.logger.Warn("skipping entries that the CA and the peers have pruned", "size", m.Store.Size(), "minimum_index", end, "peer_count", len(peers))
	m.lastSize = end
	return m.Store.SkipTo(roots)
}

// findSourceMinimumIndex returns the end of the last segment that from has pruned entirely.
func (m *logMaintainer) findSourceMinimumIndex(ctx context.Context, from source) (index uint64, failure error) {
	segmentSize, buffer := m.Store.SegmentSize(), new([]byte)
	count := sort.Search(int(from.checkpoint.Size/segmentSize), func(number int) bool {
		_, err := from.ReadBundle(ctx, uint64(number+1)*segmentSize/tilestore.TileWidth-1, buffer)
		if err != nil && !errors.Is(err, logclient.ErrPruned) {
			failure = err
		}
		return !errors.Is(err, logclient.ErrPruned)
	})
	// A segment that fails to be read counts as present, which can only lower the result.
	if index = uint64(count) * segmentSize; index > m.Store.Size() {
		return index, nil
	}
	return 0, errors.Join(fmt.Errorf("a source has pruned part of the segment at index %d; see minimum_indexes", m.Store.Size()), failure)
}

// advancePending replaces a pending checkpoint that the first sealedSize entries have passed.
func (m *logMaintainer) advancePending(ctx context.Context, sealedSize uint64) error {
	root, err := m.Store.Root(sealedSize)
	if err != nil {
		return err
	}
	return m.trySources(ctx, "advance the pending checkpoint", sealedSize, func(from source) error {
		if err := from.verifyPrefix(ctx, sealedSize, root); err != nil {
			return err
		}
		return m.Mirror.AdoptCheckpoint(from.checkpoint, sealedSize)
	})
}
