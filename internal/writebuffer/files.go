package writebuffer

import (
	"bytes"
	"errors"
	"io/fs"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// A lookup of a random key through Pebble builds several iterators, and allocates and caches a block that is never read again. So
// lookups read Pebble's files directly, at under half of the cost (journal/shard-point-reads.md).
//
// Only a flush changes the contents of the database. The files that it had at any instant since the last flush therefore contain
// exactly its present keys, whatever compactions have done since. Pebble serves every lookup that those files cannot: one that meets
// a deleted range, a replaced file, a limit below, or any error, which Pebble then reports.

// maxIndexBytes bounds the loaded indexes, as does half of Pebble's limit of open files. Renewing 20 million certificates needs about 100 MiB.
const maxIndexBytes = 192 << 20

// storedFile is one file of the database.
type storedFile struct {
	path              string
	smallest, largest []byte
	isLowest          bool
	// isUsed means that a lookup has needed the file since the last listing.
	isUsed atomic.Bool

	// mutex is held shared during a lookup, and exclusively to change the fields below.
	mutex sync.RWMutex
	index *fileIndex // nil unless it is loaded
	// failure, unless it is nil, says why index stays nil.
	failure error
}

// fileSet is the files of the database at one instant. For each table it has sorted runs of disjoint files, the newest run first.
type fileSet struct {
	catalog *fileCatalog
	runs    [256][][]*storedFile
}

// fileCatalog owns the open files of all fileSets of a database.
type fileCatalog struct {
	options   *pebble.Options
	directory string
	// refresh is called after a lookup has met a file that a compaction has deleted.
	refresh                 func()
	loadedCount, indexBytes atomic.Int64

	mutex sync.Mutex
	files map[string]*storedFile // of the latest fileSet, by path
}

// listFiles returns the present files of db, and closes those of earlier sets that it no longer has. The result is nil, so that
// Pebble serves all lookups, if a compaction has deleted a file during the listing.
func (c *fileCatalog) listFiles(db *pebble.DB) *fileSet {
	levels, err := db.SSTables()
	if err != nil {
		return nil
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	set, previous, isFull := &fileSet{catalog: c}, c.files, c.isFull()
	c.files = make(map[string]*storedFile, len(previous))
	for level, tables := range levels {
		if level == 0 { // Its files overlap, and are listed from the oldest.
			for i := range slices.Backward(tables) {
				set.addRun(c.adoptFiles(tables[i:i+1], false, previous))
			}
		} else {
			set.addRun(c.adoptFiles(tables, level == len(levels)-1, previous))
		}
	}
	for path, file := range previous {
		if c.files[path] == nil {
			c.unloadIndex(file, fs.ErrNotExist)
		} else if !file.isUsed.Swap(false) && isFull {
			c.unloadIndex(file, nil)
		}
	}
	return set
}

// adoptFiles adds tables to c.files. It requires the mutex.
func (c *fileCatalog) adoptFiles(tables []pebble.SSTableInfo, isLowest bool, previous map[string]*storedFile) []*storedFile {
	run := make([]*storedFile, len(tables))
	for i := range tables {
		table := &tables[i]
		path := c.options.FS.PathJoin(c.directory, table.BackingSSTNum.String()+".sst")
		if table.Virtual { // Several tables share its file.
			run[i] = &storedFile{smallest: table.Smallest.UserKey, largest: table.Largest.UserKey, failure: errUseDatabase}
			continue
		}
		run[i] = previous[path]
		if run[i] == nil {
			run[i] = &storedFile{path: path, smallest: table.Smallest.UserKey, largest: table.Largest.UserKey, isLowest: isLowest}
		}
		c.files[path] = run[i]
	}
	return run
}

func (s *fileSet) addRun(run []*storedFile) {
	var byTable [256][]*storedFile
	for _, file := range run {
		for firstByte := int(file.smallest[0]); firstByte <= int(file.largest[0]); firstByte++ {
			byTable[firstByte] = append(byTable[firstByte], file)
		}
	}
	for firstByte, files := range &byTable {
		if len(files) > 0 {
			s.runs[firstByte] = append(s.runs[firstByte], files)
		}
	}
}

// findValue returns the value of key, or nil. Any error means that Pebble must serve the lookup.
func (s *fileSet) findValue(key []byte) ([]byte, error) {
	for _, run := range s.runs[key[0]] {
		i, _ := slices.BinarySearchFunc(run, key, func(file *storedFile, key []byte) int { return bytes.Compare(file.largest, key) })
		if i == len(run) || bytes.Compare(key, run[i].smallest) < 0 {
			continue
		}
		value, isDecided, err := s.catalog.searchFile(run[i], key)
		if errors.Is(err, fs.ErrNotExist) {
			s.catalog.refresh()
		}
		if isDecided || err != nil {
			return value, err
		}
	}
	return nil, nil
}

func (c *fileCatalog) searchFile(file *storedFile, key []byte) (value []byte, isDecided bool, err error) {
	if !file.isUsed.Load() {
		file.isUsed.Store(true)
	}
	file.mutex.RLock()
	if file.index == nil && file.failure == nil && !c.isFull() {
		file.mutex.RUnlock()
		c.loadIndex(file)
		file.mutex.RLock()
	}
	defer file.mutex.RUnlock()
	if file.index == nil {
		return nil, false, errors.Join(errUseDatabase, file.failure)
	}
	return file.index.findValue(c.options, key)
}

func (c *fileCatalog) isFull() bool {
	return c.loadedCount.Load() >= int64(c.options.MaxOpenFiles/2) || c.indexBytes.Load() >= maxIndexBytes
}

func (c *fileCatalog) loadIndex(file *storedFile) {
	file.mutex.Lock()
	defer file.mutex.Unlock()
	if file.index != nil || file.failure != nil {
		return
	}
	opened, err := c.options.FS.Open(file.path, vfs.RandomReadsOption)
	file.failure = err
	if err != nil {
		return
	}
	index, err := loadFileIndex(c.options, opened, file)
	if err != nil {
		file.failure = errors.Join(err, opened.Close())
		return
	}
	file.index = index
	c.loadedCount.Add(1)
	c.indexBytes.Add(index.countBytes())
}

// unloadIndex closes file. A later lookup loads it again if failure is nil.
func (c *fileCatalog) unloadIndex(file *storedFile, failure error) {
	file.mutex.Lock()
	defer file.mutex.Unlock()
	file.failure = failure
	if file.index != nil {
		_ = file.index.file.Close() // It was only read.
		c.loadedCount.Add(-1)
		c.indexBytes.Add(-file.index.countBytes())
		file.index = nil
	}
}

// CloseFile must follow Pebble's deletion of the file at path, which otherwise occupies the disk until the next flush.
func (b *Buffer) CloseFile(path string) {
	b.catalog.mutex.Lock()
	defer b.catalog.mutex.Unlock()
	if file := b.catalog.files[path]; file != nil {
		b.catalog.unloadIndex(file, fs.ErrNotExist)
	}
}

// Close closes the files that lookups have opened. It does not close the database.
func (b *Buffer) Close() {
	b.catalog.mutex.Lock()
	defer b.catalog.mutex.Unlock()
	for _, file := range b.catalog.files {
		b.catalog.unloadIndex(file, fs.ErrClosed)
	}
}

// refreshFiles replaces the fileSet, unless a flush is about to.
func (b *Buffer) refreshFiles() {
	if !b.flushMutex.TryLock() {
		return
	}
	defer b.flushMutex.Unlock()
	if next := *b.layers.Load(); next.frozen.layer == nil {
		next.files = b.catalog.listFiles(b.db)
		b.layers.Store(&next)
	}
}
