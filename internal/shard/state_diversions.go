package shard

import (
	"slices"
	"time"

	"heliotrope.example/mtca/internal/shard/shardapi"
	"heliotrope.example/mtca/internal/writebuffer"
)

// maxDiversionCount bounds the different sets of shards that were down.
const maxDiversionCount = 32

func (s *state) recordDiversion(batch *writebuffer.Buffer, now time.Time, workingShards []uint16) error {
	if len(workingShards) == 0 {
		return nil
	}
	others := slices.DeleteFunc(s.metadata.Diversions, func(known diversion) bool {
		return slices.Equal(known.WorkingShards, workingShards) || known.hasExpired(time.Unix(s.metadata.ExpiryClock, 0))
	})
	s.metadata.Diversions = append(others[max(len(others)+1-maxDiversionCount, 0):], diversion{workingShards, now.Unix()})
	return s.putMetadata(batch)
}

func (d diversion) hasExpired(now time.Time) bool {
	return now.Sub(time.Unix(d.Time, 0)) > shardapi.OrderLifetime+maxRecordAge
}

func (s *state) listDiversions() (lists [][]uint16) {
	for _, known := range s.metadata.Diversions {
		if !known.hasExpired(s.getTime()) {
			lists = append(lists, known.WorkingShards)
		}
	}
	return lists
}
