package tilestore

import (
	"errors"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"

	"heliotrope.example/mtca/internal/durablefile"
	"heliotrope.example/mtca/mtc"
)

const (
	rootsName      = "roots"
	rootRecordSize = hashSize + checksumSize
)

// rootsFile is an array of checksummed segment roots. It spares Open a read of every segment.
// The records of pruned segments are unused: the manifest contains those roots.
type rootsFile struct {
	directory   directory
	file        vfs.File // nil until the first write
	validCount  int      // leading records that need no write
	syncedCount int      // leading records that this process has written and synchronized
}

// write stores the roots from validCount on, without synchronizing them.
func (r *rootsFile) write(roots []mtc.Hash) (err error) {
	if r.file == nil {
		if err := durablefile.ReplaceUnreadable(r.directory.fs, r.directory.join(rootsName)); err != nil {
			return err
		}
		if r.file, err = r.directory.fs.OpenReadWrite(r.directory.join(rootsName), writeCategory); err != nil {
			r.file = nil
			return err
		}
	}
	var records []byte
	for number := r.validCount; number < len(roots); number++ {
		records = appendChecksum(append(records, roots[number][:]...), len(records), seedRootChecksum(number))
	}
	if _, err := r.file.WriteAt(records, int64(r.validCount*rootRecordSize)); err != nil {
		return err
	}
	r.validCount = len(roots)
	return nil
}

// syncRoots makes the first count records durable. It overwrites them in place, which needs no free
// space. The caller holds syncMutex.
func (w *logWriter) syncRoots(count uint64) error {
	r := w.roots
	if r.isDeleted() {
		_ = r.close() // its contents no longer matter
		r.syncedCount, count = 0, uint64(len(w.segments.getRoots()))
	}
	if int(count) <= r.syncedCount {
		return nil
	}
	// A failed fsync may have left the others only in the page cache.
	r.validCount = min(int(count), max(r.syncedCount, int(w.segments.getMinimumIndex()>>w.segments.height)))
	if err := r.write(w.segments.getRoots()[:count]); err != nil {
		return err
	}
	if err := errors.Join(r.file.SyncData(), r.directory.sync()); err != nil {
		return err
	}
	r.syncedCount = int(count)
	return nil
}

// isDeleted reports whether writes to the open file would succeed without being stored.
func (r *rootsFile) isDeleted() bool {
	return r.file != nil && durablefile.IsMissing(r.directory.fs, r.directory.join(rootsName))
}

func (r *rootsFile) close() error {
	if r.file == nil {
		return nil
	}
	file := r.file
	r.file = nil
	return file.Close()
}

func seedRootChecksum(number int) uint32 { return uint32(number) }

// parseRootRecord returns the root of a segment if data contains an intact record of it.
func parseRootRecord(data []byte, number int) (mtc.Hash, bool) {
	if len(data) < (number+1)*rootRecordSize {
		return mtc.Hash{}, false
	}
	root, ok := verifyChecksum(data[number*rootRecordSize:][:rootRecordSize], seedRootChecksum(number))
	return mtc.Hash(root), ok
}

// recoverRoots loads the roots of the sealed segments. A root whose record is missing or corrupt
// comes from the segment's header. The first segment with neither ends the sealed part of the log.
func (w *logWriter) recoverRoots(prunedRoots []mtc.Hash) error {
	data, err := w.directory.readFile(rootsName)
	if err != nil {
		return err
	}
	w.roots = &rootsFile{directory: w.directory, validCount: len(prunedRoots)}
	roots := prunedRoots
	for {
		root, ok := parseRootRecord(data, len(roots))
		if ok && w.roots.validCount == len(roots) {
			w.roots.validCount++
		}
		if !ok {
			read := w.segments.files.readLocal
			if len(roots) < len(data)/rootRecordSize { // a segment without a record was never archived
				read = w.segments.files.readAt
			}
			root, err = readSegmentRoot(read, segmentLayout{w.segments.height}, uint64(len(roots)))
			if errors.Is(err, fs.ErrNotExist) || errors.Is(err, ErrCorrupt) {
				break
			} else if err != nil {
				return err
			}
		}
		roots = append(roots, root)
	}
	w.segments.resetToRoots(roots, uint64(len(prunedRoots)))
	return nil
}
