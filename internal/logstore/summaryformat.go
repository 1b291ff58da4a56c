package logstore

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"runtime"
	"slices"

	"heliotrope.example/mtca/internal/api/readerapi"
	"heliotrope.example/mtca/internal/api/sequencerapi"
	"heliotrope.example/mtca/internal/tilestore"
	"heliotrope.example/mtca/internal/tuning"
)

// The summary of a tile uses that its entries have few distinct validity periods, and that those of one shard have consecutive
// sequence numbers. It takes about 4.5 bytes for each entry, in these parts. Integers are big-endian.
//
//	period count (1), run count (1)
//	the offset of the batch record with the first entry in its file, or 0 (4)
//	for each entry, the index of its period, or noSummary (1)
//	for each entry, the index of its run, or noSummary (1)
//	for each entry, readerapi.EntrySummary.Checksum (2)
//	for each period, notBefore and notAfter (8 each)
//	for each run, its shard (2), epoch (2) and first sequence number (8); its entries have consecutive ones
const (
	batchOffsetOffset = 2
	periodIndexOffset = batchOffsetOffset + 4
	runIndexOffset    = periodIndexOffset + tilestore.TileWidth
	checksumOffset    = runIndexOffset + tilestore.TileWidth
	periodTableOffset = checksumOffset + 2*tilestore.TileWidth

	periodSize, runSize = 16, 12
	noSummary           = 255
)

// Summary is what a renewal needs to know about a certified entry.
type Summary struct {
	Entry    readerapi.EntrySummary
	Location sequencerapi.Location
}

func (s Summary) isComplete() bool { return s.Entry.IsKnown() && s.Location.Found }

// segmentSummary contains the summaries of the first entries of a segment. Appending changes no element, so a copy is a snapshot.
type segmentSummary struct {
	encoded []byte
	offsets []uint32  // of each full tile in encoded
	partial []Summary // of the tile that follows those
	// array contains encoded once the segment is complete. It must be reachable during each use of encoded.
	array *tuning.HugeArray[byte]
}

// newCompleteSummary copies encoded out of the heap, where it would count twice.
func newCompleteSummary(encoded []byte, offsets []uint32) *segmentSummary {
	array := tuning.NewHugeArray[byte](len(encoded))
	copy(array.Items, encoded)
	return &segmentSummary{encoded: array.Items, offsets: offsets, array: array}
}

// getCount returns the number of entries that s covers. s may be nil.
func (s *segmentSummary) getCount() uint64 {
	if s == nil {
		return 0
	}
	return uint64(len(s.offsets)*tilestore.TileWidth + len(s.partial))
}

// appendTile adds the summaries of one tile. It omits those that are incomplete, and the 256th distinct period or run.
func (s *segmentSummary) appendTile(summaries *[tilestore.TileWidth]Summary, batchOffset uint32) {
	type run struct {
		first sequencerapi.Location
		count uint64
	}
	var header [periodTableOffset]byte
	periods, runs := make([][2]int64, 0, 16), make([]run, 0, 16)
	for i, summary := range summaries {
		period, location := [2]int64{summary.Entry.NotBefore, summary.Entry.NotAfter}, summary.Location
		periodIndex := slices.Index(periods, period)
		runIndex := slices.IndexFunc(runs, func(r run) bool {
			return r.first.Shard == location.Shard && r.first.Epoch == location.Epoch && r.first.Sequence+r.count == location.Sequence
		})
		if !summary.isComplete() || periodIndex < 0 && len(periods) == noSummary || runIndex < 0 && len(runs) == noSummary {
			header[periodIndexOffset+i], header[runIndexOffset+i] = noSummary, noSummary
			continue
		}
		if periodIndex < 0 {
			periodIndex = len(periods)
			periods = append(periods, period)
		}
		if runIndex < 0 {
			runIndex = len(runs)
			runs = append(runs, run{first: location})
		}
		runs[runIndex].count++
		header[periodIndexOffset+i], header[runIndexOffset+i] = byte(periodIndex), byte(runIndex)
		binary.BigEndian.PutUint16(header[checksumOffset+2*i:], summary.Entry.Checksum)
	}
	header[0], header[1] = byte(len(periods)), byte(len(runs))
	binary.BigEndian.PutUint32(header[batchOffsetOffset:], batchOffset)
	s.offsets = append(s.offsets, uint32(len(s.encoded)))
	s.encoded = append(s.encoded, header[:]...)
	for _, period := range periods {
		s.encoded = binary.BigEndian.AppendUint64(s.encoded, uint64(period[0]))
		s.encoded = binary.BigEndian.AppendUint64(s.encoded, uint64(period[1]))
	}
	for _, run := range runs {
		s.encoded = binary.BigEndian.AppendUint16(s.encoded, run.first.Shard)
		s.encoded = binary.BigEndian.AppendUint16(s.encoded, run.first.Epoch)
		s.encoded = binary.BigEndian.AppendUint64(s.encoded, run.first.Sequence)
	}
}

// parseSegmentSummary copies encoded, which must have tileCount tiles.
func parseSegmentSummary(encoded []byte, tileCount int) (*segmentSummary, error) {
	offsets, offset := make([]uint32, 0, tileCount), 0
	for len(offsets) < tileCount && offset+periodTableOffset <= len(encoded) {
		offsets = append(offsets, uint32(offset))
		offset += periodTableOffset + int(encoded[offset])*periodSize + int(encoded[offset+1])*runSize
	}
	if len(offsets) < tileCount || offset != len(encoded) {
		return nil, fmt.Errorf("%w: %d bytes are not the summaries of %d tiles", tilestore.ErrCorrupt, len(encoded), tileCount)
	}
	return newCompleteSummary(encoded, offsets), nil
}

// findSummary takes the offset of an entry in the segment.
func (s *segmentSummary) findSummary(offset uint64) (summary Summary, found bool) {
	if offset >= s.getCount() {
		return summary, false
	}
	if offset/tilestore.TileWidth == uint64(len(s.offsets)) {
		if stored := s.partial[offset%tilestore.TileWidth]; stored.isComplete() {
			return stored, true
		}
		return summary, false
	}
	defer runtime.KeepAlive(s.array)
	tile, i := s.encoded[s.offsets[offset/tilestore.TileWidth]:], offset%tilestore.TileWidth
	periodIndex, runIndex := tile[periodIndexOffset+i], tile[runIndexOffset+i]
	if periodIndex >= tile[0] || runIndex >= tile[1] {
		return summary, false
	}
	period := tile[periodTableOffset+int(periodIndex)*periodSize:]
	run := tile[periodTableOffset+int(tile[0])*periodSize+int(runIndex)*runSize:]
	precedingCount := bytes.Count(tile[runIndexOffset:][:i], []byte{runIndex})
	summary.Entry = readerapi.EntrySummary{
		NotBefore: int64(binary.BigEndian.Uint64(period)), NotAfter: int64(binary.BigEndian.Uint64(period[8:])),
		Checksum: binary.BigEndian.Uint16(tile[checksumOffset+2*i:]),
	}
	summary.Location = sequencerapi.Location{
		Found: true, Shard: binary.BigEndian.Uint16(run), Epoch: binary.BigEndian.Uint16(run[2:]),
		Sequence: binary.BigEndian.Uint64(run[4:]) + uint64(precedingCount),
	}
	return summary, true
}

// findBatchOffset returns the batchOffset of appendTile for the tile of the entry at offset in the segment, or 0.
func (s *segmentSummary) findBatchOffset(offset uint64) int64 {
	if s == nil || offset/tilestore.TileWidth >= uint64(len(s.offsets)) {
		return 0
	}
	defer runtime.KeepAlive(s.array)
	return int64(binary.BigEndian.Uint32(s.encoded[s.offsets[offset/tilestore.TileWidth]+batchOffsetOffset:]))
}
