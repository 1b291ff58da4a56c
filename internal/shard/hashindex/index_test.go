package hashindex

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"heliotrope.example/mtca/internal/testutil"
	"heliotrope.example/mtca/internal/writebuffer"
	"heliotrope.example/mtca/internal/writebuffer/buffertest"
)

var testTables = Tables{Records: 'A', Summaries: 'B'}

// hashNumber gives each pair of numbers one tag.
func hashNumber(number int) (hash Hash) {
	sum := sha256.Sum256(binary.BigEndian.AppendUint64(nil, uint64(number/2)))
	copy(hash[:], sum[:])
	hash[len(hash)-1] = byte(number)
	return hash
}

// model contains the generations of an index. The last is open.
type model []modelGeneration

type modelGeneration struct {
	records map[Hash]string
	time    int64
}

func (m *model) closeGeneration(closeTime int64) {
	if last := &(*m)[len(*m)-1]; len(last.records) > 0 {
		last.time = closeTime
		*m = append(*m, modelGeneration{records: map[Hash]string{}})
	}
}

func (m model) find(hash Hash) string {
	for i := len(m) - 1; i >= 0; i-- {
		if record, isFound := m[i].records[hash]; isFound {
			return record
		}
	}
	return ""
}

func readAllKeys(t *testing.T, reader writebuffer.Reader) map[string]string {
	contents := map[string]string{}
	for _, table := range []byte{testTables.Records, testTables.Summaries} {
		testutil.RequireNoError(t, reader.Scan([]byte{table}, []byte{table + 1}, func(key, value []byte) (bool, error) {
			contents[string(key)] = string(value)
			return true, nil
		}))
	}
	return contents
}

// One of two replicas flushes and restarts at random times. Odd seeds close so often that segments end by their generations.
func TestIndexMatchesAModelAcrossRestarts(t *testing.T) {
	for seed := range uint64(4) {
		random, expected, now := rand.New(rand.NewPCG(seed, 1)), model{{records: map[Hash]string{}}}, int64(0)
		buffers := [2]*writebuffer.Buffer{buffertest.Open(t, vfs.NewMem()), buffertest.Open(t, vfs.NewMem())}
		replicas := [2]*Index{testutil.Must(Load(buffers[0], testTables)), testutil.Must(Load(buffers[1], testTables))}
		applyToBoth := func(change func(*Index, *writebuffer.Buffer)) {
			for i, buffer := range buffers {
				testutil.RequireNoError(t, buffer.Update(func() error {
					change(replicas[i], buffer)
					return nil
				}))
			}
		}
		for step := range 40_000 {
			hash, record := hashNumber(random.IntN(20_000)), fmt.Sprint(step)
			for i, replica := range replicas {
				if actual, err := replica.Find(buffers[i].Latest(), hash); err != nil || string(actual) != expected.find(hash) {
					t.Fatalf("seed %d, step %d: replica %d finds %q with the error %v, expected %q", seed, step, i, actual, err, expected.find(hash))
				}
			}
			switch choice := random.IntN(20_000); {
			case choice < 4:
				testutil.RequireNoError(t, buffers[1].Flush())
				replicas[1] = testutil.Must(Load(buffers[1], testTables))
			case choice < 6:
				cutoff := now - random.Int64N(30_000)
				applyToBoth(func(x *Index, buffer *writebuffer.Buffer) { x.DeleteBefore(buffer, cutoff) })
				var retained model
				for i, generation := range expected {
					if generation.time >= cutoff || i == len(expected)-1 {
						retained = append(retained, generation)
					}
				}
				expected = retained
			case choice < 7:
				now -= 5000
			case choice < 8+int(seed%2)*2000:
				applyToBoth(func(x *Index, buffer *writebuffer.Buffer) { x.CloseGeneration(buffer, now) })
				expected.closeGeneration(now)
			default:
				now++
				applyToBoth(func(x *Index, buffer *writebuffer.Buffer) { x.Put(buffer, hash, []byte(record), now) })
				if open := expected[len(expected)-1].records; len(open) == generationSize-1 && open[hash] == "" {
					open[hash] = record
					expected.closeGeneration(now)
				} else {
					open[hash] = record
				}
			}
		}
		if !maps.Equal(readAllKeys(t, buffers[0]), readAllKeys(t, buffers[1])) {
			t.Errorf("seed %d: the replicas have different keys", seed)
		}
		applyToBoth(func(x *Index, buffer *writebuffer.Buffer) {
			x.CloseGeneration(buffer, now)
			x.DeleteBefore(buffer, 1<<40)
			if keyCount, segmentCount := len(readAllKeys(t, buffer)), len(*x.segments.Load()); keyCount != 1 || segmentCount != 1 {
				t.Errorf("seed %d: %d keys and %d segments remain, expected 1 of each", seed, keyCount, segmentCount)
			}
		})
	}
}

// makeCollidingHash returns a hash with a fixed fingerprint whose first slot in the smallest segment is slot.
func makeCollidingHash(slot uint64) (hash Hash) {
	const slotCount = minSegmentRecords * 5 / 4
	binary.BigEndian.PutUint64(hash[:], ((slot<<positionBits/slotCount+1)<<fingerprintBits|7)<<16)
	return hash
}

// The false match lies after the true one in the probe sequence, but belongs to an earlier generation.
func TestFalseMatchOfAnEarlierGenerationHidesNoRecord(t *testing.T) {
	for _, isDeleted := range []bool{false, true} {
		buffer, tables := buffertest.Open(t, vfs.NewMem()), Tables{Records: 'R', Summaries: 'S'}
		index, searched := testutil.Must(Load(buffer, tables)), makeCollidingHash(100)
		testutil.RequireNoError(t, buffer.Update(func() error {
			if !isDeleted {
				index.Put(buffer, searched, []byte("old"), 1) // slot 100
			}
			index.Put(buffer, makeCollidingHash(map[bool]uint64{false: 102, true: 101}[isDeleted]), []byte("other"), 1)
			index.CloseGeneration(buffer, 1)
			index.Put(buffer, searched, []byte("new"), 2)
			if isDeleted {
				index.DeleteBefore(buffer, 2)
			}
			return nil
		}))
		for name, replica := range map[string]*Index{"running": index, "restarted": testutil.Must(Load(buffer, tables))} {
			if record := testutil.Must(replica.Find(buffer, searched)); string(record) != "new" {
				t.Errorf("deleted: %t: the %s replica finds %q, expected \"new\"", isDeleted, name, record)
			}
		}
	}
}

type countingReader struct {
	writebuffer.Reader
	getCount int
}

func (r *countingReader) Get(key []byte) ([]byte, error) {
	r.getCount++
	return r.Reader.Get(key)
}

func TestLookupOfAnAbsentHashReadsNothing(t *testing.T) {
	const recordCount = 200_000
	buffer := buffertest.Open(t, vfs.NewMem())
	x, reader := testutil.Must(Load(buffer, testTables)), &countingReader{Reader: buffer}
	for number := range recordCount {
		x.Put(buffer, hashNumber(2*number), nil, 0)
	}
	for number := range recordCount {
		testutil.Must(x.Find(reader, hashNumber(2*(recordCount+number))))
	}
	if reader.getCount > recordCount/10_000 {
		t.Errorf("%d lookups made %d reads", recordCount, reader.getCount)
	}
}

// BenchmarkLoad reads an index of 40 million records.
func BenchmarkLoad(b *testing.B) {
	buffer, random := buffertest.Open(b, vfs.NewMem()), rand.NewChaCha8([32]byte{})
	for generation := range uint32(40_000_000 / generationSize) {
		tags := make([]uint64, generationSize)
		for i := range tags {
			tags[i] = random.Uint64()
		}
		slices.Sort(tags)
		encoded := make([]byte, 8)
		for _, t := range tags {
			encoded = append(encoded, binary.BigEndian.AppendUint64(nil, t)[:tagBytes]...)
		}
		testutil.RequireNoError(b, buffer.Update(func() error {
			buffer.Set(makeGenerationKey(testTables.Summaries, generation), encoded)
			return nil
		}))
	}
	testutil.RequireNoError(b, buffer.Flush())
	for b.Loop() {
		testutil.Must(Load(buffer, testTables))
	}
}

func FuzzLoad(f *testing.F) {
	f.Add([]byte("B"), []byte("1234"))
	f.Add([]byte("B\xff\xff\xff\xff"), []byte("12345678abcdef"))
	f.Add([]byte("A\x00\x00\x00\x00123456789012"), []byte("record"))
	f.Fuzz(func(t *testing.T, key, value []byte) {
		if len(key) == 0 || len(key) > 100 {
			return
		}
		buffer := buffertest.Open(t, vfs.NewMem())
		buffer.Set(key, value)
		if x, err := Load(buffer, testTables); err == nil {
			x.Put(buffer, Hash{}, []byte("record"), 0)
			testutil.Must(x.Find(buffer, Hash{}))
		}
	})
}
