package tilestore

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"heliotrope.example/mtca/internal/durablefile"
	"heliotrope.example/mtca/mtc"
)

// Prune raises the minimum index (tlog-tiles, "Pruning") to index, rounded down to the end of a
// sealed segment, and deletes the segments below the minimum index, archived ones included. Their
// roots remain, and so does every tile of the levels above them. The objects below a skip stay until a later segment is pruned.
func (s *Store) Prune(ctx context.Context, index uint64) error {
	if err := s.writer.runReclaim(func() error { return s.writer.raiseMinimumIndex(index) }); err != nil {
		return err
	}
	if err := s.segments.files.removeLocalBefore(s.segments.files.prunedCount.Load()); err != nil {
		return err
	}
	return s.archiver.prune(ctx)
}

func (w *logWriter) raiseMinimumIndex(index uint64) error {
	roots := w.segments.getRoots()
	prunedCount := min(index>>w.segments.height, uint64(len(roots)))
	if prunedCount<<w.segments.height <= w.segments.getMinimumIndex() {
		return nil
	}
	// Recovery: the manifest is durable before a file is removed. The next Prune removes the
	// files that a crash leaves behind.
	pruned := manifest{w.segments.height, roots[:prunedCount]}
	err := pruned.write(w.directory)
	if durablefile.IsDiskFull(err) {
		// Only the removal makes room. Recovery: a crash leaves missing segments with known roots,
		// which are repaired or pruned like any corrupt ones.
		if err = w.syncRoots(prunedCount); err == nil {
			err = w.segments.files.removeLocalBefore(prunedCount)
		}
		if err == nil {
			err = errors.Join(w.segments.files.syncDirectory(), pruned.write(w.directory))
		}
	}
	if err != nil {
		return err
	}
	w.segments.markPruned(prunedCount)
	return nil
}

// SkipTo lets a store join a pruned log. segmentRoots are the roots of the log's first segments,
// which the caller trusts. The store's size and minimum index durably become their end, which must
// exceed Size. It returns ErrConflict if a complete segment of the store has another root.
func (s *Store) SkipTo(segmentRoots []mtc.Hash) error {
	s.appendMutex.Lock()
	defer s.appendMutex.Unlock()
	s.writer.syncMutex.Lock()
	defer s.writer.syncMutex.Unlock()
	count := uint64(len(segmentRoots))
	if size := s.Size(); count<<s.segments.height <= size {
		return fmt.Errorf("cannot skip to index %d, the size is %d", count<<s.segments.height, size)
	}
	known := s.segments.upper.levels[0] // changes only under appendMutex
	if !slices.Equal(known, segmentRoots[:len(known)]) {
		return fmt.Errorf("%w: the first %d segment roots differ", ErrConflict, len(known))
	}
	return s.writer.runWrite(func() error {
		if err := s.preserveEntries(); err != nil {
			return err
		}
		// Recovery: the record comes first, so that a skip never passes for pruning. Open limits it to the minimum index.
		record := s.segments.retention.get()
		record.firstStoredSegment = count
		if err := s.segments.retention.write(record); err != nil {
			return err
		}
		// Recovery: the manifest alone defines the new state. replayTail ignores the old tail file.
		if err := (manifest{s.segments.height, segmentRoots}).write(s.writer.directory); err != nil {
			return err
		}
		s.segments.resetToRoots(segmentRoots[len(known):], count)
		s.writer.roots.validCount = len(segmentRoots)
		if err := s.writer.closeTail(); err != nil {
			return err
		}
		return s.segments.files.removeLocalBefore(count)
	})
}

// SkippedIndex returns the index below which the store may never have had the entries, because of SkipTo.
func (s *Store) SkippedIndex() uint64 {
	return s.segments.retention.get().firstStoredSegment << s.segments.height
}

// preserveEntries clones the store before a skip, because it may be the last copy of its entries. The
// caller holds appendMutex and syncMutex.
func (s *Store) preserveEntries() error {
	if s.preservesSkipped == nil || !s.preservesSkipped() || s.Size() == s.MinimumIndex() {
		return nil
	}
	path := fmt.Sprintf("%s%s%d", s.writer.directory.path, durablefile.SupersededInfix, s.Size())
	if exists, err := Exists(s.writer.directory.fs, path); exists || err != nil {
		return err
	}
	s.writer.logger.Warn("keeping a clone of the tile store, which skips to the minimum index of its source", "directory", path)
	return Clone(s.writer.directory.fs, s.writer.directory.path, path)
}

// checkNoClone returns an error while a clone of preserveEntries exists, whose segments may be in the archive.
func (a *archiver) checkNoClone() error {
	fs, path := a.writer.directory.fs, a.writer.directory.path
	names, err := fs.List(fs.PathDir(path))
	for _, name := range names {
		if strings.HasPrefix(name, fs.PathBase(path)+durablefile.SupersededInfix) {
			return fmt.Errorf("no object is deleted from the archive while %s exists", fs.PathJoin(fs.PathDir(path), name))
		}
	}
	return err
}

func (f *segmentFiles) removeLocalBefore(end uint64) error {
	numbers, err := f.list()
	for _, number := range numbers {
		if err == nil && number < end {
			err = f.remove(number)
		}
	}
	return err
}
