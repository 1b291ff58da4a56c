package logstore

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"

	"heliotrope.example/mtca/internal/api/sequencerapi"
	"heliotrope.example/mtca/internal/tilestore"
)

// Repair replaces one file in which a read has found corruption, if there is one. The files take turns, so
// that one which the source is missing blocks no other.
func (c *Copier) Repair(done func(error)) {
	var repairs []func()
	for _, log := range c.Store.listLogs() {
		for _, number := range log.Tiles.Repairer.CorruptSegments() {
			repairs = append(repairs, func() { c.repairSegment(log, number, done) })
		}
		for _, tileIndex := range log.Tiles.Repairer.CorruptBundles() {
			repairs = append(repairs, func() { c.repairBundle(log, tileIndex, done) })
		}
		if start, end := log.Batches.getCorruptRange(); start < end {
			repairs = append(repairs, func() { c.repairBatches(log, done) })
		}
	}
	if len(repairs) == 0 {
		done(nil)
		return
	}
	repairs[c.Store.repairCount.Add(1)%uint64(len(repairs))]()
}

func (c *Copier) repairSegment(log *Log, number uint64, done func(error)) {
	c.Store.options.Logger.Warn("repairing a corrupt segment", "log_number", log.Number, "segment", number)
	repair := log.Tiles.Repairer.StartRepair(number)
	c.fetchBundles(log, number*log.Tiles.SegmentSize(), (number+1)*log.Tiles.SegmentSize(), repair.AddBundle, func(err error) {
		c.run(func() error {
			if err == nil {
				err = repair.Commit()
			}
			return errors.Join(err, repair.Close())
		}, done)
	})
}

func (c *Copier) repairBundle(log *Log, tileIndex uint64, done func(error)) {
	c.Store.options.Logger.Warn("repairing a corrupt bundle of the tail file", "log_number", log.Number, "tile_index", tileIndex)
	c.fetchBundles(log, tileIndex*tilestore.TileWidth, (tileIndex+1)*tilestore.TileWidth, func(bundle []byte) error {
		return log.Tiles.Repairer.RepairBundle(tileIndex, bundle)
	}, done)
}

// fetchBundles fetches the full tiles of entries [start, end), and calls consume off the loop with each bundle in order.
func (c *Copier) fetchBundles(log *Log, start, end uint64, consume func(bundle []byte) error, done func(error)) {
	c.fetchEntries(log, start, end, func(index uint64, reply *sequencerapi.EntriesReply) (uint64, error) {
		if len(reply.SegmentRoots) > 0 {
			return 0, fmt.Errorf("the source has pruned segment %d", start/log.Tiles.SegmentSize())
		}
		for _, tile := range reply.Tiles {
			if err := consume(tile.Bundle); err != nil {
				return 0, err
			}
			index += tilestore.TileWidth
		}
		return index, nil
	}, done)
}

var errFileComplete = errors.New("the records fill a file")

// repairBatches writes one file, even if [start, end) also covers missing ones.
func (c *Copier) repairBatches(log *Log, done func(error)) {
	var records []*sequencerapi.BatchRecord
	runSteps(done, func(next func(error)) {
		c.run(log.Batches.completeCorruptTail, next)
	}, func(next func(error)) {
		start, end := log.Batches.getCorruptRange()
		c.Store.options.Logger.Warn("repairing corrupt batch records", "log_number", log.Number, "start", start, "end", end)
		c.fetchBatches(log, start, end, func(record *sequencerapi.BatchRecord) error {
			if len(records) == recordsPerFile {
				return errFileComplete
			}
			if record.Start < start || record.End > end { // A reader may have the records from before a rollback.
				return fmt.Errorf("the source's batch [%d, %d) crosses the bounds of the file [%d, %d)", record.Start, record.End, start, end)
			}
			records = append(records, record)
			return nil
		}, func(expiredSize uint64) error {
			records = nil
			return log.Batches.expireCorruptFile(expiredSize)
		}, func(err error) {
			if errors.Is(err, errFileComplete) {
				err = nil
			}
			next(err)
		})
	}, func(next func(error)) {
		c.run(func() error { return log.Batches.rewriteCorruptFile(records) }, next)
	})
}

// recordCorruption marks file for repair if err reports corruption, and returns err.
func (s *BatchStore) recordCorruption(file *batchFile, err error) error {
	if errors.Is(err, tilestore.ErrCorrupt) {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		if !slices.Contains(s.files, s.corrupt) {
			s.corrupt = file
		}
	}
	return err
}

// getCorruptRange returns the indexes of the file that is marked for repair, or an empty range.
func (s *BatchStore) getCorruptRange() (start, end uint64) {
	end = s.End()
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	position := slices.Index(s.files, s.corrupt)
	if position < 0 {
		return 0, 0
	}
	if position+1 < len(s.files) {
		end = s.files[position+1].start
	}
	return s.corrupt.start, end
}

// completeCorruptTail ends the appends to the file that is marked for repair, so that it can be replaced.
func (s *BatchStore) completeCorruptTail() error {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	if start, end := s.getCorruptRange(); start < end && start == s.files[len(s.files)-1].start {
		return s.completeTail()
	}
	return nil
}

// expireCorruptFile is DeleteBefore for an index that the source of a repair has reported. The corrupt
// file cannot be written again from its start, so its records from index on become a missing file.
func (s *BatchStore) expireCorruptFile(index uint64) error {
	s.writeMutex.Lock()
	s.mutex.Lock()
	var err error
	if position := slices.Index(s.files, s.corrupt); position >= 0 && position+1 < len(s.files) && !s.corrupt.isMissing && s.corrupt.start < index {
		s.corrupt.isMissing = true
		err = s.fs.Remove(s.formatPath(s.corrupt.start))
	}
	s.mutex.Unlock()
	s.writeMutex.Unlock()
	if errors.Is(err, fs.ErrNotExist) {
		err = nil
	}
	return errors.Join(err, s.DeleteBefore(index))
}

// rewriteCorruptFile replaces the file that is marked for repair by one with its first records. Every
// node encodes a record alike, so a concurrent read finds its frame in either.
func (s *BatchStore) rewriteCorruptFile(records []*sequencerapi.BatchRecord) error {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	start, end := s.getCorruptRange()
	// The file may have expired meanwhile, or have become the last one again.
	if s.failure != nil || start == end || len(records) == 0 || records[0].Start != start || start == s.files[len(s.files)-1].start {
		return s.failure
	}
	err := replaceFile(s.fs, s.formatPath(start), func(file io.WriterAt) (err error) {
		for i, offset := 0, int64(len(fileMagic)); i < len(records) && err == nil; i++ {
			var written frame
			written, err = writeFrame(file, offset, records[i].Start, records[i].End, records[i])
			offset = written.nextOffset()
		}
		return err
	})
	if err != nil {
		return fmt.Errorf("rewriting %s: %w", s.formatPath(start), err)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	repaired, position := s.corrupt, slices.Index(s.files, s.corrupt)
	s.corrupt = nil
	repaired.frames, repaired.isMissing = nil, false
	if repairedEnd := records[len(records)-1].End; repairedEnd < end {
		s.markMissing(position+1, repairedEnd)
	}
	return nil
}

// NeedsRepair reports whether a read has found corruption that Copier.Repair can replace.
func (s *Store) NeedsRepair() bool {
	return slices.ContainsFunc(s.listLogs(), func(log *Log) bool {
		start, end := log.Batches.getCorruptRange()
		return start < end || len(log.Tiles.Repairer.CorruptSegments()) > 0 || len(log.Tiles.Repairer.CorruptBundles()) > 0
	})
}
