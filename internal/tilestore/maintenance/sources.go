package maintenance

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"heliotrope.example/mtca/internal/tilestore"
	"heliotrope.example/mtca/logclient"
	"heliotrope.example/mtca/mtc"
)

const (
	// lostRetryPassCount separates the attempts to repair a segment that the CA has pruned.
	lostRetryPassCount = 60
	// maxSkippedSegments bounds the memory that a claimed minimum index can take. It allows 137 billion entries.
	maxSkippedSegments = 1 << 21
)

// source is another copy of the log, at its checkpoint. It need not have the partial tiles of any
// other size (tlog-tiles, "Partial Tiles").
type source struct {
	*logclient.Tree
	checkpoint *mtc.SignedCheckpoint // with the log's signature only; may be nil in a repair
	isPeer     bool
	// hasOwnCosignature means that the source served checkpoint with a cosignature of the store's mirror.
	hasOwnCosignature bool
}

// errSourceBehind means that a source's checkpoint does not cover the requested entries.
var errSourceBehind = errors.New("the checkpoint is too small")

// trySources calls attempt with each source that has at least minimumSize entries, until it succeeds.
func (m *logMaintainer) trySources(ctx context.Context, task string, minimumSize uint64, attempt func(source) error) error {
	return m.tryOpenedSources(task, func(url string) (source, error) { return m.openSource(ctx, url, minimumSize) }, attempt)
}

// tryRepairSources is trySources for entries below end that the store has had. Its own root authenticates
// the tiles of a source that serves no checkpoint yet.
func (m *logMaintainer) tryRepairSources(ctx context.Context, task string, end uint64, attempt func(source) error) error {
	return m.tryOpenedSources(task, func(url string) (source, error) {
		if opened, err := m.openSource(ctx, url, end); !errors.Is(err, logclient.ErrUnavailable) {
			return opened, err
		}
		client, err := logclient.New(url, m.httpClient)
		if err != nil {
			return source{}, err
		}
		root, err := m.Store.Root(end)
		return source{Tree: client.NewTree(mtc.Checkpoint{Origin: m.Origin, Size: end, Root: root})}, err
	}, attempt)
}

// tryOpenedSources starts with the source that last succeeded, so that an unresponsive one delays only one attempt.
func (m *logMaintainer) tryOpenedSources(task string, open func(url string) (source, error), attempt func(source) error) error {
	urls := slices.Concat(m.SourceURLs, m.PeerURLs)
	errs := []error{fmt.Errorf("%s: failed with all %d sources", task, len(urls))}
	first := m.lastSourceIndex
	for offset := range urls {
		index := (first + offset) % len(urls)
		url := urls[index]
		opened, err := open(url)
		if err == nil {
			opened.isPeer = index >= len(m.SourceURLs)
			err = attempt(opened)
		}
		if err == nil {
			m.logger.Warn("fetched from another copy of the log", "task", task, "source", url)
			m.lastSourceIndex = index
			return nil
		}
		errs = append(errs, err)
	}
	return errors.Join(errs...)
}

func (m *logMaintainer) openSource(ctx context.Context, url string, minimumSize uint64) (source, error) {
	client, err := logclient.New(url, m.httpClient)
	if err != nil {
		return source{}, err
	}
	checkpoint, err := client.FetchCheckpoint(ctx)
	if err != nil {
		return source{}, err
	}
	signature, err := m.Verifier.VerifyCheckpoint(checkpoint)
	switch {
	case err != nil:
		return source{}, fmt.Errorf("checkpoint of %s: %w", url, err)
	case checkpoint.Origin != m.Origin:
		return source{}, fmt.Errorf("%s has a checkpoint of %q", url, checkpoint.Origin)
	case checkpoint.Size < minimumSize:
		return source{}, fmt.Errorf("%w: %s has size %d", errSourceBehind, url, checkpoint.Size)
	}
	hasOwnCosignature := m.Mirror != nil && m.Mirror.HasCosigned(checkpoint)
	checkpoint.Signatures = []mtc.NoteSignature{signature}
	return source{Tree: client.NewTree(checkpoint.Checkpoint), checkpoint: checkpoint, hasOwnCosignature: hasOwnCosignature}, nil
}

// hashPrefix returns the root of the first size entries of s.
func (s source) hashPrefix(ctx context.Context, size uint64) (mtc.Hash, error) {
	if treeSize := s.Checkpoint().Size; size > treeSize {
		return mtc.Hash{}, fmt.Errorf("%w: it has size %d, expected at least %d", errSourceBehind, treeSize, size)
	}
	hashes, err := s.HashSubtrees(ctx, mtc.Subtree{End: size})
	if err != nil {
		return mtc.Hash{}, err
	}
	return hashes[0], nil
}

// verifyPrefix returns tilestore.ErrConflict unless the first size entries of s have root.
func (s source) verifyPrefix(ctx context.Context, size uint64, root mtc.Hash) error {
	hash, err := s.hashPrefix(ctx, size)
	if err == nil && hash != root {
		return fmt.Errorf("%w: the root of size %d is %v at the source, expected %v", tilestore.ErrConflict, size, hash, root)
	}
	return err
}

// fetchSegmentRoots returns the roots of the segments below end.
func (s source) fetchSegmentRoots(ctx context.Context, end, segmentSize uint64) ([]mtc.Hash, error) {
	if end/segmentSize > maxSkippedSegments {
		return nil, fmt.Errorf("cannot skip to index %d, the limit is %d", end, maxSkippedSegments*segmentSize)
	}
	var segments []mtc.Subtree
	for start := uint64(0); start < end; start += segmentSize {
		segments = append(segments, mtc.Subtree{Start: start, End: start + segmentSize})
	}
	return s.HashSubtrees(ctx, segments...)
}

// repairSegments starts with the newest segment, which is the likeliest to contain unexpired entries.
func (m *logMaintainer) repairSegments(ctx context.Context) (firstErr error) {
	m.lostPassCount++
	skippedCount := m.lostCount
	if m.lostPassCount >= lostRetryPassCount {
		m.lostPassCount, skippedCount, m.recheckedSegments = 0, 0, nil
	}
	for _, number := range slices.Backward(m.Store.Repairer.CorruptSegments()) {
		if len(m.SourceURLs)+len(m.PeerURLs) == 0 || number < skippedCount || ctx.Err() != nil {
			break
		}
		isPrunedByCA := false
		err := m.tryRepairSources(ctx, fmt.Sprintf("repair segment %d", number), (number+1)*m.Store.SegmentSize(), func(from source) error {
			err := m.repairSegment(ctx, number, from)
			isPrunedByCA = isPrunedByCA || !from.isPeer && errors.Is(err, logclient.ErrPruned)
			return err
		})
		// Readers publish a segment only after its round, which may need this mirror. One failure ends such attempts for the pass.
		isUnpublished := errors.Is(err, errSourceBehind) && !isPrunedByCA && number >= m.lostCount && !m.Store.Repairer.IsSuspected(number)
		if isUnpublished && firstErr == nil && m.repairFromUpload(ctx, number, m.Store.SegmentSize(), func(from tilestore.BundleSource) error {
			return m.Store.Repairer.RepairSegment(number, from)
		}) {
			continue
		}
		if err != nil && !slices.Contains(m.recheckedSegments, number) {
			if m.Store.Repairer.RecheckArchivedSegment(ctx, number) {
				continue
			}
			m.recheckedSegments = append(m.recheckedSegments, number)
		}
		if err != nil && isPrunedByCA {
			m.lostCount = max(m.lostCount, number+1)
		}
		firstErr = cmp.Or(firstErr, err)
	}
	if m.Mirror != nil {
		m.Mirror.TolerateCorruption(m.lostCount)
	}
	return firstErr
}

// repairFromUpload reports whether the CA's uploads have repaired the segment or tile with number, which has entryCount entries.
func (m *logMaintainer) repairFromUpload(ctx context.Context, number, entryCount uint64, repair func(tilestore.BundleSource) error) bool {
	start, end := number*entryCount, (number+1)*entryCount
	if m.Mirror == nil || m.Mirror.RepairFromUpload(ctx, start, end, repair) != nil {
		return false
	}
	m.logger.Warn("repaired entries from the CA's upload", "start", start, "end", end)
	return true
}

// repairSegment authenticates each bundle as it arrives, so a source cannot fill memory with wrong
// ones. RepairSegment then compares them with the store's own root.
func (m *logMaintainer) repairSegment(ctx context.Context, number uint64, from source) error {
	buffer := new([]byte)
	return m.Store.Repairer.RepairSegment(number, func(tileIndex uint64) ([]byte, error) { return from.fetchBundle(ctx, tileIndex, buffer) })
}

// fetchBundle returns an authenticated bundle in its stored form.
func (s source) fetchBundle(ctx context.Context, tileIndex uint64, buffer *[]byte) ([]byte, error) {
	entries, err := s.ReadBundle(ctx, tileIndex, buffer)
	return tilestore.AppendGzipMember(nil, tilestore.EncodeBundle(nil, entries)), err
}

// repairBundles replaces the bundles that the tail file has lost.
func (m *logMaintainer) repairBundles(ctx context.Context) (firstErr error) {
	for _, tileIndex := range m.Store.Repairer.CorruptBundles() {
		if len(m.SourceURLs)+len(m.PeerURLs) == 0 || ctx.Err() != nil {
			break
		}
		repair := func(from tilestore.BundleSource) error {
			compressed, err := from(tileIndex)
			if err != nil {
				return err
			}
			return m.Store.Repairer.RepairBundle(tileIndex, compressed)
		}
		err := m.tryRepairSources(ctx, fmt.Sprintf("repair bundle %d", tileIndex), (tileIndex+1)*tilestore.TileWidth, func(from source) error {
			return repair(func(uint64) ([]byte, error) { return from.fetchBundle(ctx, tileIndex, new([]byte)) })
		})
		if !errors.Is(err, errSourceBehind) || firstErr != nil || !m.repairFromUpload(ctx, tileIndex, tilestore.TileWidth, repair) {
			firstErr = cmp.Or(firstErr, err)
		}
	}
	return firstErr
}

// joinLog skips to JoinIndex, rounded down to a segment (tlog-mirror, "Pruning and Retention Policies").
func (m *logMaintainer) joinLog(ctx context.Context) error {
	segmentSize := m.Store.SegmentSize()
	end := m.JoinIndex - m.JoinIndex%segmentSize
	if m.Store.Size() >= end || m.Mirror != nil && end > m.Mirror.GetCopyLimit() {
		return nil
	}
	return m.trySources(ctx, fmt.Sprintf("join the log at index %d", end), end, func(from source) error { return m.skipTo(ctx, from, end) })
}
