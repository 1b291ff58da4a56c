package simulation

import (
	"testing"
	"time"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/shard/shardapi"
	"heliotrope.example/mtca/internal/sim/simenv"
)

func TestOrderWhoseFinalizationWasLostGetsNoSecondLeaf(t *testing.T) {
	s := startScenario(t)
	var ready *order
	s.prepareOrder(shardapi.AccountID{}, func(o *order) { ready = o })
	s.waitUntil("an order is ready", s.isIdle)
	s.Run(time.Second)
	backups := make(map[*node]*simenv.Disk)
	for _, n := range s.shard.nodes {
		backups[n] = n.Disk.Clone()
	}
	leader := s.process.DialLeader(s.shard.listNames())
	finalize := func() (state *shardapi.OrderState) {
		for range 10 {
			request := s.makeFinalization(ready, s.process.Now())
			request.WaitMilliseconds = uint16(shardapi.MaxWait.Milliseconds())
			shardapi.FinalizeOrder.Go(leader, request, callTimeout, func(reply *shardapi.OrderReply, err error) {
				if err == nil {
					state = reply.State
				}
			})
			if s.Run(callTimeout); state != nil {
				return state
			}
		}
		t.Fatalf("the shard does not answer\n%s", s.describeNodes())
		return nil
	}
	if status := finalize().CurrentStatus(); status != acme.StatusValid {
		t.Fatalf("the order is %s before the loss, expected valid", status)
	}
	restartWithDisks(s.shard.nodes, func(n *node) *simenv.Disk { return backups[n] })
	s.Run(10 * time.Second)
	s.overrideDataLoss(s.shard)
	if state := finalize(); state.CurrentStatus() != acme.StatusInvalid || state.Finalization.Stage != shardapi.FinalizationNone {
		t.Errorf("the order is %s with %+v after the loss, expected invalid without an entry", state.CurrentStatus(), state.Finalization)
	}
}
