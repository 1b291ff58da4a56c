package revocation

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"heliotrope.example/mtca/internal/api/sequencerapi"
	"heliotrope.example/mtca/internal/logstore"
	"heliotrope.example/mtca/internal/sequencer/state"
	"heliotrope.example/mtca/mtc"
)

// maxSetCRLEntries bounds the members of revoked sets and ranges that have CRL entries, of about 40 bytes each. The later sets
// are listed as revoked ranges, in at most 16 bytes for each member (journal/incidents.md).
const maxSetCRLEntries = 1 << 20

// partitionSets contains the revoked sets of one CRL partition, oldest first, and its members of revoked ranges.
type partitionSets struct {
	entrySets    []sequencerapi.Event
	rangeSets    []*sequencerapi.RevokedSet
	rangeEntries []crlEntry
	// omitsRanges means that rangeEntries may be missing a certificate.
	omitsRanges bool
}

// assignSets returns the sets among events that CRLs list at the Unix time thisUpdate, by partition, and how many entries they take.
func assignSets(events []sequencerapi.Event, thisUpdate int64, maxEntryCount int) (partitions [sequencerapi.CRLPartitionCount]partitionSets, entryCount int) {
	isFull := false
	for _, event := range events {
		revoked := event.RevokedSet
		if revoked == nil || revoked.NotAfter+crlRetentionSeconds < thisUpdate {
			continue
		}
		partition := &partitions[sequencerapi.SelectCRLPartition(time.Unix(revoked.NotAfter, 0))]
		count := revoked.Serials.Count()
		if isFull = isFull || entryCount+count > maxEntryCount; !isFull {
			entryCount += count
			partition.entrySets = append(partition.entrySets, event)
		} else {
			partition.rangeSets = append(partition.rangeSets, revoked)
		}
	}
	return partitions, entryCount
}

// mergeEntries returns the sorted singles with an entry for each other member of entrySets and rangeEntries.
func (p *partitionSets) mergeEntries(singles []crlEntry, events *logstore.EventIndex) []crlEntry {
	if len(p.entrySets)+len(p.rangeEntries) == 0 {
		return singles
	}
	entries := slices.Clone(singles)
	for _, event := range p.entrySets {
		revoked := event.RevokedSet
		for serial := range revoked.Serials.All() {
			revokedAt, reason := events.FindFirstRevocation(serial, revoked.RevokedAt, events.GetRevocationReason(serial, event.Position, revoked.Reason))
			entries = append(entries, crlEntry{serial, revokedAt, revoked.NotAfter, reason})
		}
	}
	for _, entry := range p.rangeEntries {
		entry.revokedAt, entry.reason = events.FindFirstRevocation(entry.serial, math.MaxInt64, 0)
		entries = append(entries, entry)
	}
	slices.SortStableFunc(entries, func(a, b crlEntry) int { return cmp.Compare(a.serial, b.serial) })
	return slices.CompactFunc(entries, func(a, b crlEntry) bool { return a.serial == b.serial })
}

// mergeRanges returns the sorted union of ranges and rangeSets.
func (p *partitionSets) mergeRanges(ranges []mtc.SerialRange) []mtc.SerialRange {
	blocksByStart, maxCount := make(map[mtc.Serial][]*sequencerapi.SerialBlock), len(ranges)
	for _, revoked := range p.rangeSets {
		blocksByStart[revoked.Serials.Start] = append(blocksByStart[revoked.Serials.Start], &revoked.Serials)
		maxCount += revoked.Serials.CountRanges()
	}
	merged := make([]mtc.SerialRange, 0, maxCount)
	for _, start := range slices.Sorted(maps.Keys(blocksByStart)) { // Nearly sorted input makes the final sort fast.
		for _, block := range blocksByStart[start] {
			for serial := range block.All() {
				if last := len(merged) - 1; last >= 0 && merged[last].End == serial {
					merged[last].End++
				} else {
					merged = append(merged, mtc.SerialRange{Start: serial, End: serial + 1})
				}
			}
		}
	}
	return state.MergeSerialRanges(append(merged, ranges...))
}
