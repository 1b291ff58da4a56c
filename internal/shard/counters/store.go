package counters

import (
	"encoding/binary"
	"time"

	"heliotrope.example/mtca/internal/writebuffer"
)

// A record's key is the prefix, the second of its expiry (8 bytes), its kind, and its key or event ID (8 bytes). Its value is
// the expiry and record.value (8 bytes each). New records thus mostly follow the old ones, and expiry is a range delete.
// The prefix alone is the key of store.offset.
const (
	kindRecord      = 0 // a counter or a receipt
	kindReservation = 1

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

// store keeps every unexpired record in memory and in the database, so that no command reads the disk.
type store struct {
	prefix byte
	// now never decreases. It is the shard's time since the Unix epoch, plus offset, which cancels that time's steps and may be negative.
	now, offset time.Duration

	partitions   [partitionCount]partition
	reservations map[uint64]record // by event ID
	sweepCount   uint8             // selects the partition that the next change of the time sweeps

	key   [keySize]byte
	value [valueSize]byte
}

func (s *store) convertTime(shardTime time.Time) time.Duration {
	return max(time.Duration(shardTime.Unix())*time.Second+s.offset, s.now)
}

func (s *store) setTime(batch *writebuffer.Buffer, shardTime time.Time, clockStep time.Duration) {
	if offset := max(s.offset-clockStep, s.now-time.Duration(shardTime.Unix())*time.Second); offset != s.offset {
		s.offset = offset
		batch.Set([]byte{s.prefix}, binary.BigEndian.AppendUint64(nil, uint64(s.offset)))
	}
	s.now = s.convertTime(shardTime)
}

// DeleteExpired removes the expired records from the database.
func (s *store) DeleteExpired(batch *writebuffer.Buffer) {
	batch.DeleteRange([]byte{s.prefix, 0}, s.makeKey(0, 0, record{expiry: s.now}))
}

// Len returns the number of records in memory.
func (s *store) Len() int {
	recordCount := len(s.reservations)
	for i := range s.partitions {
		recordCount += s.partitions[i].counters.usedCount + s.partitions[i].receipts.usedCount + len(s.partitions[i].others)
	}
	return recordCount
}

// getRecord returns the record with key, which may be expired, or the zero record.
func (s *store) getRecord(key uint64) record { return s.partitions[key%partitionCount].get(key) }

// putRecord replaces the record with key by next, which may be expired.
func (s *store) putRecord(batch *writebuffer.Buffer, key uint64, next record) {
	p := &s.partitions[key%partitionCount]
	previous := p.get(key)
	isSameSecond := max(previous.expiry, s.now)/time.Second == next.expiry/time.Second
	if previous.expiry > s.now && (next.expiry <= s.now || !isSameSecond) {
		batch.Delete(s.makeKey(kindRecord, key, previous))
	}
	if next.expiry <= s.now {
		p.remove(key)
		return
	}
	p.put(key, next, s.now)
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
