// Package writebuffer takes the role of the memtable of a Pebble database whose keys mostly ascend. A write
// is an append and a hash insertion, and a flush ingests sorted files, most of which overlap no others
// and so are never compacted (journal/shard-store.md).
//
// A key is shorter than 64 KiB. Its first byte, which is below 0xff, selects its table. Nothing is durable before a flush,
// so the caller needs a log.
package writebuffer

import (
	"bytes"
	"errors"
	"math"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
)

// Reader reads a database and the writes that are buffered for it.
type Reader interface {
	// Get returns the value of key, or nil. The caller may keep the value, but must not modify it.
	Get(key []byte) ([]byte, error)
	// Scan calls visit with the keys in [lower, upper) that start with lower[0], in order, until it returns
	// false or an error. key and value are valid only during the call. Unless lower and upper share their
	// first 17 bytes, or the table's keys were written in ascending order, it examines all
	// of the table's buffered writes.
	Scan(lower, upper []byte, visit func(key, value []byte) (bool, error)) error
	// FindKeyBound returns a key that starts with firstByte and is not below any other such key, or nil if there is none.
	// It may be a deleted key, so the result depends on when flushes ran.
	FindKeyBound(firstByte byte) ([]byte, error)
}

// layers are the writes that may not be in the database. frozen is empty except during a flush.
type layers struct {
	active *layer
	frozen layerView
	// bounds and files describe the database without them. They are nil until LoadBounds.
	bounds *keyBounds
	files  *fileSet
}

// keyBounds contains for each table a key that is not below any of its keys, or nil if it has none.
type keyBounds [256][]byte

// excludes reports whether there is no key from lower on in its table. It is false for nil bounds.
func (b *keyBounds) excludes(lower []byte) bool {
	return b != nil && bytes.Compare(lower, b[lower[0]]) > 0
}

// Buffer buffers all writes to one database. Its own Get and Scan include the update in progress, and
// belong to the goroutine that calls Update. The other methods may be called from any goroutine.
type Buffer struct {
	db      *pebble.DB
	options *pebble.Options
	// directory contains the files of a flush until they are ingested.
	directory string
	catalog   fileCatalog
	layers    atomic.Pointer[layers]
	// updateMutex is held during an update, and to freeze the active layer. flushMutex is held during a flush.
	updateMutex, flushMutex sync.Mutex
}

// New returns an empty buffer for db, which was opened at path with options and has an empty memtable whenever the
// buffer is in use. It suits options.MemTableSize bytes between flushes.
func New(db *pebble.DB, options *pebble.Options, path string) *Buffer {
	b := &Buffer{db: db, options: options, directory: options.FS.PathJoin(path, "ingest")}
	b.catalog = fileCatalog{options: options, directory: path, refresh: b.refreshFiles}
	b.layers.Store(&layers{active: newLayer(int(options.MemTableSize))})
	return b
}

// LoadBounds lets reads of new keys skip the database, and lookups read its files directly. Only flushes may change it from then on.
func (b *Buffer) LoadBounds() (err error) {
	b.flushMutex.Lock()
	defer b.flushMutex.Unlock()
	next := *b.layers.Load()
	next.bounds = new(keyBounds)
	for firstByte := range byte(0xff) {
		if next.bounds[firstByte], _, err = findLastRecord(b.db, firstByte); err != nil {
			return err
		}
	}
	next.files = b.catalog.listFiles(b.db)
	b.layers.Store(&next)
	return nil
}

// Update calls write, whose writes are atomic for views and flushes. After an error
// the buffer must not be updated or flushed again.
func (b *Buffer) Update(write func() error) error {
	b.updateMutex.Lock()
	defer b.updateMutex.Unlock()
	if err := write(); err != nil {
		return err
	}
	b.layers.Load().active.publish()
	return nil
}

// Set copies key and value. It must be called during Update.
func (b *Buffer) Set(key, value []byte) { b.layers.Load().active.addRecord(kindSet, key, value) }

// Insert is Set for a key that does not exist. If it is deleted before the next flush, that writes nothing for it.
func (b *Buffer) Insert(key, value []byte) { b.layers.Load().active.addRecord(kindInsert, key, value) }

// Delete must be called during Update.
func (b *Buffer) Delete(key []byte) {
	if active := b.layers.Load().active; active.startsWithInsert(key) {
		active.addRecord(kindRevert, key, nil)
	} else {
		active.addRecord(kindDelete, key, nil)
	}
}

// DeleteRange deletes the keys in [lower, upper), both of which start with the same byte. It must be called during Update.
func (b *Buffer) DeleteRange(lower, upper []byte) {
	if bytes.Compare(lower, upper) < 0 {
		b.layers.Load().active.addDeletion(lower, upper)
	}
}

// Size returns the bytes of memory that the writes since the start of the last flush occupy. A deleted range counts as 64 KiB.
func (b *Buffer) Size() int {
	active := b.layers.Load().active
	active.mutex.Lock()
	defer active.mutex.Unlock()
	return active.byteCount
}

// Get implements Reader.
func (b *Buffer) Get(key []byte) ([]byte, error) { return b.getWriterView().Get(key) }

// Scan implements Reader.
func (b *Buffer) Scan(lower, upper []byte, visit func(key, value []byte) (bool, error)) error {
	return b.getWriterView().Scan(lower, upper, visit)
}

// FindKeyBound implements Reader.
func (b *Buffer) FindKeyBound(firstByte byte) ([]byte, error) {
	return b.getWriterView().FindKeyBound(firstByte)
}

func (b *Buffer) getWriterView() View { return b.layers.Load().makeView(math.MaxUint32, b.db) }

func (l *layers) makeView(limit uint32, database pebble.Reader) View {
	return View{[2]layerView{{l.active, limit}, l.frozen}, l.bounds, l.files, database}
}

// Latest returns a view of at least all completed updates. Some of its keys may follow later updates.
func (b *Buffer) Latest() View {
	current := b.layers.Load()
	return current.makeView(current.active.getPublished(), b.db)
}

// ReadSnapshot calls read with a view of the state after one update: the last that is complete, or a later one.
func (b *Buffer) ReadSnapshot(read func(View) error) error {
	for {
		current := b.layers.Load()
		snapshot := b.db.NewSnapshot()
		// While the active layer is the same, the database has none of its writes.
		if limit := current.active.getPublished(); b.layers.Load().active == current.active {
			return errors.Join(read(current.makeView(limit, snapshot)), snapshot.Close())
		}
		if err := snapshot.Close(); err != nil {
			return err
		}
	}
}
