package shard

import (
	"heliotrope.example/mtca/internal/api/shardapi"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/shard/state"
)

func (s *Shard) registerFailureHandlers(mux *rpc.Mux) {
	registerHandler(s, mux, shardapi.RecordFailure, synchronizeAccountWrite[*shardapi.FailureRequest](s, state.CommandRecordFailure), respondEmpty)
	registerHandler(s, mux, shardapi.ListStreaks, synchronizeAccountRead[shardapi.StreakSelection](s), respondOffLoop(s, state.ListStreaks))
	registerHandler(s, mux, shardapi.DeleteStreaks, synchronizeAccountWrite[*shardapi.StreakSelection](s, state.CommandDeleteStreaks), respondEmpty)
}

func respondEmpty[Request any](_ *Request, reply func(*rpc.Empty, error)) error {
	reply(&rpc.Empty{}, nil)
	return nil
}
