package shard

import (
	"errors"
	"testing"

	"heliotrope.example/mtca/internal/api/shardapi"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/sim/simenv"
	"heliotrope.example/mtca/mtc"
)

func TestInvalidOriginsRequestDoesNotHaltTheReplica(t *testing.T) {
	f := newFixture(t)
	f.environment.AddMachine("second-sequencer", rpc.RoleSequencer, func(p *simenv.Process) func() {
		f.caller = p.DialLeader([]string{"shard"})
		return nil
	}).Start()
	call(f, shardapi.ListOrigins, &shardapi.OriginsRequest{Serials: []mtc.Serial{1}})
	leader := f.shard.leader
	for _, serials := range [][]mtc.Serial{nil, {2, 1}, {1, 1 + shardapi.MaxOriginSpan}} {
		_, err := tryCall(f, shardapi.ListOrigins, &shardapi.OriginsRequest{Serials: serials})
		if !errors.Is(err, rpc.ErrRejected) || f.shard.leader != leader {
			t.Fatalf("serials %v: the error is %v and the leadership has ended: %t; expected only a rejection", serials, err, f.shard.leader != leader)
		}
	}
}
