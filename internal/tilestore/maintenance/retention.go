package maintenance

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"heliotrope.example/mtca/internal/tilestore"
	"heliotrope.example/mtca/mtc"
)

const (
	// maxPrunedPerPass bounds the segments that one pass reads for pruning, to a few seconds of work.
	maxPrunedPerPass = 64
	// sourceTimePassCount separates the requests for the time of other copies.
	sourceTimePassCount = 10
)

// segmentExpiry is the latest notAfter, in Unix seconds, of the segment that ends at end.
type segmentExpiry struct {
	end      uint64
	notAfter int64
}

// pruneSegments prunes the oldest segments while all of their entries are past the retention period.
func (m *logMaintainer) pruneSegments(ctx context.Context, now time.Time) error {
	if m.policy.Retention == 0 {
		return nil
	}
	index, err := m.findMinimumIndex(ctx, now, min(m.PublishedSize, m.Store.Size()))
	if len(m.Store.CorruptSegments()) > 0 {
		archivedIndex, archiveErr := m.Store.FindArchivedMinimum()
		index, err = max(index, archivedIndex), errors.Join(err, archiveErr)
	}
	if minimumIndex := m.Store.MinimumIndex(); index > minimumIndex && m.ReleaseEntries != nil {
		neededIndex, releaseErr := m.ReleaseEntries(ctx)
		if releaseErr != nil {
			return errors.Join(err, releaseErr)
		}
		index = max(minimumIndex, min(index, neededIndex-neededIndex%m.Store.SegmentSize()))
	}
	if index == m.prunedIndex {
		return err
	}
	if index > m.Store.MinimumIndex() {
		m.logger.Info("pruning expired entries", "minimum_index", index)
	}
	if pruneErr := m.Store.Prune(ctx, index); pruneErr != nil {
		return errors.Join(err, pruneErr)
	}
	m.prunedIndex = index
	return err
}

// findMinimumIndex returns an index that the retention policy permits, also with an error.
//
// A damaged segment is pruned together with the next intact one, whose entries were issued later.
// Otherwise it would stop pruning for good once the other copies of the log have pruned it.
func (m *logMaintainer) findMinimumIndex(ctx context.Context, now time.Time, size uint64) (uint64, error) {
	index, segmentSize, sealedSize := m.Store.MinimumIndex(), m.Store.SegmentSize(), m.getSealedSize()
	limit := min(size, sealedSize)
	if m.PruningLimit != nil {
		limit = min(limit, *m.PruningLimit)
	}
	for end, count := index+segmentSize, 0; end <= limit && count < maxPrunedPerPass && ctx.Err() == nil; end += segmentSize {
		isExpired, err := m.isPastRetention(ctx, end, now, size)
		if corrupt, ok := errors.AsType[*tilestore.CorruptSegmentError](err); ok && corrupt.Number == end/segmentSize-1 {
			continue
		}
		if !isExpired {
			return index, err
		}
		index, count = end, count+1
	}
	return index, nil
}

// isPastRetention reports whether the segment that ends at end may be pruned from a log of the given size.
func (m *logMaintainer) isPastRetention(ctx context.Context, end uint64, now time.Time, size uint64) (bool, error) {
	if m.expiry.end != end {
		notAfter, err := readLatestExpiry(m.Store, end-m.Store.SegmentSize(), end)
		if err != nil {
			return false, err
		}
		m.expiry = segmentExpiry{end, notAfter}
	}
	deadline := time.Unix(m.expiry.notAfter, 0).Add(m.policy.Retention)
	if !now.After(deadline) {
		return false, nil
	}
	// Deletion is irreversible, so the log itself must show that this much time has passed: a
	// local clock that is set far ahead prunes nothing.
	entries, err := m.Store.ReadEntries(size-tilestore.TileWidth, size)
	return err == nil && (findLogTime(entries).After(deadline) || m.hasSourceAfter(ctx, deadline, size)), err
}

// hasSourceAfter reports whether a copy with more than size entries has a time after deadline. It asks only while size
// stands still, as it does on a full disk.
func (m *logMaintainer) hasSourceAfter(ctx context.Context, deadline time.Time, size uint64) bool {
	if m.unchangedPassCount++; size != m.unchangedSize {
		m.unchangedSize, m.unchangedPassCount = size, 1
	}
	for _, url := range slices.Concat(m.SourceURLs, m.PeerURLs) {
		if m.unchangedPassCount%sourceTimePassCount != 0 || m.sourceTime.After(deadline) {
			break
		}
		// A source that fails only delays pruning.
		if from, err := m.openSource(ctx, url, size+1); err == nil {
			if entries, err := from.ReadBundle(ctx, from.checkpoint.Size/tilestore.TileWidth-1, new([]byte)); err == nil {
				m.sourceTime = findLogTime(entries)
			}
		}
	}
	return m.sourceTime.After(deadline)
}

// readLatestExpiry returns the latest notAfter of the full tiles [start, end), or 0 if all entries are null.
func readLatestExpiry(store *tilestore.Store, start, end uint64) (latest int64, err error) {
	for ; start < end; start += tilestore.TileWidth {
		entries, err := store.ReadEntries(start, start+tilestore.TileWidth)
		if err != nil {
			return 0, err
		}
		for i, entry := range entries {
			notAfter, _, err := mtc.SummarizeEntry(entry)
			if err != nil && !errors.Is(err, mtc.ErrNullEntry) {
				return 0, fmt.Errorf("entry %d has no known expiry and cannot be pruned: %w", start+uint64(i), err)
			}
			latest = max(latest, notAfter)
		}
	}
	return latest, nil
}

// findLogTime returns the earliest notBefore among the last entries of a log, so that one
// postdated entry does not advance it. It is the zero time if none is a certificate.
func findLogTime(entries [][]byte) (earliest time.Time) {
	for _, entry := range entries {
		if fields, err := mtc.ParseEntry(entry); err == nil && (earliest.IsZero() || fields.NotBefore.Before(earliest)) {
			earliest = fields.NotBefore
		}
	}
	return earliest
}
