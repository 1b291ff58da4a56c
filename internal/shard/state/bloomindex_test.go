package state

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"heliotrope.example/mtca/internal/api/shardapi"
	"heliotrope.example/mtca/internal/shard/hashindex"
	"heliotrope.example/mtca/internal/testutil"
	"heliotrope.example/mtca/internal/writebuffer"
	"heliotrope.example/mtca/internal/writebuffer/buffertest"
)

func loadTestState(t *testing.T, db *writebuffer.Buffer) *State {
	s := New(0, Observer{})
	testutil.RequireNoError(t, s.Load(db))
	return s
}

func hashNumber(number int) hashindex.Hash {
	hash := sha256.Sum256(binary.BigEndian.AppendUint64(nil, uint64(number)))
	return hashindex.Hash(hash[:])
}

// checkIndexTime takes 0 as the time of a missing record.
func checkIndexTime(t *testing.T, s *State, db *writebuffer.Buffer, number int, expected int64) {
	t.Helper()
	record, err := s.indexes.current.Load().earlier.findRecord(db, hashNumber(number))
	if err != nil || (record == nil) != (expected == 0) || record != nil && record.Time != expected {
		t.Fatalf("record %d is %+v with error %v, expected time %d", number, record, err, expected)
	}
}

func TestBloomIndexFindsTheLatestRecordAcrossGenerationsAndRestarts(t *testing.T) {
	const recordCount, replacedCount = 140_000, 1000
	db := buffertest.Open(t, vfs.NewMem())
	s, batch := loadTestState(t, db), db
	for number := range recordCount + replacedCount {
		testutil.RequireNoError(t, s.indexes.putBloomRecord(batch, 1, hashNumber(number%recordCount), &indexRecord{Time: int64(1 + number/recordCount)}))
	}
	restarted := loadTestState(t, db)
	if count := len(*restarted.indexes.current.Load().earlier.generations.Load()); count != 2 || restarted.indexes.current.Load().earlier.setBitCount != s.indexes.current.Load().earlier.setBitCount {
		t.Fatalf("%d generations and %d set bits after a restart, expected 2 and %d", count, restarted.indexes.current.Load().earlier.setBitCount, s.indexes.current.Load().earlier.setBitCount)
	}
	for _, replica := range []*State{s, restarted} {
		for number := range replacedCount {
			checkIndexTime(t, replica, db, number, 2)
			checkIndexTime(t, replica, db, replacedCount+number*(recordCount/replacedCount-1), 1)
			checkIndexTime(t, replica, db, recordCount+number, 0)
		}
	}
}

func TestBloomIndexOfQuietShardExpires(t *testing.T) {
	db, now := buffertest.Open(t, vfs.NewMem()), time.Unix(1_800_000_000, 0)
	s := loadTestState(t, db)
	s.metadata.ExpiryClock = now.Unix()
	apply := func(write func(*writebuffer.Buffer) error) {
		batch := db
		testutil.RequireNoError(t, write(batch))
	}
	expireFor := func(duration time.Duration) {
		for range duration / expiryStep {
			now = now.Add(expiryStep)
			apply(func(batch *writebuffer.Buffer) error {
				return errors.Join(s.setTime(batch, now, 0), s.expireRecords(batch, now, &ExpireCommand{RunningTime: s.ages.Now() + expiryStep}))
			})
		}
	}
	apply(func(batch *writebuffer.Buffer) error {
		return s.indexes.putBloomRecord(batch, now.Unix(), hashNumber(0), &indexRecord{Time: 1})
	})
	expireFor(shardapi.OrderRetention)
	checkIndexTime(t, loadTestState(t, db), db, 0, 1)
	expireFor(24*time.Hour + expiryStep)
	checkIndexTime(t, s, db, 0, 0)
	testutil.RequireNoError(t, db.Scan([]byte{tableIndex}, []byte{tableFilters + 1}, func(key, _ []byte) (bool, error) {
		t.Errorf("key %q remains", key)
		return true, nil
	}))
}
