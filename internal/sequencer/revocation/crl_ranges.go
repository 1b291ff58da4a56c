package revocation

import (
	"math"
	"time"

	"heliotrope.example/mtca/internal/api/sequencerapi"
	"heliotrope.example/mtca/internal/logstore"
	"heliotrope.example/mtca/internal/sequencer/state"
	"heliotrope.example/mtca/mtc"
)

// rangeChunkEntries is the unit in which the entries of revoked ranges are read and cached.
const rangeChunkEntries = 2048

// rangeMembers contains the serial numbers in revoked ranges that a set of CRLs must cover. Each range lies in one log.
type rangeMembers struct {
	// The log has the entries of logged, whose expiry selects their partition. A lost history may have issued other certificates
	// with the serial numbers of unknown, which therefore belong to all partitions.
	logged, unknown []mtc.SerialRange
	logs            []*logstore.Log // log number n has index n-1
	// hasDeletedRevocations means that state.View.ListUnknownRanges has further members.
	hasDeletedRevocations bool
}

// listRangeMembers omits what had expired crlRetentionSeconds before the Unix time thisUpdate.
func listRangeMembers(view *state.View, ranges []sequencerapi.RevokedRange, thisUpdate int64) (members rangeMembers) {
	events := view.GetEvents()
	for index, log := range view.ListLogs() {
		number := uint16(index + 1)
		members.logs = append(members.logs, view.GetStore(number))
		start := max(log.GetRevocationStart(), events.FindExpiredLandmark(number, thisUpdate-crlRetentionSeconds).Size)
		loggedEnd, unknownEnd := mtc.NewSerial(number, log.Size), mtc.Serial(0)
		if log.IsClosedAfterHalt {
			loggedEnd, unknownEnd = mtc.NewSerial(number, log.CertifiedSize-log.AbandonedCount), mtc.NewSerial(number+1, 0)
		}
		for _, revoked := range ranges {
			// No landmark says when the end of a closed log expires, but its certificates precede the revocation.
			if number < view.GetLogNumber() && revoked.RevokedAt+state.MaxLifetimeSeconds+state.MaxClockSkewSeconds+crlRetentionSeconds < thisUpdate {
				revoked.End = min(revoked.End, mtc.NewSerial(number, events.GetLatestLandmark(number).Size))
			}
			// A range that only passes the end of the log includes no serial number that was never issued. Without IssuedEnd, the readers show that.
			if revoked.End.LogNumber() > number && (log.IssuedEnd != 0 || log.EventEnd != 0) {
				revoked.End = max(log.IssuedEnd, mtc.NewSerial(number, log.Size))
			}
			members.logged = appendRange(members.logged, max(revoked.Start, mtc.NewSerial(number, start)), min(revoked.End, loggedEnd))
			members.unknown = appendRange(members.unknown, max(revoked.Start, loggedEnd), min(revoked.End, unknownEnd))
		}
	}
	members.logged, members.unknown = state.MergeSerialRanges(members.logged), state.MergeSerialRanges(members.unknown)
	return members
}

func appendRange(ranges []mtc.SerialRange, start, end mtc.Serial) []mtc.SerialRange {
	if start >= end {
		return ranges
	}
	return append(ranges, mtc.SerialRange{Start: start, End: end})
}

// rangeReader turns revoked ranges into CRL entries, off the loop.
type rangeReader struct {
	// chunks contains the entries that the last call has read.
	chunks map[mtc.SerialRange][]crlEntry
}

// addEntries adds up to maxEntryCount entries for members to partitions. It marks all as incomplete if it omits a member, also after an error.
func (r *rangeReader) addEntries(partitions *[sequencerapi.CRLPartitionCount]partitionSets, members *rangeMembers, maxEntryCount int) (err error) {
	previous, isIncomplete := r.chunks, members.hasDeletedRevocations
	r.chunks = make(map[mtc.SerialRange][]crlEntry)
	reserveEntries := func(serials mtc.SerialRange, copyCount int) bool {
		if serials.End-serials.Start > mtc.Serial(maxEntryCount/copyCount) {
			isIncomplete = true
			return false
		}
		maxEntryCount -= int(serials.End-serials.Start) * copyCount
		return true
	}
	for _, serials := range members.logged {
		if !reserveEntries(serials, 1) {
			continue
		}
		for chunk := (mtc.SerialRange{End: serials.Start}); chunk.End < serials.End && err == nil; {
			chunk = mtc.SerialRange{Start: chunk.End, End: min(serials.End, chunk.End-chunk.End%rangeChunkEntries+rangeChunkEntries)}
			entries, isCached := previous[chunk]
			if !isCached {
				if entries, err = readCRLEntries(members.logs[chunk.Start.LogNumber()-1], chunk); err != nil {
					break
				}
			}
			r.chunks[chunk] = entries
			for _, entry := range entries {
				partition := &partitions[sequencerapi.SelectCRLPartition(time.Unix(entry.notAfter, 0))]
				partition.rangeEntries = append(partition.rangeEntries, entry)
			}
		}
	}
	for _, serials := range members.unknown {
		if !reserveEntries(serials, len(partitions)) {
			continue
		}
		for serial := serials.Start; serial < serials.End; serial++ {
			for index := range partitions {
				partitions[index].rangeEntries = append(partitions[index].rangeEntries, crlEntry{serial: serial, notAfter: math.MaxInt64 - crlRetentionSeconds})
			}
		}
	}
	for index := range partitions {
		partitions[index].omitsRanges = isIncomplete || err != nil
	}
	return err
}

// readCRLEntries returns an entry without a date for each certificate in serials.
func readCRLEntries(log *logstore.Log, serials mtc.SerialRange) (entries []crlEntry, _ error) {
	logged, err := log.Tiles.ReadEntries(serials.Start.Index(), serials.End.Index())
	for offset, entry := range logged {
		if _, notAfter, err := mtc.ReadEntryValidity(entry); err == nil { // Otherwise it is a null entry.
			entries = append(entries, crlEntry{serial: serials.Start + mtc.Serial(offset), notAfter: notAfter})
		}
	}
	return entries, err
}
