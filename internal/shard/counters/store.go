package counters

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"maps"
	"time"

	"heliotrope.example/mtca/internal/writebuffer"
)

// A record's key is the prefix, the second of its expiry (8 bytes), its kind, and its key or event ID (8 bytes). Its value is
// the expiry and record.value (8 bytes each). New records thus mostly follow the old ones, and expiry is a range delete.
// The prefix alone is the key of store.offset.
const (
	kindRecord = 0 // a counter or a receipt
	kindHold   = 1

	keySize, valueSize = 1 + 8 + 1 + 8, 8 + 8
)

const (
	// partitionCount bounds the time for which one sweep occupies the event loop: 1 ms with 10 million records.
	partitionCount = 256
	// minSweepSize is the size below which growth starts no sweep of a partition.
	minSweepSize = 256
)

type record struct {
	expiry time.Duration // on the clock of store.now
	value  uint64
}

type partition struct {
	records map[uint64]record
	// sweptSize is the size after the last sweep, and peakSize the highest for which the map has allocated memory.
	sweptSize, peakSize int
}

// store keeps every unexpired record in memory and in the database, so that no command reads the disk.
type store struct {
	prefix byte
	// now never decreases. It is the shard's time since the Unix epoch, plus offset, the sum of that time's steps back.
	now, offset time.Duration

	partitions [partitionCount]partition
	holds      map[uint64]record // by event ID
	sweepCount uint8             // selects the partition that the next change of the time sweeps

	key   [keySize]byte
	value [valueSize]byte
}

func (s *store) load(reader writebuffer.Reader, prefix byte, shardTime time.Time) error {
	*s = store{prefix: prefix, holds: make(map[uint64]record)}
	offset, err := reader.Get([]byte{prefix})
	if err != nil {
		return err
	}
	if len(offset) == 8 {
		s.offset = time.Duration(binary.BigEndian.Uint64(offset))
	}
	s.now = s.convertTime(shardTime)
	// Filling one map at a time keeps it in the CPU's cache.
	var lists [partitionCount][]loadedRecord
	err = reader.Scan(bytes.Clone(s.makeKey(0, 0, record{expiry: s.now})), []byte{prefix + 1}, func(key, value []byte) (bool, error) {
		return true, s.loadRecord(&lists, key, value)
	})
	for i := range lists {
		p := &s.partitions[i]
		p.records, p.sweptSize = make(map[uint64]record, len(lists[i])), len(lists[i])
		for _, loaded := range lists[i] {
			p.records[loaded.key] = loaded.record
		}
		lists[i] = nil
	}
	return err
}

type loadedRecord struct {
	key uint64
	record
}

func (s *store) loadRecord(lists *[partitionCount][]loadedRecord, key, value []byte) error {
	if len(key) != keySize || len(value) != valueSize {
		return fmt.Errorf("rate limit record %x has a key of %d bytes and a value of %d, expected %d and %d", key, len(key), len(value), keySize, valueSize)
	}
	id := binary.BigEndian.Uint64(key[keySize-8:])
	loaded := record{time.Duration(binary.BigEndian.Uint64(value)), binary.BigEndian.Uint64(value[8:])}
	switch {
	case loaded.expiry <= s.now:
	case key[keySize-9] == kindHold:
		s.holds[id] = loaded
	default:
		lists[id%partitionCount] = append(lists[id%partitionCount], loadedRecord{id, loaded})
	}
	return nil
}

func (s *store) convertTime(shardTime time.Time) time.Duration {
	return max(time.Duration(shardTime.Unix())*time.Second+s.offset, s.now)
}

func (s *store) setTime(batch *writebuffer.Buffer, shardTime time.Time) {
	s.sweepCount++
	s.sweepPartition(&s.partitions[s.sweepCount])
	if stepBack := s.now - (time.Duration(shardTime.Unix())*time.Second + s.offset); stepBack > 0 {
		s.offset += stepBack
		batch.Set([]byte{s.prefix}, binary.BigEndian.AppendUint64(nil, uint64(s.offset)))
	}
	s.now = s.convertTime(shardTime)
}

// sweepPartition removes the expired records from memory.
func (s *store) sweepPartition(p *partition) {
	p.peakSize = max(p.peakSize, len(p.records))
	maps.DeleteFunc(p.records, func(_ uint64, stored record) bool { return stored.expiry <= s.now })
	if p.sweptSize = len(p.records); p.peakSize > max(4*p.sweptSize, 4*minSweepSize) { // A map never shrinks.
		p.records, p.peakSize = maps.Collect(maps.All(p.records)), p.sweptSize
	}
}

// DeleteExpired removes the expired records from the database.
func (s *store) DeleteExpired(batch *writebuffer.Buffer) {
	batch.DeleteRange([]byte{s.prefix, 0}, s.makeKey(0, 0, record{expiry: s.now}))
}

// Len returns the number of records in memory.
func (s *store) Len() int {
	recordCount := len(s.holds)
	for i := range s.partitions {
		recordCount += len(s.partitions[i].records)
	}
	return recordCount
}

// getRecord returns the record with key, which may be expired, or the zero record.
func (s *store) getRecord(key uint64) record { return s.partitions[key%partitionCount].records[key] }

// putRecord replaces the record with key by next, which may be expired.
func (s *store) putRecord(batch *writebuffer.Buffer, key uint64, next record) {
	p := &s.partitions[key%partitionCount]
	previous := p.records[key]
	isSameSecond := max(previous.expiry, s.now)/time.Second == next.expiry/time.Second
	if previous.expiry > s.now && (next.expiry <= s.now || !isSameSecond) {
		batch.Delete(s.makeKey(kindRecord, key, previous))
	}
	if next.expiry <= s.now {
		delete(p.records, key)
		return
	}
	if p.records[key] = next; len(p.records) > max(2*p.sweptSize, minSweepSize) {
		s.sweepPartition(p)
	}
	// A record that expired at s.now exactly may still be stored under the current second.
	s.writeRecord(batch, kindRecord, key, next, !isSameSecond && next.expiry/time.Second != s.now/time.Second)
}

// writeRecord stores written. isNew means that its key is not stored.
func (s *store) writeRecord(batch *writebuffer.Buffer, kind byte, id uint64, written record, isNew bool) {
	binary.BigEndian.PutUint64(s.value[:], uint64(written.expiry))
	binary.BigEndian.PutUint64(s.value[8:], written.value)
	if isNew {
		batch.Insert(s.makeKey(kind, id, written), s.value[:])
	} else {
		batch.Set(s.makeKey(kind, id, written), s.value[:])
	}
}

// makeKey returns a key that is valid until the next call.
func (s *store) makeKey(kind byte, id uint64, stored record) []byte {
	key := binary.BigEndian.AppendUint64(append(s.key[:0], s.prefix), uint64(stored.expiry/time.Second))
	return binary.BigEndian.AppendUint64(append(key, kind), id)
}
