package logstore

import (
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"heliotrope.example/mtca/internal/durablefile"
	"heliotrope.example/mtca/internal/sequencer/sequencerapi"
	"heliotrope.example/mtca/internal/tilestore"
)

// Repair replaces one file in which a read has found damage, if there is one.
func (c *Copier) Repair(done func(error)) {
	for _, log := range c.Store.listLogs() {
		if numbers := log.Tiles.CorruptSegments(); len(numbers) > 0 {
			c.Store.options.Logger.Warn("repairing a corrupt segment", "log_number", log.Number, "segment", numbers[0])
			c.repairSegment(log, numbers[0], done)
			return
		}
		if start, end := log.Batches.getDamagedRange(); start < end {
			c.Store.options.Logger.Warn("repairing corrupt batch records", "log_number", log.Number, "start", start, "end", end)
			c.repairBatches(log, start, end, done)
			return
		}
	}
	done(nil)
}

func (c *Copier) repairSegment(log *Log, number uint64, done func(error)) {
	start, end := number*log.Tiles.SegmentSize(), (number+1)*log.Tiles.SegmentSize()
	bundles := make(map[uint64][]byte)
	runSteps(done, func(next func(error)) {
		c.fetchEntries(log, start, end, func(index uint64, reply *sequencerapi.EntriesReply) (uint64, error) {
			for _, tile := range reply.Tiles {
				bundles[index/tilestore.TileWidth] = tile.Bundle
				index += tilestore.TileWidth
			}
			return index, nil
		}, next)
	}, func(next func(error)) {
		c.run(func() error {
			return log.Tiles.RepairSegment(number, func(tileIndex uint64) ([]byte, error) { return bundles[tileIndex], nil })
		}, next)
	})
}

var errFileComplete = errors.New("the records fill a file")

// repairBatches writes one file, even if [start, end) also covers missing ones.
func (c *Copier) repairBatches(log *Log, start, end uint64, done func(error)) {
	var records []*sequencerapi.BatchRecord
	runSteps(done, func(next func(error)) {
		c.fetchBatches(log, start, end, func(record *sequencerapi.BatchRecord) error {
			if len(records) == recordsPerFile {
				return errFileComplete
			}
			records = append(records, record)
			return nil
		}, func(err error) {
			if errors.Is(err, errFileComplete) {
				err = nil
			}
			next(err)
		})
	}, func(next func(error)) {
		c.run(func() error { return log.Batches.rewriteDamagedFile(records) }, next)
	})
}

// recordDamage marks file for repair if err reports corruption, and returns err.
func (s *BatchStore) recordDamage(file *batchFile, err error) error {
	if errors.Is(err, tilestore.ErrCorrupt) {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		if !slices.Contains(s.files, s.damaged) {
			s.damaged = file
		}
	}
	return err
}

// getDamagedRange returns the indexes of the file that is marked for repair, or an empty range.
func (s *BatchStore) getDamagedRange() (start, end uint64) {
	end = s.End()
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	position := slices.Index(s.files, s.damaged)
	if position < 0 {
		return 0, 0
	}
	if position+1 < len(s.files) {
		end = s.files[position+1].start
	}
	return s.damaged.start, end
}

// rewriteDamagedFile overwrites the file that is marked for repair with its first records. Every
// node encodes a record alike, so intact frames keep their bytes, and a crash adds no damage.
func (s *BatchStore) rewriteDamagedFile(records []*sequencerapi.BatchRecord) error {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	start, end := s.getDamagedRange()
	if s.failure != nil || start == end || records[0].Start != start { // The file may have expired meanwhile.
		return s.failure
	}
	file, err := s.fs.OpenReadWrite(s.formatPath(start), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.WriteAt([]byte(fileMagic), 0)
	for i, offset := 0, int64(len(fileMagic)); i < len(records) && err == nil; i++ {
		var written frame
		written, err = writeFrame(file, offset, records[i].Start, records[i].End, records[i])
		offset = written.nextOffset()
	}
	if err := errors.Join(err, file.Sync(), file.Close(), durablefile.SyncDirectory(s.fs, s.directory)); err != nil {
		return fmt.Errorf("rewriting %s: %w", s.formatPath(start), err)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	repaired, position := s.damaged, slices.Index(s.files, s.damaged)
	s.damaged = nil
	if position+1 < len(s.files) {
		repaired.frames, repaired.isMissing = nil, false
		if repairedEnd := records[len(records)-1].End; repairedEnd < end {
			s.markMissing(position+1, repairedEnd)
		}
	}
	return nil
}

// NeedsRepair reports whether a read has found damage that Copier.Repair can replace.
func (s *Store) NeedsRepair() bool {
	return slices.ContainsFunc(s.listLogs(), func(log *Log) bool {
		start, end := log.Batches.getDamagedRange()
		return start < end || len(log.Tiles.CorruptSegments()) > 0
	})
}
