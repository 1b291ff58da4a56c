package state

import (
	"slices"
	"time"

	"heliotrope.example/mtca/internal/api/shardapi"
	"heliotrope.example/mtca/internal/writebuffer"
)

// maxDiversionCount bounds the different sets of shards that were down.
const maxDiversionCount = 32

func (m *metadataRecord) recordDiversion(batch *writebuffer.Buffer, now time.Time, workingShards []uint16) error {
	if len(workingShards) == 0 {
		return nil
	}
	others := slices.DeleteFunc(m.Diversions, func(known Diversion) bool {
		return slices.Equal(known.WorkingShards, workingShards) || known.hasExpired(time.Unix(m.ExpiryClock, 0))
	})
	m.Diversions = append(others[max(len(others)+1-maxDiversionCount, 0):], Diversion{workingShards, now.Unix()})
	return m.put(batch)
}

func (d Diversion) hasExpired(now time.Time) bool {
	return now.Sub(time.Unix(d.Time, 0)) > shardapi.OrderLifetime+MaxRecordAge
}

func (s *State) ListDiversions() (lists [][]uint16) {
	for _, known := range s.metadata.Diversions {
		if !known.hasExpired(s.metadata.getTime()) {
			lists = append(lists, known.WorkingShards)
		}
	}
	return lists
}
