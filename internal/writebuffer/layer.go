package writebuffer

import (
	"bytes"
	"hash/maphash"
	"sort"
	"sync"
)

const (
	// Keys that share their first prefixBytes bytes are in one hash chain, so a scan of them needs no search.
	prefixBytes = 17
	// bytesPerBucket is close to the mean size of a record.
	bytesPerBucket = 128
)

// table contains the records whose keys start with one byte. It has its own chunks, so that a flush of small
// records in random order stays within the processor's cache.
type table struct {
	addresses []address // ascending, as their sequences are
	byteCount int       // of the records
	deletions []deletion
	// isUnsorted means that some key is not above that of the record before it.
	isUnsorted bool
	// free is the rest of the table's last chunk, from the address next.
	free []byte
	next address
}

// deletion hides the keys in [lower, upper) that are in the database, in an older layer, or have a lower sequence.
type deletion struct {
	lower, upper []byte
	sequence     uint32
}

// findDeletion returns the latest of deletions that hides key with sequence, which is 0 for older data than theirs, or nil.
func findDeletion(deletions []deletion, key []byte, sequence uint32) *deletion {
	for i := len(deletions) - 1; i >= 0 && deletions[i].sequence > sequence; i-- {
		if bytes.Compare(deletions[i].lower, key) <= 0 && bytes.Compare(key, deletions[i].upper) < 0 {
			return &deletions[i]
		}
	}
	return nil
}

// layer contains the writes between two flushes, up to 4 GiB. It has one writer at a time.
type layer struct {
	seed maphash.Seed
	// mutex guards the other fields. Their slices only grow, so a reader copies them and releases it.
	mutex     sync.Mutex
	chunks    chunkList
	byteCount int
	buckets   []address // the latest record of each hash chain
	tables    [256]table
	// sequence is that of the last write, and published that of the last write of a completed update.
	sequence, published uint32
}

func newLayer(expectedBytes int) *layer {
	// The first chunk stays empty, so that no record has address 0.
	return &layer{seed: maphash.MakeSeed(), chunks: chunkList{nil}, buckets: make([]address, expectedBytes/bytesPerBucket+1)}
}

func (l *layer) findBucket(key []byte) *address {
	hash := maphash.Bytes(l.seed, key[:min(len(key), prefixBytes)])
	return &l.buckets[(hash>>32)*uint64(len(l.buckets))>>32]
}

// startsWithInsert reports whether the layer's first write to key has kindInsert. Only the writer may call it.
func (l *layer) startsWithInsert(key []byte) (isInserted bool) {
	for next := *l.findBucket(key); next != 0; {
		candidate := l.chunks.readRecord(next)
		if bytes.Equal(candidate.key, key) {
			isInserted = candidate.kind == kindInsert
		}
		next = candidate.previous
	}
	return isInserted
}

func (l *layer) addRecord(kind recordKind, key, value []byte) {
	bucket, t := l.findBucket(key), &l.tables[key[0]]
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.sequence++
	added := record{*bucket, l.sequence, kind, key, value}
	size := added.countBytes()
	if size > len(t.free) { // A large record fills a chunk of its own.
		t.free, t.next = make([]byte, max(size, chunkBytes)), address(len(l.chunks)<<chunkBits)
		l.chunks = append(l.chunks, t.free)
		l.byteCount += len(t.free)
	}
	added.encode(t.free)
	if count := len(t.addresses); count > 0 && !t.isUnsorted {
		t.isUnsorted = bytes.Compare(l.chunks.readKey(t.addresses[count-1]), key) >= 0
	}
	*bucket, t.addresses = t.next, append(t.addresses, t.next)
	t.free, t.next = t.free[size:], t.next+address(size)
	t.byteCount += size
}

func (l *layer) addDeletion(lower, upper []byte) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.sequence++
	l.byteCount += chunkBytes // Each read examines all deletions of its table, so a few hundred should cause a flush.
	t := &l.tables[lower[0]]
	t.deletions = append(t.deletions, deletion{bytes.Clone(lower), bytes.Clone(upper), l.sequence})
}

func (l *layer) publish() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.published = l.sequence
}

func (l *layer) getPublished() uint32 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.published
}

// layerView is the writes to a layer up to the sequence limit. The zero value has none.
type layerView struct {
	*layer
	limit uint32
}

// trimDeletions returns the deletions of the view in one table. It requires the mutex.
func (v layerView) trimDeletions(firstByte byte) []deletion {
	deletions := v.tables[firstByte].deletions
	for len(deletions) > 0 && deletions[len(deletions)-1].sequence > v.limit {
		deletions = deletions[:len(deletions)-1]
	}
	return deletions
}

// openChain returns the start of the hash chain of key, which may have records beyond the limit, and an empty cursor.
func (v layerView) openChain(key []byte) (address, cursor) {
	bucket := v.findBucket(key)
	v.mutex.Lock()
	defer v.mutex.Unlock()
	return *bucket, cursor{chunks: v.chunks, deletions: v.trimDeletions(key[0])}
}

// openTable returns a cursor for all records of a table in the order of their sequences.
func (v layerView) openTable(firstByte byte) (all cursor, isUnsorted bool) {
	if v.layer == nil {
		return cursor{}, false
	}
	v.mutex.Lock()
	all, isUnsorted = cursor{v.chunks, v.tables[firstByte].addresses, v.trimDeletions(firstByte)}, v.tables[firstByte].isUnsorted
	v.mutex.Unlock()
	for len(all.addresses) > 0 && all.chunks.readRecord(all.addresses[len(all.addresses)-1]).sequence > v.limit {
		all.addresses = all.addresses[:len(all.addresses)-1]
	}
	return all, isUnsorted
}

// findValue returns the value of key, which is nil if the key was deleted, or false if older data decides.
func (v layerView) findValue(key []byte) (value []byte, isDecided bool) {
	if v.layer == nil {
		return nil, false
	}
	next, c := v.openChain(key)
	for next != 0 {
		candidate := c.chunks.readRecord(next)
		if candidate.sequence <= v.limit && bytes.Equal(candidate.key, key) {
			if findDeletion(c.deletions, key, candidate.sequence) != nil {
				return nil, true
			}
			return candidate.value, true
		}
		next = candidate.previous
	}
	return nil, findDeletion(c.deletions, key, 0) != nil
}

// seekRange returns a cursor for the latest record of each key in [lower, upper) that starts with lower[0], in key order.
func (v layerView) seekRange(lower, upper []byte) cursor {
	var items []sortItem
	collect := func(a address, key []byte) {
		if bytes.Compare(lower, key) <= 0 && bytes.Compare(key, upper) < 0 {
			items = append(items, makeSortItem(key, a))
		}
	}
	if v.layer != nil && min(len(lower), len(upper)) >= prefixBytes && bytes.Equal(lower[:prefixBytes], upper[:prefixBytes]) {
		next, c := v.openChain(lower)
		for next != 0 {
			candidate := c.chunks.readRecord(next)
			if candidate.sequence <= v.limit {
				collect(next, candidate.key)
			}
			next = candidate.previous
		}
		c.addresses = c.chunks.sortLatest(items)
		return c
	}
	c, isUnsorted := v.openTable(lower[0])
	if isUnsorted {
		items = make([]sortItem, 0, len(c.addresses))
		for _, a := range c.addresses {
			collect(a, c.chunks.readKey(a))
		}
		c.addresses = c.chunks.sortLatest(items)
		return c
	}
	search := func(bound []byte) int {
		return sort.Search(len(c.addresses), func(i int) bool { return bytes.Compare(c.chunks.readKey(c.addresses[i]), bound) >= 0 })
	}
	c.addresses = c.addresses[search(lower):search(upper)]
	return c
}

// cursor iterates over records of a layer.
type cursor struct {
	chunks    chunkList
	addresses []address
	deletions []deletion
}

// peek returns the current record after it has skipped those in deleted ranges. Its key is nil at the end.
func (c *cursor) peek() record {
	for ; len(c.addresses) > 0; c.advance() {
		if current := c.chunks.readRecord(c.addresses[0]); findDeletion(c.deletions, current.key, current.sequence) == nil {
			return current
		}
	}
	return record{}
}

func (c *cursor) advance() { c.addresses = c.addresses[1:] }
