package writebuffer

import (
	"bytes"
	"slices"

	"github.com/cockroachdb/pebble/v2"
)

// FileList has the key range of each file of a database at one instant, by the file's number. Files are immutable and numbers are
// not reused, so a key range has the same records in two lists of one open database if the same files overlap it. A nil list is unknown.
type FileList map[uint64]deletion

// TakeFlushedSnapshot returns a snapshot of the database without the buffered writes, and the files that contain it.
func (b *Buffer) TakeFlushedSnapshot() (*pebble.Snapshot, FileList) {
	b.flushMutex.Lock() // Only a flush changes the records.
	defer b.flushMutex.Unlock()
	snapshot := b.db.NewSnapshot()
	levels, err := b.db.SSTables()
	if err != nil { // A compaction has deleted a file during the listing.
		return snapshot, nil
	}
	files := FileList{}
	for _, tables := range levels {
		for i := range tables {
			files[uint64(tables[i].FileNum)] = deletion{lower: tables[i].Smallest.UserKey, upper: tables[i].Largest.UserKey}
		}
	}
	return snapshot, files
}

// CompareFiles returns a function that reports whether the keys in [first, last] are certain to have the same records in both lists.
func CompareFiles(earlier, later FileList) (isUnchanged func(first, last []byte) bool) {
	var changed []deletion
	for _, lists := range [][2]FileList{{earlier, later}, {later, earlier}} {
		for number, keys := range lists[0] {
			if _, isShared := lists[1][number]; !isShared {
				changed = append(changed, keys)
			}
		}
	}
	changed, isKnown := mergeDeletions(changed), earlier != nil && later != nil
	return func(first, last []byte) bool {
		i, _ := slices.BinarySearchFunc(changed, first, func(keys deletion, first []byte) int { return bytes.Compare(keys.upper, first) })
		return isKnown && (i == len(changed) || bytes.Compare(last, changed[i].lower) < 0)
	}
}
