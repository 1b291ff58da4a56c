package state

import (
	"encoding/binary"
	"fmt"
	"math/bits"
	"slices"
	"sync/atomic"

	"github.com/tinylib/msgp/msgp"

	"heliotrope.example/mtca/internal/shard/hashindex"
	"heliotrope.example/mtca/internal/writebuffer"
)

const (
	filterWordCount = 1 << 15
	filterBitCount  = 64 * filterWordCount
	bitsPerHash     = 6
	// A generation is full with this many set bits. It then contains about 135,000 records, and its
	// filter lets 0.4% of other hashes pass.
	fullFilterBitCount = filterBitCount * 5 / 16
)

// selectBits returns the bits that stand for h in a filter. They share a word, and so a cache line.
func selectBits(h hashindex.Hash) (wordIndex int, mask uint64) {
	source := binary.BigEndian.Uint64(h[4:])
	for range bitsPerHash {
		mask, source = mask|1<<(source%64), source/64
	}
	return int(binary.BigEndian.Uint32(h[:]) % filterWordCount), mask
}

// generation is a range of keys in tableIndex, with a Bloom filter of their hashes.
type generation struct {
	number uint32
	// closeTime, in Unix seconds, is set once the generation accepts no more records. Only the loop reads it.
	closeTime int64
	filter    *[filterWordCount]atomic.Uint64
}

func newGeneration(number uint32) *generation {
	return &generation{number: number, filter: new([filterWordCount]atomic.Uint64)}
}

// bloomIndex is the index that commands write until the state has a Metadata.Layout. Only its last generation receives
// records, and a Bloom filter for each selects the generations to read. It is empty 11 days after the upgrade.
type bloomIndex struct {
	// generations is in ascending order and never empty. It is replaced, never modified.
	generations atomic.Pointer[[]*generation]
	// setBitCount describes the last filter. It depends only on the stored keys, so all replicas agree on it.
	setBitCount int
}

// load reads the filters of the closed generations, and rebuilds that of the last one from its keys.
func (x *bloomIndex) load(reader writebuffer.Reader, lastNumber uint32) error {
	var generations []*generation
	err := reader.Scan([]byte{tableFilters}, []byte{tableFilters + 1}, func(key, value []byte) (bool, error) {
		closed := newGeneration(binary.BigEndian.Uint32(key[1:]))
		generations = append(generations, closed)
		return true, closed.decode(value)
	})
	if err != nil {
		return err
	}
	last := newGeneration(lastNumber)
	x.setBitCount = 0
	lower, upper := makeNumberKey(tableIndex, lastNumber), makeNumberKey(tableIndex, lastNumber+1)
	err = reader.Scan(lower, upper, func(key, _ []byte) (bool, error) {
		x.setBitCount += last.addHash(hashindex.Hash(key[len(lower):]))
		return true, nil
	})
	x.generations.Store(new(append(generations, last)))
	return err
}

// addHash returns the number of bits that it changed.
func (g *generation) addHash(hash hashindex.Hash) int {
	wordIndex, mask := selectBits(hash)
	return bits.OnesCount64(mask &^ g.filter[wordIndex].Or(mask))
}

func (g *generation) encode() []byte {
	encoded := binary.BigEndian.AppendUint64(make([]byte, 0, 8+filterBitCount/8), uint64(g.closeTime))
	for i := range g.filter {
		encoded = binary.BigEndian.AppendUint64(encoded, g.filter[i].Load())
	}
	return encoded
}

func (g *generation) decode(encoded []byte) error {
	if len(encoded) != 8+filterBitCount/8 {
		return fmt.Errorf("filter of generation %d has %d bytes, expected %d", g.number, len(encoded), 8+filterBitCount/8)
	}
	g.closeTime = int64(binary.BigEndian.Uint64(encoded))
	for i := range g.filter {
		g.filter[i].Store(binary.BigEndian.Uint64(encoded[8+8*i:]))
	}
	return nil
}

func (x *bloomIndex) getLast() *generation {
	generations := *x.generations.Load()
	return generations[len(generations)-1]
}

// findRecord returns the latest record for hash, or nil. It may run off the loop.
func (x *bloomIndex) findRecord(reader writebuffer.Reader, hash hashindex.Hash) (*indexRecord, error) {
	generations := x.generations.Load()
	wordIndex, mask := selectBits(hash)
	for _, candidate := range slices.Backward(*generations) {
		if candidate.filter[wordIndex].Load()&mask != mask {
			continue
		}
		if record, err := getRecord[indexRecord](reader, makeIndexKey(candidate.number, hash)); record != nil || err != nil {
			return record, err
		}
	}
	return nil, nil
}

// putBloomRecord makes record the latest one for hash. now is in Unix seconds.
func (x *indexSet) putBloomRecord(batch *writebuffer.Buffer, now int64, hash hashindex.Hash, record msgp.Marshaler) error {
	index := x.current.Load().earlier
	last := index.getLast()
	index.setBitCount += last.addHash(hash)
	if err := x.encoder.put(batch, makeIndexKey(last.number, hash), record); err != nil || index.setBitCount < fullFilterBitCount {
		return err
	}
	return x.closeGeneration(batch, now)
}

// closeGeneration stores the filter of the last generation of the bloomIndex and starts another, in one batch.
func (x *indexSet) closeGeneration(batch *writebuffer.Buffer, now int64) error {
	index := x.current.Load().earlier
	closed := index.getLast()
	closed.closeTime = max(now, x.metadata.ExpiryClock)
	x.metadata.IndexGeneration = closed.number + 1
	index.setBitCount = 0
	index.generations.Store(new(append(slices.Clip(*index.generations.Load()), newGeneration(closed.number+1))))
	batch.Set(makeNumberKey(tableFilters, closed.number), closed.encode())
	return x.metadata.put(batch)
}

// deleteGenerations deletes the generations that were closed before cutoff, in Unix seconds.
func (x *bloomIndex) deleteGenerations(batch *writebuffer.Buffer, cutoff int64) {
	last := x.getLast()
	retained := slices.DeleteFunc(slices.Clone(*x.generations.Load()), func(candidate *generation) bool {
		if candidate == last || candidate.closeTime >= cutoff {
			return false
		}
		batch.Delete(makeNumberKey(tableFilters, candidate.number))
		batch.DeleteRange(makeNumberKey(tableIndex, candidate.number), makeNumberKey(tableIndex, candidate.number+1))
		return true
	})
	x.generations.Store(&retained)
}
