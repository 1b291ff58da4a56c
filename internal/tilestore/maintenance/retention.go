package maintenance

import (
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"heliotrope.example/mtca/internal/tilestore"
	"heliotrope.example/mtca/mtc"
)

const (
	// maxPrunedPerPass bounds the segments that one pass reads for pruning, to a few seconds of work.
	maxPrunedPerPass = 64
	// saveInterval bounds the running time that a restart loses.
	saveInterval = time.Minute
)

// segmentExpiry has the maxima over the certificates of the segment that ends at end, or zeros if all entries are null.
type segmentExpiry struct {
	end      uint64
	notAfter int64 // Unix seconds
	lifetime time.Duration
}

// recordAges advances the store's running time, and gives new segments their age. It also runs while pruning
// is off, so that an operator can turn that on for a full disk. After a failed save, the state in memory still counts.
func (m *logMaintainer) recordAges(ctx context.Context) (err error) {
	m.pruning.Ages.Advance(m.readRunningTime())
	hasChanged := m.pruning.Ages.Record(m.getSealedSize())
	// An owner on a full disk can release nothing, so it does that ahead of the need.
	if landmarkEnd := m.roundToSegment(m.LandmarkSize); m.ReleaseEntries != nil && landmarkEnd > m.pruning.ReleasedIndex {
		err = m.releaseEntries(ctx)
		hasChanged = hasChanged || err == nil
	}
	if !hasChanged && m.pruning.Ages.Now()-m.saveTime < saveInterval {
		return err
	}
	m.saveTime = m.pruning.Ages.Now()
	return errors.Join(err, m.Store.SavePruningState(m.pruning))
}

// releaseEntries updates ReleasedIndex, which stays valid after an error.
func (m *logMaintainer) releaseEntries(ctx context.Context) error {
	neededIndex, err := m.ReleaseEntries(ctx)
	if err == nil {
		m.pruning.ReleasedIndex = m.roundToSegment(neededIndex)
	}
	return err
}

func (m *logMaintainer) roundToSegment(index uint64) uint64 {
	return index - index%m.Store.SegmentSize()
}

// pruneSegments prunes the oldest segments while all of their entries are past the retention period.
func (m *logMaintainer) pruneSegments(ctx context.Context, now time.Time) error {
	if m.policy.Retention == 0 {
		return nil
	}
	index, err := m.findMinimumIndex(ctx, now, min(m.PublishedSize, m.Store.Size()))
	if len(m.Store.Repairer.CorruptSegments()) > 0 {
		archivedIndex, archiveErr := m.Store.FindArchivedMinimum()
		index, err = max(index, archivedIndex), errors.Join(err, archiveErr)
	}
	if minimumIndex := m.Store.MinimumIndex(); index > minimumIndex && m.ReleaseEntries != nil {
		err = errors.Join(err, m.releaseEntries(ctx))
		index = max(minimumIndex, min(index, m.pruning.ReleasedIndex))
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
// A corrupt segment is pruned together with the next intact one, whose entries were issued later.
// Otherwise it would stop pruning for good once the other copies of the log have pruned it.
func (m *logMaintainer) findMinimumIndex(ctx context.Context, now time.Time, size uint64) (uint64, error) {
	index, segmentSize, sealedSize := m.Store.MinimumIndex(), m.Store.SegmentSize(), m.getSealedSize()
	limit := min(size, sealedSize)
	if m.PruningLimit != nil {
		limit = min(limit, *m.PruningLimit)
	}
	for end, count := index+segmentSize, 0; end <= limit && count < maxPrunedPerPass && ctx.Err() == nil; end += segmentSize {
		isExpired, err := m.isPastRetention(end, now)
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

// isPastRetention reports whether the segment that ends at end has passed the retention period on both clocks. No
// certificate expires later than its lifetime after the node first stored it.
func (m *logMaintainer) isPastRetention(end uint64, now time.Time) (bool, error) {
	if m.expiry.end != end {
		expiry, err := readExpiry(m.Store, end)
		if err != nil {
			return false, err
		}
		m.expiry = expiry
	}
	age := m.policy.Retention + min(m.expiry.lifetime, math.MaxInt64-m.policy.Retention)
	return now.After(time.Unix(m.expiry.notAfter, 0).Add(m.policy.Retention)) && end <= m.pruning.Ages.FindAgedEnd(age), nil
}

// readExpiry reads the segment that ends at end.
func readExpiry(store *tilestore.Store, end uint64) (segmentExpiry, error) {
	expiry := segmentExpiry{end: end}
	for start := end - store.SegmentSize(); start < end; start += tilestore.TileWidth {
		entries, err := store.ReadEntries(start, start+tilestore.TileWidth)
		if err != nil {
			return expiry, err
		}
		for i, entry := range entries {
			notBefore, notAfter, err := mtc.ReadEntryValidity(entry)
			if err != nil && !errors.Is(err, mtc.ErrNullEntry) {
				return expiry, fmt.Errorf("entry %d has no known expiry and cannot be pruned: %w", start+uint64(i), err)
			}
			expiry.notAfter = max(expiry.notAfter, notAfter)
			expiry.lifetime = max(expiry.lifetime, time.Unix(notAfter, 0).Sub(time.Unix(notBefore, 0)))
		}
	}
	return expiry, nil
}
