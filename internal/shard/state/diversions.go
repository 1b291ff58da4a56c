package state

import (
	"slices"
	"time"

	"heliotrope.example/mtca/internal/api/shardapi"
	"heliotrope.example/mtca/internal/writebuffer"
)

// maxDiversionCount bounds the different sets of shards that were down.
const maxDiversionCount = 32

func (s *State) recordDiversion(batch *writebuffer.Buffer, now time.Time, workingShards []uint16) error {
	if len(workingShards) == 0 {
		return nil
	}
	others := slices.DeleteFunc(s.metadata.Diversions, func(known Diversion) bool {
		return slices.Equal(known.WorkingShards, workingShards) || known.hasExpired(time.Unix(s.metadata.ExpiryClock, 0))
	})
	s.metadata.Diversions = append(others[max(len(others)+1-maxDiversionCount, 0):], Diversion{workingShards, now.Unix()})
	return s.putMetadata(batch)
}

func (d Diversion) hasExpired(now time.Time) bool {
	return now.Sub(time.Unix(d.Time, 0)) > shardapi.OrderLifetime+MaxRecordAge
}

func (s *State) ListDiversions() (lists [][]uint16) {
	for _, known := range s.metadata.Diversions {
		if !known.hasExpired(s.GetTime()) {
			lists = append(lists, known.WorkingShards)
		}
	}
	return lists
}
