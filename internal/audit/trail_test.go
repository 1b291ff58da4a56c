package audit

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"heliotrope.example/mtca/internal/admin"
	"heliotrope.example/mtca/internal/api/sequencerapi"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/testutil"
	"heliotrope.example/mtca/internal/writebuffer"
	"heliotrope.example/mtca/mtc"
)

// testTrail is a trail, and the list of its records.
type testTrail struct {
	*testing.T
	trail   Trail
	buffer  *writebuffer.Buffer
	random  *rand.Rand
	records []*Record
}

func newTestTrail(t *testing.T) *testTrail {
	options := &pebble.Options{FS: vfs.NewMem(), DisableWAL: true, FormatMajorVersion: pebble.FormatTableFormatV6}
	options.EnsureDefaults()
	db := testutil.Must(pebble.Open("db", options))
	t.Cleanup(func() { testutil.RequireNoError(t, db.Close()) })
	f := &testTrail{T: t, buffer: writebuffer.New(db, options, "ingest"), random: rand.New(rand.NewPCG(1, 1))}
	return f
}

func (f *testTrail) update(write func()) {
	testutil.RequireNoError(f, f.buffer.Update(func() error {
		write()
		f.trail.FinishPage(f.buffer)
		return nil
	}))
}

func (f *testTrail) reload() {
	testutil.RequireNoError(f, f.buffer.Flush())
	testutil.RequireNoError(f, f.trail.Load(f.buffer, TrailCertificates))
}

// sampleName returns a name of 1 to 6 labels, some of which end with others.
func (f *testTrail) sampleName() string {
	name := "test"
	for range f.random.IntN(6) {
		name = fmt.Sprint(f.random.IntN(12), ".", name)
	}
	return name
}

// appendEntries appends Raft entries of up to 20 records, a few of which exceed a block.
func (f *testTrail) appendEntries(count, evidenceSize int) {
	for range count {
		f.update(func() {
			for range f.random.IntN(20) {
				number := uint64(len(f.records))
				record := &Record{
					Kind: Kind(1 + f.random.IntN(3)), Time: 1000 + int64(number), Account: []byte{byte(f.random.IntN(20))},
					Order: binary.BigEndian.AppendUint64(nil, number/3), Names: []string{f.sampleName(), "all.test"},
					Methods: MethodSet(f.random.IntN(8)), Address: append(make([]byte, 2+12*f.random.IntN(2)), byte(f.random.IntN(40)), byte(f.random.IntN(4))),
					Serials: []mtc.Serial{mtc.Serial(1 + number)}, Evidence: make([]byte, evidenceSize),
				}
				if f.random.IntN(500) == 0 {
					record.NodeDetail = &NodeDetail{Message: strings.Repeat("x", 3*blockSize), RangeStart: 5, RangeEnd: 900}
				}
				f.trail.Append(f.buffer, record)
				f.records = append(f.records, record)
			}
		})
	}
}

func (f *testTrail) closeSegment() { f.update(func() { f.trail.CloseSegment(f.buffer) }) }

func (f *testTrail) findRecords(query Query) (records []byte) {
	for next := new(Cursor); next != nil; {
		page := testutil.Must(f.trail.StartSearch(&FindRequest{Query: query, Start: *next}).ReadPage(f.buffer.Latest(), nil))
		records, next = append(records, page.Records...), page.Next
	}
	return records
}

// checkQueries compares queries of each kind with a scan of f.records.
func (f *testTrail) checkQueries() {
	f.Helper()
	check := func(query Query, matches func(*Record) bool) {
		f.Helper()
		var expected []byte
		for _, record := range f.records {
			if matches(record) {
				expected = append(expected, rpc.Encode(record)...)
			}
		}
		if actual := f.findRecords(query); !bytes.Equal(actual, expected) {
			f.Fatalf("%+v found %d bytes, expected %d bytes", query, len(actual), len(expected))
		}
	}
	check(Query{}, func(*Record) bool { return true })
	check(Query{Name: "all.test"}, func(*Record) bool { return true })
	for _, methods := range []MethodSet{2, 5, 8} {
		check(Query{Methods: methods}, func(r *Record) bool { return r.Methods&methods != 0 })
	}
	check(Query{Name: "absent.test"}, func(*Record) bool { return false })
	for _, sample := range []*Record{f.records[0], f.records[len(f.records)/10], f.records[len(f.records)/2], f.records[len(f.records)-1]} {
		serial := sample.Serials[0]
		check(Query{Name: sample.Names[0]}, func(r *Record) bool { return r.Names[0] == sample.Names[0] })
		labels := strings.Split(sample.Names[0], ".")
		for start := range labels {
			check(Query{Domain: strings.Join(labels[start:], ".")}, func(r *Record) bool {
				others := strings.Split(r.Names[0], ".")
				return slices.Equal(others[max(len(others)-len(labels[start:]), 0):], labels[start:]) ||
					others[0] == "*" && slices.Equal(others[1:], labels[start+1:])
			})
		}
		for _, size := range []int{1, len(sample.Address) - 1, len(sample.Address)} {
			check(Query{Network: sample.Address, NetworkBitCount: uint8(8 * size)}, func(r *Record) bool {
				return len(r.Address) == len(sample.Address) && bytes.HasPrefix(r.Address, sample.Address[:size])
			})
		}
		check(Query{Order: sample.Order}, func(r *Record) bool { return bytes.Equal(r.Order, sample.Order) })
		check(Query{Serial: serial}, func(r *Record) bool { return r == sample || r.NodeDetail != nil && 5 <= serial && serial < 900 })
		check(Query{Account: sample.Account, Kinds: []Kind{sample.Kind}}, func(r *Record) bool { return r.Account[0] == sample.Account[0] && r.Kind == sample.Kind })
		check(Query{Since: sample.Time, Until: sample.Time + 2}, func(r *Record) bool { return r == sample || r.Time == sample.Time+1 })
	}
}

func TestQueriesEqualAScanThroughoutTheLifeOfASegment(t *testing.T) {
	f := newTestTrail(t)
	for range 3 {
		f.appendEntries(300, 100)
		f.checkQueries()
		f.reload()
		f.appendEntries(50, 100)
		f.checkQueries()
		f.closeSegment()
	}
	f.appendEntries(50, 100)
	f.reload()
	f.checkQueries()

	first := testutil.Must(TrailCertificates.getSegment(f.buffer, 0))
	f.update(func() { testutil.RequireNoError(t, f.trail.Expire(f.buffer, first.MaxTime)) })
	f.checkQueries()
	f.update(func() { testutil.RequireNoError(t, f.trail.Expire(f.buffer, first.MaxTime+1)) })
	f.records = slices.DeleteFunc(f.records, func(r *Record) bool { return r.Time <= first.MaxTime })
	f.checkQueries()
}

func TestFullSegmentIsEqualOnAReplicaThatRestarted(t *testing.T) {
	var states [2][]byte
	for i := range states {
		f := newTestTrail(t)
		for f.trail.number == 0 {
			if f.appendEntries(200, 4000); i == 1 {
				f.reload()
			}
		}
		for table := byte(tablePages); table <= tableSegments; table++ {
			testutil.RequireNoError(t, f.buffer.Scan([]byte{table}, []byte{table + 1}, func(key, value []byte) (bool, error) {
				states[i] = append(append(states[i], key...), value...)
				return true, nil
			}))
		}
		if i == 1 {
			f.checkQueries()
		}
	}
	if !bytes.Equal(states[0], states[1]) {
		t.Error("the keys and values differ")
	}
}

func TestSerialNumberFindsOnlyTheSetsThatContainIt(t *testing.T) {
	f, shard, first := newTestTrail(t), new(fakeShard), mtc.NewSerial(1, 0)
	event := &admin.Event{Stage: admin.StageStarted, Subjects: admin.Subjects{Blocks: []admin.SerialBlock{{Start: 1, Data: []byte{1}}}}}
	counts := []int{3, 2 * maxSubjectCount, 100_000} // stored as serial numbers, as offsets and as a bitmap
	for index, count := range counts {
		block := sequencerapi.SerialBlock{Start: first + mtc.Serial(index*sequencerapi.BlockLength)}
		for offset := range count {
			block.Append(block.Start + mtc.Serial(2*offset))
		}
		event.Subjects.Blocks = append(event.Subjects.Blocks, admin.SerialBlock(block))
	}
	recorder, stop := startRecorder(t, t.TempDir(), shard)
	defer stop()
	testutil.RequireNoError(t, recorder.RecordAdminEvent(event))
	f.update(func() {
		testutil.RequireNoError(t, VisitRecords(shard.encoded, func(record *Record, _ []byte) { f.trail.Append(f.buffer, record) }))
	})
	for range 2 {
		for index, count := range counts {
			last := first + mtc.Serial(index*sequencerapi.BlockLength+2*(count-1))
			for serial, isMember := range map[mtc.Serial]bool{last: true, last - 1: false, last + 2: false} {
				if isFound := len(f.findRecords(Query{Serial: serial})) > 0; isFound != isMember {
					t.Errorf("%s in a set of %d: found is %t, expected %t", serial.Describe(), count, isFound, isMember)
				}
			}
		}
		f.closeSegment()
	}
}

func TestDomainSearchFindsTheWildcardThatCoversIt(t *testing.T) {
	f := newTestTrail(t)
	for _, parent := range []string{"test", "shop.test", "c.b.a.shop.test"} {
		record := &Record{Kind: KindCertificateIssued, Time: 1000, Names: []string{"*." + parent}}
		f.update(func() { f.trail.Append(f.buffer, record) })
		f.closeSegment()
		if found := f.findRecords(Query{Domain: "pay." + parent}); !bytes.Equal(found, rpc.Encode(record)) {
			t.Errorf("the search for pay.%s found %d bytes, expected the record of its wildcard", parent, len(found))
		}
	}
}
