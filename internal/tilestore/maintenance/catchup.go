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

// catchUp does for a mirror what a CA cannot once it is gone or has pruned the mirror's position: it supplies
// the missing entries, and a pending checkpoint from which the CA has a consistency proof.
func (m *logMaintainer) catchUp(ctx context.Context, now time.Time) error {
	if m.Mirror == nil || m.Store.Err() != nil {
		return nil
	}
	announcedSize, pending, cosigned := m.Mirror.GetCheckpoints()
	size, limit := m.Store.Size(), m.Mirror.GetCopyLimit()
	end := m.getSegmentEnd(size)
	if size < cosigned.Size {
		end = min(end, cosigned.Size)
	}
	if m.earlierPending.Size < end {
		m.earlierPending = pending
	}
	if m.stallPassCount++; size != m.lastSize || end > min(limit, max(announcedSize, cosigned.Size)) {
		m.lastSize, m.stallPassCount, m.firstSkipAttempt = size, 0, time.Time{}
	}
	var err error
	if m.stallPassCount >= maxStallPassCount {
		err = m.fetchEntries(ctx, now, end)
	}
	if err = errors.Join(err, m.Mirror.CompleteRepair()); limit < math.MaxUint64 {
		return err
	}
	if sealedSize := m.getSealedSize(); 0 < pending.Size && pending.Size < sealedSize {
		err = errors.Join(err, m.advancePending(ctx, sealedSize))
	}
	return errors.Join(err, m.completeAbandonedLog(ctx))
}

func (m *logMaintainer) getSegmentEnd(index uint64) uint64 {
	return index - index%m.Store.SegmentSize() + m.Store.SegmentSize()
}

// fetchEntries extends the store to end from any source, or skips what all have pruned.
func (m *logMaintainer) fetchEntries(ctx context.Context, now time.Time, end uint64) error {
	var prunedByCA, prunedByPeers []source
	hasSource := false
	err := m.trySources(ctx, fmt.Sprintf("copy the entries below index %d", end), end, func(from source) error {
		hasSource = true
		err := m.copyEntries(ctx, from, end)
		if errors.Is(err, logclient.ErrPruned) && from.isPeer {
			prunedByPeers = append(prunedByPeers, from)
		} else if errors.Is(err, logclient.ErrPruned) {
			prunedByCA = append(prunedByCA, from)
		}
		return err
	})
	switch {
	case err == nil:
		m.lastSize = end // Unless the CA uploads more, the next pass continues.
		return m.Store.Sync()
	case len(prunedByCA) > 0:
		return m.skipPruned(ctx, now, append(prunedByCA, prunedByPeers...), findUnresponsiveness(err))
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

// copyEntries extends the store to end, with entries that are proven as those of an upload are.
func (m *logMaintainer) copyEntries(ctx context.Context, from source, end uint64) error {
	size, buffer := m.Store.Size(), new([]byte)
	if size >= end {
		return nil // The CA's upload has resumed.
	}
	err := m.proveSource(ctx, from, end)
	if errors.Is(err, errUnproven) { // A skip needs to know whether the source has the entries.
		_, readErr := from.ReadBundle(ctx, size/tilestore.TileWidth, buffer)
		return cmp.Or(readErr, err)
	} else if err != nil {
		return err
	}
	root, err := m.Store.Root(size)
	if err == nil && size > 0 {
		err = from.verifyPrefix(ctx, size, root)
	}
	for start := size - size%tilestore.TileWidth; err == nil && start < end; start += tilestore.TileWidth {
		var entries [][]byte
		if entries, err = from.ReadBundle(ctx, start/tilestore.TileWidth, buffer); err == nil {
			err = m.Mirror.AppendEntries(start, entries[:min(uint64(len(entries)), end-start)])
		}
	}
	return err
}

// skipPruned skips to the lowest minimum index of sources, the first of which is the CA's.
//
// The word of the CA is not enough, because it could then have entries cosigned that no mirror ever
// saw. Half of the peers must have cosigned and pruned the same entries. If the mirror's own
// checkpoint is among them, nobody can prove it consistent any more, so it takes a majority of all
// mirrors, which no other branch can have had. No peer is needed if the mirror itself cosigned the entries before it lost them.
func (m *logMaintainer) skipPruned(ctx context.Context, now time.Time, sources []source, silence error) error {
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
	root, err := sources[0].hashPrefix(ctx, end)
	if err != nil {
		return err
	}
	sources = slices.DeleteFunc(sources, func(s source) bool { return s.verifyPrefix(ctx, end, root) != nil })
	_, _, cosigned := m.Mirror.GetCheckpoints()
	peerCount, hasCosigned, requiredCount := 0, false, (len(m.PeerURLs)+1)/2+1
	for _, confirming := range sources {
		if confirming.isPeer {
			peerCount++
		}
		hasCosigned = hasCosigned || confirming.hasOwnCosignature
		if cosigned.Size == 0 || confirming.verifyPrefix(ctx, cosigned.Size, cosigned.Root) == nil {
			requiredCount = max(1, (len(m.PeerURLs)+1)/2)
		}
	}
	if peerCount < requiredCount && !hasCosigned {
		return fmt.Errorf("the CA has pruned the entries [%d, %d), which %d peers confirm and %d must; see minimum_indexes",
			m.Store.Size(), end, peerCount, requiredCount)
	}
	m.firstSkipAttempt = cmp.Or(m.firstSkipAttempt, time.Now()) // monotonic, unlike now
	if silence != nil && time.Since(m.firstSkipAttempt) < unresponsiveSourceTimeout && (peerCount == 0 || m.mayRetain(ctx, now, lowest, end)) {
		return fmt.Errorf("waiting up to %v for a source that may still have the entries below index %d: %w", unresponsiveSourceTimeout, end, silence)
	}
	size := m.Store.Size()
	for _, from := range sources {
		if err = m.skipTo(ctx, from, end); err == nil {
			m.logger.Warn("skipping entries that the CA and the peers have pruned", "size", size, "minimum_index", end, "peer_count", peerCount)
			m.lastSize = end
			break
		}
	}
	return err
}

// skipTo gives the store the segment roots of from below end. The mirror serves those within its cosigned checkpoint at
// once, so they need a proof against it. It checks any others before it signs.
func (m *logMaintainer) skipTo(ctx context.Context, from source, end uint64) error {
	var pending, cosigned mtc.Checkpoint
	if m.Mirror != nil {
		_, pending, cosigned = m.Mirror.GetCheckpoints()
	}
	provenSize, err := from.findCommonSize(ctx, cosigned, pending)
	if err != nil {
		return err
	}
	if end <= cosigned.Size && provenSize < end {
		return fmt.Errorf("skip to index %d: %w", end, errUnproven)
	}
	roots, err := from.fetchSegmentRoots(ctx, end, m.Store.SegmentSize())
	if err != nil {
		return err
	}
	if m.Mirror == nil {
		return m.Store.SkipTo(roots)
	}
	return m.Mirror.SkipTo(roots, cosigned.Size)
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
