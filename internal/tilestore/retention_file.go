package tilestore

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"

	"heliotrope.example/mtca/internal/durablefile"
	"heliotrope.example/mtca/internal/retention"
)

// The retention file contains what pruning and archiving must remember. Both have to work on a full disk, so the file has
// two slots of a fixed size, which are overwritten alternately. Without an intact slot, as in a store of an earlier
// release, no entry has an age, and a segment without a file below the last consecutive files counts as archived.
const (
	retentionName       = "retention"
	retentionSlotSize   = 16384
	retentionHeaderSize = 3*8 + 1 + 2
	maxSkippedCount     = (retentionSlotSize - retentionHeaderSize - retention.MaxEncodedSize - checksumSize) / 8
)

// unknownSegment is stored as zeros, because the field is incremented.
const unknownSegment = math.MaxUint64

// PruningState is what the store's maintenance keeps across restarts.
type PruningState struct {
	// Ages has the indexes of the entries as its positions.
	Ages retention.Timeline
	// ReleasedIndex is an index below which the durable state of the store's owner needs no entry.
	ReleasedIndex uint64
}

// retentionRecord is the content of a slot.
type retentionRecord struct {
	sequence uint64 // selects the slot; 0 if there is no record
	pruning  PruningState
	// The segments below archivedEnd are in the archive or pruned, except the skipped ones, which are in order.
	archivedEnd uint64
	skipped     []uint64
	// firstStoredSegment is where the last SkipTo ended, or 0. In a record of an earlier release it is unknownSegment.
	firstStoredSegment uint64
}

// retentionFile is safe for concurrent use, but its writers hold logWriter.syncMutex.
type retentionFile struct {
	directory directory
	mutex     sync.Mutex
	record    retentionRecord
}

func (r *retentionRecord) marshal() []byte {
	timeline, slot := r.pruning.Ages.Marshal(), make([]byte, 0, retentionSlotSize)
	for _, field := range []uint64{r.sequence, r.pruning.ReleasedIndex, r.archivedEnd} {
		slot = binary.BigEndian.AppendUint64(slot, field)
	}
	slot = binary.BigEndian.AppendUint16(append(slot, byte(len(r.skipped))), uint16(len(timeline)))
	for _, number := range r.skipped {
		slot = binary.BigEndian.AppendUint64(slot, number)
	}
	if slot = append(slot, timeline...); len(slot)+8 <= retentionSlotSize-checksumSize {
		slot = binary.BigEndian.AppendUint64(slot, r.firstStoredSegment+1)
	}
	return appendChecksum(slot[:retentionSlotSize-checksumSize], 0, 0)
}

func parseRetentionSlot(slot []byte) (record retentionRecord, err error) {
	body, isIntact := verifyChecksum(slot, 0)
	if !isIntact || len(slot) != retentionSlotSize {
		return record, fmt.Errorf("%w: a slot of the retention file fails its checksum", ErrCorrupt)
	}
	skippedCount, timelineSize := int(body[24]), int(binary.BigEndian.Uint16(body[25:]))
	if skippedCount > maxSkippedCount || timelineSize > retention.MaxEncodedSize {
		return record, fmt.Errorf("%w: the retention file has %d skipped segments and a timeline of %d bytes", ErrCorrupt, skippedCount, timelineSize)
	}
	record.sequence = binary.BigEndian.Uint64(body)
	record.pruning.ReleasedIndex = binary.BigEndian.Uint64(body[8:])
	record.archivedEnd = binary.BigEndian.Uint64(body[16:])
	for body = body[retentionHeaderSize:]; len(record.skipped) < skippedCount; body = body[8:] {
		record.skipped = append(record.skipped, binary.BigEndian.Uint64(body))
	}
	if record.firstStoredSegment = unknownSegment; len(body) >= timelineSize+8 {
		record.firstStoredSegment = binary.BigEndian.Uint64(body[timelineSize:]) - 1
	}
	record.pruning.Ages, err = retention.ParseTimeline(body[:timelineSize])
	return record, err
}

// load reads the intact slot with the higher sequence number.
func (f *retentionFile) load() error {
	data, err := f.directory.readFile(retentionName)
	for slot := range slices.Chunk(data, retentionSlotSize) {
		if record, err := parseRetentionSlot(slot); err == nil && record.sequence > f.record.sequence {
			f.record = record
		}
	}
	return err
}

func (f *retentionFile) get() retentionRecord {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.record
}

func (f *retentionFile) set(record retentionRecord) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.record = record
}

// write makes record the current one, and durable unless it fails. A missing file, or one with a bad block, is replaced.
//
// Recovery: a crash leaves the previous record in the other slot. The next write after a failure uses the same slot again.
func (f *retentionFile) write(record retentionRecord) error {
	f.set(record)
	record.sequence++
	slot := record.marshal()
	var err error
	if record.sequence == 1 || durablefile.IsMissing(f.directory.fs, f.directory.join(retentionName)) || f.overwriteSlot(record.sequence%2, slot) != nil {
		err = f.directory.writeFile(retentionName, slices.Concat(slot, slot))
	}
	if err == nil {
		f.set(record)
	}
	return err
}

func (f *retentionFile) overwriteSlot(index uint64, slot []byte) error {
	file, err := f.directory.fs.OpenReadWrite(f.directory.join(retentionName), writeCategory)
	if err != nil {
		return err
	}
	if _, err = file.WriteAt(slot, int64(index)*retentionSlotSize); err == nil {
		err = file.SyncData()
	}
	return errors.Join(err, file.Close())
}

// GetPruningState returns the state of the last SavePruningState, which may precede Open.
func (s *Store) GetPruningState() PruningState { return s.segments.retention.get().pruning }

// SavePruningState makes state durable. It needs no free space, and also works after a failed write.
func (s *Store) SavePruningState(state PruningState) error {
	return s.writer.runReclaim(func() error {
		record := s.segments.retention.get()
		record.pruning = state
		return s.segments.retention.write(record)
	})
}

// isArchived reports whether a segment that is not pruned may have no file.
func (r *retentionRecord) isArchived(number uint64) bool {
	return number < r.archivedEnd && !slices.Contains(r.skipped, number)
}

// addArchived forgets the oldest skipped segments beyond maxSkippedCount, whose loss the probes of the archive then find.
func (r *retentionRecord) addArchived(number, prunedCount uint64) {
	skipped := slices.DeleteFunc(slices.Clone(r.skipped), func(other uint64) bool { return other == number || other < prunedCount })
	for other := max(r.archivedEnd, prunedCount); other < number; other++ {
		skipped = append(skipped, other)
	}
	r.archivedEnd = max(r.archivedEnd, number+1)
	r.skipped = skipped[max(0, len(skipped)-maxSkippedCount):]
}
