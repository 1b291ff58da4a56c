package counters

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"heliotrope.example/mtca/internal/writebuffer"
)

const (
	// After serialRecordCount records, goroutines read the rest, each for rangeSeconds of expiries at a time, because a storm
	// leaves 20 million. The simulator's states stay below that count, so only one goroutine reads its disks.
	serialRecordCount = 100_000
	rangeSeconds      = 32
	// stagedRecordCount records are inserted into a partition together.
	stagedRecordCount = 256
)

type loadedRecord struct {
	key uint64
	record
}

// loader fills a store from several goroutines.
type loader struct {
	*store
	reader writebuffer.Reader
	// Each mutex guards a partition, and the last one the reservations.
	mutexes [partitionCount + 1]sync.Mutex
}

func (s *store) load(reader writebuffer.Reader, prefix byte, shardTime time.Time) error {
	*s = store{prefix: prefix, reservations: make(map[uint64]record)}
	for i := range s.partitions {
		s.partitions[i] = newPartition(rand.Uint64())
	}
	offset, err := reader.Get([]byte{prefix})
	if err != nil {
		return err
	}
	if len(offset) == 8 {
		s.offset = time.Duration(binary.BigEndian.Uint64(offset))
	}
	s.now = s.convertTime(shardTime)

	l, end := &loader{store: s, reader: reader}, []byte{prefix + 1}
	next, err := l.loadRange(l.makeSecondKey(uint64(s.now/time.Second)), end, serialRecordCount)
	var workers errgroup.Group
	workers.SetLimit(runtime.GOMAXPROCS(0))
	for next != nil && err == nil {
		lower, upper := next, l.makeSecondKey(binary.BigEndian.Uint64(next[1:])+rangeSeconds)
		workers.Go(func() error {
			_, err := l.loadRange(lower, upper, -1)
			return err
		})
		next, err = l.loadRange(upper, end, 0)
	}
	err = errors.Join(err, workers.Wait())
	for i := range s.partitions {
		workers.Go(func() error {
			s.partitions[i].finishLoad(s.now)
			return nil
		})
	}
	return errors.Join(err, workers.Wait())
}

func (l *loader) makeSecondKey(second uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte{l.prefix}, second)
}

// loadRange loads the records in [lower, upper), up to limit unless that is negative. It returns the key of the next one, or nil.
func (l *loader) loadRange(lower, upper []byte, limit int) (next []byte, err error) {
	var staged [partitionCount + 1][]loadedRecord
	err = l.reader.Scan(lower, upper, func(key, value []byte) (bool, error) {
		if len(key) != keySize || len(value) != valueSize || binary.BigEndian.Uint64(key[1:]) > math.MaxInt64 {
			return false, fmt.Errorf("rate limit record %x has a key of %d bytes and a value of %d, expected %d and %d", key, len(key), len(value), keySize, valueSize)
		}
		if limit--; limit == -1 {
			next = bytes.Clone(key)
			return false, nil
		}
		loaded := loadedRecord{binary.BigEndian.Uint64(key[keySize-8:]), record{time.Duration(binary.BigEndian.Uint64(value)), binary.BigEndian.Uint64(value[8:])}}
		index := int(loaded.key % partitionCount)
		if key[keySize-9] == kindReservation {
			index = partitionCount
		}
		if loaded.expiry > l.now {
			if staged[index] = append(staged[index], loaded); len(staged[index]) == stagedRecordCount {
				l.insertRecords(index, staged[index])
				staged[index] = staged[index][:0]
			}
		}
		return true, nil
	})
	for index, records := range &staged {
		l.insertRecords(index, records)
	}
	return next, err
}

func (l *loader) insertRecords(index int, records []loadedRecord) {
	l.mutexes[index].Lock()
	defer l.mutexes[index].Unlock()
	for _, loaded := range records {
		if index == partitionCount {
			l.reservations[loaded.key] = loaded.record
		} else {
			l.partitions[index].appendRecord(loaded.key, loaded.record)
		}
	}
}
