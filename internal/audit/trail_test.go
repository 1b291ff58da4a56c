package audit

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"io/fs"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/testutil"
	"heliotrope.example/mtca/internal/writebuffer"
	"heliotrope.example/mtca/mtc"
)

// memoryStore is an ObjectStore.
type memoryStore map[string][]byte

func (m memoryStore) Put(_ context.Context, name string, data []byte) error {
	m[name] = data
	return nil
}

func (m memoryStore) ReadAt(name string, buffer []byte, offset int64) error {
	if m[name] == nil {
		return fs.ErrNotExist
	}
	copy(buffer, m[name][offset:])
	return nil
}

func (m memoryStore) RemoveBefore(_ context.Context, end string) error {
	maps.DeleteFunc(m, func(name string, _ []byte) bool { return name < end })
	return nil
}

// testTrail is a trail, and the list of its records.
type testTrail struct {
	*testing.T
	trail   Trail
	buffer  *writebuffer.Buffer
	store   memoryStore
	random  *rand.Rand
	records []*Record
}

func newTestTrail(t *testing.T) *testTrail {
	options := &pebble.Options{FS: vfs.NewMem(), DisableWAL: true, FormatMajorVersion: pebble.FormatTableFormatV6}
	options.EnsureDefaults()
	db := testutil.Must(pebble.Open("db", options))
	t.Cleanup(func() { testutil.RequireNoError(t, db.Close()) })
	f := &testTrail{T: t, buffer: writebuffer.New(db, options, "ingest"), store: memoryStore{}, random: rand.New(rand.NewPCG(1, 1))}
	f.update(func() { f.trail.Start(f.buffer) })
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

// appendEntries appends Raft entries of up to 20 records, a few of which exceed a block.
func (f *testTrail) appendEntries(count, evidenceSize int) {
	for range count {
		f.update(func() {
			for range f.random.IntN(20) {
				number := uint64(len(f.records))
				record := &Record{
					Kind: Kind(1 + f.random.IntN(3)), Time: 1000 + int64(number), Account: []byte{byte(f.random.IntN(20))},
					Order: binary.BigEndian.AppendUint64(nil, number/3), Names: []string{fmt.Sprint(f.random.IntN(500), ".test"), "all.test"},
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

func (f *testTrail) find(query Query, store ObjectStore) (records []byte, _ error) {
	for next := new(Cursor); next != nil; {
		search := f.trail.StartSearch(&FindRequest{Query: query, Start: *next})
		testutil.RequireNoError(f, search.ReadDatabase(f.buffer.Latest()))
		page, err := search.Finish(store)
		if err != nil {
			return nil, err
		}
		records, next = append(records, page.Records...), page.Next
	}
	return records, nil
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
		if actual, err := f.find(query, f.store); err != nil || !bytes.Equal(actual, expected) {
			f.Fatalf("%+v found %d bytes with the error %v, expected %d bytes", query, len(actual), err, len(expected))
		}
	}
	check(Query{}, func(*Record) bool { return true })
	check(Query{Name: "all.test"}, func(*Record) bool { return true })
	check(Query{Name: "absent.test"}, func(*Record) bool { return false })
	for _, sample := range []*Record{f.records[0], f.records[len(f.records)/10], f.records[len(f.records)/2], f.records[len(f.records)-1]} {
		serial := sample.Serials[0]
		check(Query{Name: sample.Names[0]}, func(r *Record) bool { return r.Names[0] == sample.Names[0] })
		check(Query{Order: sample.Order}, func(r *Record) bool { return bytes.Equal(r.Order, sample.Order) })
		check(Query{Serial: serial}, func(r *Record) bool { return r == sample || r.NodeDetail != nil && 5 <= serial && serial < 900 })
		check(Query{Account: sample.Account, Kinds: []Kind{sample.Kind}}, func(r *Record) bool { return r.Account[0] == sample.Account[0] && r.Kind == sample.Kind })
		check(Query{Since: sample.Time, Until: sample.Time + 2}, func(r *Record) bool { return r == sample || r.Time == sample.Time+1 })
	}
}

func (f *testTrail) archive(localBytes int64) {
	for {
		location := testutil.Must(testutil.Must(ReadUpload(f.buffer.Latest(), localBytes)).Run(f.Context(), f.store))
		if location == nil {
			return
		}
		f.update(func() { testutil.RequireNoError(f, f.trail.SetLocation(f.buffer, location)) })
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
	if f.archive(1 << 30); len(f.store) != 0 {
		t.Fatalf("%d segments below the local limit were archived", len(f.store))
	}
	f.archive(0)
	if remainingCount := testutil.Must(CountLocalSegments(f.buffer.Latest())); len(f.store) != 3 || remainingCount != 0 {
		t.Fatalf("%d segments are archived and %d local, expected 3 and 0", len(f.store), remainingCount)
	}
	f.reload()
	f.checkQueries()

	first := testutil.Must(TrailCertificates.getSegment(f.buffer, 0))
	f.update(func() { testutil.RequireNoError(t, f.trail.Expire(f.buffer, first.MaxTime)) })
	f.checkQueries()
	f.update(func() { testutil.RequireNoError(t, f.trail.Expire(f.buffer, first.MaxTime+1)) })
	f.records = slices.DeleteFunc(f.records, func(r *Record) bool { return r.Time <= first.MaxTime })
	if f.archive(0); len(f.store) != 2 {
		t.Errorf("%d objects remain after the expiry of one, expected 2", len(f.store))
	}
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

func TestUnreadableArchiveFailsTheQuery(t *testing.T) {
	f := newTestTrail(t)
	f.appendEntries(20, 100)
	f.closeSegment()
	f.archive(0)
	damaged := memoryStore{}
	for name, object := range f.store {
		damaged[name] = bytes.Clone(object)
		damaged[name][len(object)/2] ^= 1
	}
	for expected, store := range map[string]ObjectStore{"no [storage.s3]": nil, "does not exist": memoryStore{}, "is damaged": damaged} {
		if _, err := f.find(Query{}, store); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("the error is %v, expected %q", err, expected)
		}
	}
}
