package revocation

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"heliotrope.example/mtca/internal/api/sequencerapi"
	"heliotrope.example/mtca/internal/sequencer/state"
	"heliotrope.example/mtca/mtc"
)

// maxSetCRLEntries bounds the members of revoked sets that have CRL entries, of about 40 bytes each. The later sets
// are listed as revoked ranges, in at most 16 bytes for each member (journal/incidents.md).
const maxSetCRLEntries = 1 << 20

// partitionSets contains the revoked sets of one CRL partition, oldest first.
type partitionSets struct {
	entrySets, rangeSets []*sequencerapi.RevokedSet
}

// assignSets returns the sets among events that CRLs list at the Unix time thisUpdate, by partition.
func assignSets(events []sequencerapi.Event, thisUpdate int64, maxEntryCount int) (partitions [sequencerapi.CRLPartitionCount]partitionSets) {
	entryCount := 0
	for _, event := range events {
		revoked := event.RevokedSet
		if revoked == nil || revoked.NotAfter+crlRetentionSeconds < thisUpdate {
			continue
		}
		partition := &partitions[sequencerapi.SelectCRLPartition(time.Unix(revoked.NotAfter, 0))]
		entryCount += revoked.Serials.Count()
		if entryCount <= maxEntryCount {
			partition.entrySets = append(partition.entrySets, revoked)
		} else {
			partition.rangeSets = append(partition.rangeSets, revoked)
		}
	}
	return partitions
}

// mergeEntries returns the sorted singles with an entry for each other member of entrySets. getTime is
// logstore.EventIndex.GetRevocationTime.
func (p *partitionSets) mergeEntries(singles []crlEntry, getTime func(mtc.Serial, int64) int64) []crlEntry {
	if len(p.entrySets) == 0 {
		return singles
	}
	entries := slices.Clone(singles)
	for _, revoked := range p.entrySets {
		for serial := range revoked.Serials.All() {
			entries = append(entries, crlEntry{serial, getTime(serial, revoked.RevokedAt), revoked.NotAfter, revoked.Reason})
		}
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
