// Package maintenance runs the background work of a tile store: it repairs damaged segments from
// other copies of the log, prunes expired ones, and moves old ones to the archive.
package maintenance

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"heliotrope.example/mtca/internal/tilestore"
	"heliotrope.example/mtca/internal/tilestore/tilehttp"
)

// Policy says which segments a node keeps, and where.
type Policy struct {
	// Retention is how long an entry is kept after it expires. Zero keeps every entry.
	Retention time.Duration
	// HasArchive says that the store has an archive, to which segments beyond LocalBytes move.
	HasArchive bool
	LocalBytes int64
}

// Maintainer looks after one store. It is not safe for concurrent use.
type Maintainer struct {
	Store  *tilestore.Store
	Policy Policy
	Logger *slog.Logger

	expiry        segmentExpiry // of the oldest segment, once read
	prunedIndex   uint64        // the minimum index below which files are known to be deleted
	offloadedSize uint64        // sealed size at the last complete offload; 0 after a repair
}

// Run does the work that is due at now. Entries from publishedSize on are never pruned. sources
// serve other copies of the log, and need not be trusted. A step that fails is repeated by the
// next call, and does not hold up the others.
func (m *Maintainer) Run(ctx context.Context, now time.Time, publishedSize uint64, sources []tilehttp.Client) error {
	return errors.Join(m.repairSegments(ctx, sources), m.pruneSegments(ctx, now, publishedSize), m.offloadSegments(ctx))
}

func (m *Maintainer) repairSegments(ctx context.Context, sources []tilehttp.Client) error {
	var firstErr error
	for _, number := range m.Store.CorruptSegments() {
		firstErr = cmp.Or(firstErr, m.repairSegment(ctx, number, sources))
	}
	return firstErr
}

func (m *Maintainer) repairSegment(ctx context.Context, number uint64, sources []tilehttp.Client) error {
	errs := []error{fmt.Errorf("segment %d is corrupt, and none of %d sources repaired it", number, len(sources))}
	for _, source := range sources {
		err := m.Store.RepairSegment(number, func(tileIndex uint64) ([]byte, error) { return source.FetchBundle(ctx, tileIndex) })
		if err == nil {
			m.Logger.Warn("repaired a corrupt segment", "segment", number, "source", source.URL)
			m.offloadedSize = 0
			return nil
		}
		errs = append(errs, err)
	}
	return errors.Join(errs...)
}

func (m *Maintainer) offloadSegments(ctx context.Context) error {
	sealedSize := m.getSealedSize()
	if !m.Policy.HasArchive || sealedSize == m.offloadedSize {
		return nil
	}
	if err := m.Store.Offload(ctx, m.Policy.LocalBytes); err != nil {
		return err
	}
	m.offloadedSize = sealedSize
	return nil
}

func (m *Maintainer) getSealedSize() uint64 {
	return uint64(len(m.Store.SegmentRoots())) * m.Store.SegmentSize()
}
