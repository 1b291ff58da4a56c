package maintenance

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"heliotrope.example/mtca/internal/tilestore"
	"heliotrope.example/mtca/logclient"
	"heliotrope.example/mtca/mtc"
)

// trySources calls attempt with each source until it succeeds.
func (m *logMaintainer) trySources(task string, attempt func(*logclient.Client) error) error {
	errs := []error{fmt.Errorf("%s: failed with all %d sources", task, len(m.SourceURLs))}
	for _, url := range m.SourceURLs {
		source, err := logclient.New(url, m.httpClient)
		if err == nil {
			err = attempt(source)
		}
		if err == nil {
			m.logger.Warn("fetched from another copy of the log", "task", task, "source", url)
			return nil
		}
		errs = append(errs, err)
	}
	return errors.Join(errs...)
}

// fetchTree returns the tree of the source's checkpoint, which has at least minimumSize entries. A
// source need not have the partial tiles of any other size (tlog-tiles, "Partial Tiles").
func (m *logMaintainer) fetchTree(ctx context.Context, source *logclient.Client, minimumSize uint64) (*logclient.Tree, error) {
	checkpoint, err := source.FetchCheckpoint(ctx)
	if err != nil {
		return nil, err
	}
	if _, err := m.Verifier.VerifyCheckpoint(checkpoint); err != nil {
		return nil, fmt.Errorf("checkpoint of %s: %w", source.URL(), err)
	}
	if checkpoint.Origin != m.Origin || checkpoint.Size < minimumSize {
		return nil, fmt.Errorf("%s has a checkpoint of %q with size %d", source.URL(), checkpoint.Origin, checkpoint.Size)
	}
	return source.NewTree(checkpoint.Checkpoint), nil
}

func (m *logMaintainer) repairSegments(ctx context.Context) (firstErr error) {
	for _, number := range m.Store.CorruptSegments() {
		m.offloadedSize = 0 // a repaired segment is local again
		if len(m.SourceURLs) == 0 || ctx.Err() != nil {
			break
		}
		firstErr = cmp.Or(firstErr, m.trySources(fmt.Sprintf("repair segment %d", number), func(source *logclient.Client) error {
			return m.repairSegment(ctx, number, source)
		}))
	}
	return firstErr
}

// repairSegment authenticates each bundle as it arrives, so a source cannot fill memory with wrong
// ones. RepairSegment then compares them with the store's own root.
func (m *logMaintainer) repairSegment(ctx context.Context, number uint64, source *logclient.Client) error {
	tree, err := m.fetchTree(ctx, source, (number+1)*m.Store.SegmentSize())
	if err != nil {
		return err
	}
	buffer := new([]byte)
	return m.Store.RepairSegment(number, func(tileIndex uint64) ([]byte, error) {
		entries, err := tree.ReadBundle(ctx, tileIndex, buffer)
		return tilestore.AppendGzipMember(nil, tilestore.EncodeBundle(nil, entries)), err
	})
}

// joinLog skips to JoinIndex, rounded down to a segment (tlog-mirror, "Pruning and Retention Policies").
func (m *logMaintainer) joinLog(ctx context.Context) error {
	segmentSize := m.Store.SegmentSize()
	end := m.JoinIndex - m.JoinIndex%segmentSize
	if m.Store.Size() >= end {
		return nil
	}
	return m.trySources(fmt.Sprintf("join the log at index %d", end), func(source *logclient.Client) error {
		tree, err := m.fetchTree(ctx, source, end)
		if err != nil {
			return err
		}
		var segments []mtc.Subtree
		for start := uint64(0); start < end; start += segmentSize {
			segments = append(segments, mtc.Subtree{Start: start, End: start + segmentSize})
		}
		roots, err := tree.HashSubtrees(ctx, segments...)
		if err != nil {
			return err
		}
		return m.Store.SkipTo(roots)
	})
}
