package writebuffer

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	fileBufferBytes = 256 << 10
	// A flush lets other goroutines run after this many keys, which is about half a millisecond.
	keysPerYield = 512
	// A table with less than this fraction of a full buffer is small. Pebble merges only files that overlap, so
	// appending each flush of a small table would leave more files than can stay open.
	smallTableFraction = 64
	// Large records compress badly in small blocks, so theirs grow beyond the database's size to contain minBlockRecords.
	minBlockRecords, maxBlockBytes = 32, 4 << 10
)

// Flush makes all completed updates durable, atomically: a crash leaves the database as the previous
// flush or this one did. After an error the buffer can still be read, but not flushed.
func (b *Buffer) Flush() error {
	b.flushMutex.Lock()
	defer b.flushMutex.Unlock()
	if b.layers.Load().frozen.layer != nil {
		return errors.New("an earlier flush of the write buffer failed")
	}
	if b.Size() == 0 {
		return nil
	}
	active := newLayer(int(b.options.MemTableSize))
	b.updateMutex.Lock()
	frozen := layerView{layer: b.layers.Load().active}
	frozen.limit = frozen.getPublished()
	bounds, files := b.layers.Load().bounds, b.layers.Load().files
	b.layers.Store(&layers{active, frozen, bounds, files})
	b.updateMutex.Unlock()
	writer := &tableWriter{Buffer: b, output: bufio.NewWriterSize(nil, fileBufferBytes)}
	if err := writer.ingestLayer(frozen); err != nil {
		return fmt.Errorf("flushing the write buffer: %w", err)
	}
	if bounds != nil {
		bounds, files = new(*bounds), b.catalog.listFiles(b.db)
		for firstByte, key := range &writer.lastKeys {
			if bytes.Compare(key, bounds[firstByte]) > 0 {
				bounds[firstByte] = bytes.Clone(key)
			}
		}
	}
	b.layers.Store(&layers{active: active, bounds: bounds, files: files})
	return nil
}

func (w *tableWriter) ingestLayer(frozen layerView) error {
	// A crash may have left files, some of which are links to those of the database.
	if err := errors.Join(w.options.FS.RemoveAll(w.directory), w.options.FS.MkdirAll(w.directory, 0o700)); err != nil {
		return err
	}
	for firstByte := range byte(0xff) {
		if err := w.writeTable(frozen, firstByte); err != nil {
			return errors.Join(err, w.finishFile())
		}
	}
	if len(w.paths) == 0 {
		return nil
	}
	// Pebble installs the files before it publishes their sequence numbers. A compaction that starts in between
	// must keep the keys that they overwrite, or a snapshot taken next would mix two flushes.
	previous := w.db.NewSnapshot()
	return errors.Join(w.db.Ingest(context.Background(), w.paths), previous.Close())
}

// tableWriter writes the files of one flush.
type tableWriter struct {
	*Buffer
	paths  []string
	output *bufio.Writer
	file   *sstable.Writer // nil between files
	// isAppending means that the current keys are above those of their table in the database.
	isAppending bool
	blockBytes  int
	lastKeys    keyBounds // of the files
}

// writeTable gives separate files to the keys below and above the highest flushed key of the table. Pebble puts
// the latter into its lowest level. Deletions have their own files too, because their ranges overlap much.
func (w *tableWriter) writeTable(frozen layerView, firstByte byte) error {
	tableStart, tableEnd := []byte{firstByte}, []byte{firstByte + 1}
	records := frozen.seekRange(tableStart, tableEnd)
	deletions, err := w.dropEmptyDeletions(mergeDeletions(records.deletions))
	if err != nil || len(records.addresses) == 0 && len(deletions) == 0 {
		return err
	}
	w.isAppending = false
	if table := &frozen.tables[firstByte]; len(table.addresses) > 0 {
		w.blockBytes = min(minBlockRecords*table.byteCount/len(table.addresses), maxBlockBytes)
	}
	for _, deleted := range deletions {
		if err := w.writeRecords(&records, deleted.lower); err != nil {
			return err
		}
		if err := w.startFile(); err != nil {
			return err
		}
		// It does not hide the keys of its own file, which have the same sequence number.
		if err := w.file.DeleteRange(deleted.lower, deleted.upper); err != nil {
			return err
		}
		if err := w.writeRecords(&records, deleted.upper); err != nil {
			return err
		}
	}
	highest, highestValue, err := findLastRecord(w.db, firstByte)
	if err != nil {
		return err
	}
	if frozen.tables[firstByte].byteCount < int(w.options.MemTableSize)/smallTableFraction {
		if highest != nil && len(deletions) == 0 && bytes.Compare(records.peek().key, highest) > 0 {
			if err := w.writeRecord(record{key: highest, value: highestValue}); err != nil { // The file then overlaps its predecessor.
				return err
			}
		}
		return w.writeRecords(&records, tableEnd)
	}
	if err := w.writeRecords(&records, append(highest, 0)); err != nil {
		return err
	}
	w.isAppending = true
	return w.writeRecords(&records, tableEnd)
}

// dropEmptyDeletions returns those of deletions whose range has a key in the database.
func (w *tableWriter) dropEmptyDeletions(deletions []deletion) (needed []deletion, err error) {
	for _, candidate := range deletions {
		err = errors.Join(err, View{Flushed: w.db}.Scan(candidate.lower, candidate.upper, func(_, _ []byte) (bool, error) {
			needed = append(needed, candidate)
			return false, nil
		}))
	}
	return needed, err
}

// mergeDeletions returns the union of the deletions in one table, as ascending disjoint ranges.
func mergeDeletions(deletions []deletion) (merged []deletion) {
	deletions = slices.Clone(deletions)
	slices.SortFunc(deletions, func(x, y deletion) int { return bytes.Compare(x.lower, y.lower) })
	for _, next := range deletions {
		switch last := len(merged) - 1; {
		case last < 0 || bytes.Compare(merged[last].upper, next.lower) < 0:
			merged = append(merged, next)
		case bytes.Compare(merged[last].upper, next.upper) < 0:
			merged[last].upper = next.upper
		}
	}
	return merged
}

// writeRecords writes the records below end, and finishes their file.
func (w *tableWriter) writeRecords(records *cursor, end []byte) error {
	for next := records.peek(); next.key != nil && bytes.Compare(next.key, end) < 0; next = records.peek() {
		if err := w.writeRecord(next); err != nil {
			return err
		}
		records.advance()
		if len(records.addresses)%keysPerYield == 0 {
			yieldThread()
		}
	}
	return w.finishFile()
}

func (w *tableWriter) writeRecord(written record) error {
	if written.kind == kindRevert {
		return nil
	}
	if w.file == nil {
		if err := w.startFile(); err != nil {
			return err
		}
	}
	if written.kind == kindDelete {
		return w.file.Delete(written.key)
	}
	w.lastKeys[written.key[0]] = written.key
	return w.file.Set(written.key, written.value)
}

// yieldThread lets other goroutines run. The scheduler polls the network only when none is runnable, so the only thread sleeps.
func yieldThread() {
	if runtime.GOMAXPROCS(0) == 1 {
		time.Sleep(100 * time.Microsecond)
	} else {
		runtime.Gosched()
	}
}

func (w *tableWriter) startFile() error {
	path := w.options.FS.PathJoin(w.directory, fmt.Sprint(len(w.paths)))
	file, err := w.options.FS.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	options := w.options.MakeWriterOptions(0, w.db.TableFormat())
	options.BlockSize = max(options.BlockSize, w.blockBytes)
	if w.isAppending {
		options.FilterPolicy = nil // Pebble reads no filter in its lowest level.
	}
	w.output.Reset(file)
	w.paths, w.file = append(w.paths, path), sstable.NewWriter(bufferedFile{file, w.output}, options)
	return nil
}

func (w *tableWriter) finishFile() (err error) {
	if w.file != nil {
		err, w.file = w.file.Close(), nil
	}
	return err
}

// bufferedFile implements objstorage.Writable. Pebble's own makes a system call for each block.
type bufferedFile struct {
	file   vfs.File
	output *bufio.Writer
}

func (f bufferedFile) Write(data []byte) error {
	_, err := f.output.Write(data)
	return err
}

func (f bufferedFile) Finish() error {
	return errors.Join(f.output.Flush(), f.file.SyncData(), f.file.Close())
}

func (f bufferedFile) Abort() { _ = f.file.Close() } // The next flush deletes the file.
