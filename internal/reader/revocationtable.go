package reader

import (
	"slices"
	"sync"

	"heliotrope.example/mtca/internal/api/sequencerapi"
	"heliotrope.example/mtca/mtc"
)

// A packed revocation has these fields, from its highest bit: the low chunkBits of the serial number, the reason (8 bits),
// isByOperator, and the Unix time.
const (
	chunkBits, timeBits = 12, 43

	offsetShift, reasonShift = 64 - chunkBits, timeBits + 1
)

// revocationTable contains the revocations of single unexpired certificates, in about 10 bytes each. A chunk of consecutive serial
// numbers has a sorted array without pointers, so millions of scattered ones cost the collector little, and expire chunk by chunk.
type revocationTable struct {
	mutex  sync.RWMutex
	chunks map[mtc.Serial][]uint64 // by serial number without its low chunkBits
	count  int
	// expiredCount counts the revocations that were deleted here, but are still in the event file.
	expiredCount int
	expiredLogs  []sequencerapi.LogHead // as of the last deletion
}

type revocation struct {
	revokedAt    int64
	reason       uint8
	isByOperator bool
}

// findPacked returns the index that serial has, or would have, in its chunk.
func findPacked(chunk []uint64, serial mtc.Serial) (index int, found bool) {
	key := uint64(serial) << offsetShift
	index, _ = slices.BinarySearch(chunk, key)
	return index, index < len(chunk) && chunk[index]>>offsetShift == key>>offsetShift
}

func (t *revocationTable) put(added *sequencerapi.Revocation) {
	packed := uint64(added.Serial)<<offsetShift | uint64(uint8(added.Reason))<<reasonShift | uint64(min(max(added.RevokedAt, 0), 1<<timeBits-1))
	if added.IsByOperator {
		packed |= 1 << timeBits
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.chunks == nil {
		t.chunks = make(map[mtc.Serial][]uint64)
	}
	chunk := t.chunks[added.Serial>>chunkBits]
	if index, found := findPacked(chunk, added.Serial); found {
		chunk[index] = packed
	} else {
		t.chunks[added.Serial>>chunkBits] = slices.Insert(chunk, index, packed)
		t.count++
	}
}

func (t *revocationTable) get(serial mtc.Serial) (revocation, bool) {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	chunk := t.chunks[serial>>chunkBits]
	index, found := findPacked(chunk, serial)
	if !found {
		return revocation{}, false
	}
	packed := chunk[index]
	return revocation{revokedAt: int64(packed % (1 << timeBits)), reason: uint8(packed >> reasonShift), isByOperator: packed&(1<<timeBits) != 0}, true
}

func (t *revocationTable) deleteExpired(logs []sequencerapi.LogHead) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.expiredLogs = logs
	for key, chunk := range t.chunks {
		deletedCount := 0
		for deletedCount < len(chunk) && isExpired(logs, key<<chunkBits|mtc.Serial(chunk[deletedCount]>>offsetShift)) {
			deletedCount++
		}
		t.count -= deletedCount
		t.expiredCount += deletedCount
		if t.chunks[key] = chunk[deletedCount:]; deletedCount == len(chunk) {
			delete(t.chunks, key)
		}
	}
}

// addExpiredCount counts members of expired sets like expired revocations, so that they too cause a compaction.
func (t *revocationTable) addExpiredCount(memberCount int) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.expiredCount += memberCount
}

// takeExpiredMajority returns the logs of the last deletion if at least half of the stored revocations
// have expired, and then resets their count.
func (t *revocationTable) takeExpiredMajority() (logs []sequencerapi.LogHead, isMajority bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.expiredCount == 0 || t.expiredCount < t.count {
		return nil, false
	}
	t.expiredCount = 0
	return t.expiredLogs, true
}
