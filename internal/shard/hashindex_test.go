package shard

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"heliotrope.example/mtca/internal/shard/shardapi"
	"heliotrope.example/mtca/internal/testutil"
	"heliotrope.example/mtca/internal/writebuffer"
)

func openTestBuffer(t *testing.T) *writebuffer.Buffer {
	options := &pebble.Options{FS: vfs.NewMem(), FormatMajorVersion: pebble.FormatTableFormatV6}
	options.EnsureDefaults()
	db, err := pebble.Open("", options)
	testutil.RequireNoError(t, err)
	t.Cleanup(func() { testutil.RequireNoError(t, db.Close()) })
	return writebuffer.New(db, options, "ingest")
}

// loadTestState completes the writes so far, and loads their state as a restart does.
func loadTestState(t *testing.T, buffer *writebuffer.Buffer) *state {
	s := new(state)
	testutil.RequireNoError(t, errors.Join(buffer.Update(func() error { return nil }), buffer.Flush(), s.load(buffer)))
	return s
}

func hashNumber(number int) indexHash {
	hash := sha256.Sum256(binary.BigEndian.AppendUint64(nil, uint64(number)))
	return indexHash(hash[:])
}

// checkIndexTime takes 0 as the time of a missing record.
func checkIndexTime(t *testing.T, s *state, buffer *writebuffer.Buffer, number int, expected int64) {
	t.Helper()
	record, err := s.index.findRecord(buffer, hashNumber(number))
	if err != nil || (record == nil) != (expected == 0) || record != nil && record.Time != expected {
		t.Fatalf("record %d is %+v with error %v, expected time %d", number, record, err, expected)
	}
}

func TestIndexFindsTheLatestRecordAcrossGenerationsAndRestarts(t *testing.T) {
	const recordCount, replacedCount = 140_000, 1000
	buffer := openTestBuffer(t)
	s := loadTestState(t, buffer)
	for number := range recordCount + replacedCount {
		testutil.RequireNoError(t, s.putIndexRecord(buffer, 1, hashNumber(number%recordCount), &indexRecord{Time: int64(1 + number/recordCount)}))
	}
	restarted := loadTestState(t, buffer)
	if count := len(*restarted.index.generations.Load()); count != 2 || restarted.index.setBitCount != s.index.setBitCount {
		t.Fatalf("%d generations and %d set bits after a restart, expected 2 and %d", count, restarted.index.setBitCount, s.index.setBitCount)
	}
	for _, replica := range []*state{s, restarted} {
		for number := range replacedCount {
			checkIndexTime(t, replica, buffer, number, 2)
			checkIndexTime(t, replica, buffer, replacedCount+number*(recordCount/replacedCount-1), 1)
			checkIndexTime(t, replica, buffer, recordCount+number, 0)
		}
	}
}

func TestIndexOfQuietShardExpires(t *testing.T) {
	buffer, now := openTestBuffer(t), time.Unix(1_800_000_000, 0)
	s := loadTestState(t, buffer)
	s.metadata.ExpiryClock = now.Unix()
	expireFor := func(duration time.Duration) {
		for range duration / maxExpiryStep {
			now = now.Add(maxExpiryStep)
			testutil.RequireNoError(t, s.expireRecords(buffer, now, &expireCommand{}))
		}
	}
	testutil.RequireNoError(t, s.putIndexRecord(buffer, now.Unix(), hashNumber(0), &indexRecord{Time: 1}))
	expireFor(shardapi.OrderRetention)
	checkIndexTime(t, loadTestState(t, buffer), buffer, 0, 1)
	expireFor(24*time.Hour + maxExpiryStep)
	checkIndexTime(t, s, buffer, 0, 0)
	for _, table := range []byte{tableIndex, tableFilters} {
		testutil.RequireNoError(t, buffer.Scan([]byte{table}, []byte{table + 1}, func(key, _ []byte) (bool, error) {
			t.Errorf("key %q remains", key)
			return true, nil
		}))
	}
}
