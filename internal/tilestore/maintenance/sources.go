package maintenance

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/bits"

	"heliotrope.example/mtca/internal/tilestore/tilehttp"
)

// trySources calls attempt with each source until it succeeds.
func (m *logMaintainer) trySources(task string, attempt func(tilehttp.Client) error) error {
	errs := []error{fmt.Errorf("%s: failed with all %d sources", task, len(m.SourceURLs))}
	for _, url := range m.SourceURLs {
		err := attempt(tilehttp.Client{HTTP: m.httpClient, URL: url})
		if err == nil {
			m.logger.Warn("fetched from another copy of the log", "task", task, "source", url)
			return nil
		}
		errs = append(errs, err)
	}
	return errors.Join(errs...)
}

func (m *logMaintainer) repairSegments(ctx context.Context) (firstErr error) {
	for _, number := range m.Store.CorruptSegments() {
		m.offloadedSize = 0 // a repaired segment is local again
		if len(m.SourceURLs) == 0 || ctx.Err() != nil {
			break
		}
		firstErr = cmp.Or(firstErr, m.trySources(fmt.Sprintf("repair segment %d", number), func(source tilehttp.Client) error {
			return m.Store.RepairSegment(number, func(tileIndex uint64) ([]byte, error) { return source.FetchBundle(ctx, tileIndex) })
		}))
	}
	return firstErr
}

// joinLog skips to JoinIndex, rounded down to a segment (tlog-mirror, "Pruning and Retention Policies").
func (m *logMaintainer) joinLog(ctx context.Context) error {
	segmentSize := m.Store.SegmentSize()
	segmentCount := m.JoinIndex / segmentSize
	if m.Store.Size() >= segmentCount*segmentSize {
		return nil
	}
	return m.trySources(fmt.Sprintf("join the log at index %d", segmentCount*segmentSize), func(source tilehttp.Client) error {
		checkpoint, err := source.FetchCheckpoint(ctx)
		if err != nil {
			return err
		}
		if _, err := m.Verifier.VerifyCheckpoint(checkpoint); err != nil {
			return fmt.Errorf("checkpoint of %s: %w", source.URL, err)
		}
		if checkpoint.Origin != m.Origin || checkpoint.Size < m.JoinIndex {
			return fmt.Errorf("%s has a checkpoint of %q with size %d", source.URL, checkpoint.Origin, checkpoint.Size)
		}
		roots, err := source.FetchSegmentRoots(ctx, checkpoint.Checkpoint, bits.TrailingZeros64(segmentSize))
		if err != nil {
			return err
		}
		return m.Store.SkipTo(roots[:segmentCount])
	})
}
