package shard

import (
	"strings"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/api/shardapi"
	"heliotrope.example/mtca/internal/raftgroup"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/sim/simenv"
	"heliotrope.example/mtca/mtc"
)

func newTwoCAFixture(t *testing.T) *fixture {
	f := newFixture(t)
	f.second = &fakeSequencer{epoch: shardapi.MakeEpoch(1, 0)}
	f.environment.AddMachine("ca-2-sequencer", rpc.RoleSequencer, func(p *simenv.Process) func() {
		f.second.register(p.Mux, p)
		return nil
	}).Start()
	f.restartShard()
	return f
}

func (f *fixture) finalizeForCA(name string, caIndex int) (*shardapi.Order, error) {
	order := f.createReadyOrder(name)
	request := f.newFinalizeRequest(order, shardapi.FinalizationSequenced, "key")
	request.CAIndex = caIndex
	_, err := tryCall(f, shardapi.FinalizeOrder, request)
	f.environment.Run(time.Second)
	return order, err
}

func TestEachCAReceivesItsOwnEntries(t *testing.T) {
	f := newTwoCAFixture(t)
	f.stalled = true
	first, _ := f.finalizeForCA("a.test", 0)
	second, _ := f.finalizeForCA("b.test", 1)
	f.checkStatus(first, acme.StatusProcessing)
	f.checkStatus(second, acme.StatusValid)
	f.stalled = false
	f.restartShard()
	for caIndex, order := range []*shardapi.Order{first, second} {
		state := f.checkStatus(order, acme.StatusValid).State
		found := call(f, shardapi.FindIssuance, &shardapi.SerialRequest{Serial: mtc.NewSerial(1, 0), CAIndex: caIndex}).Issuance
		if shardapi.GetCAIndex(state.Finalization.Position.Epoch) != caIndex || state.Serial != mtc.NewSerial(1, 0) || found.Order != order.ID {
			t.Errorf("CA %d: the order is %+v, and its serial number has the record %+v", caIndex, state, found)
		}
	}
	if _, err := f.finalizeForCA("c.test", shardapi.MaxCACount); err == nil {
		t.Error("the shard accepted a CA index beyond the limit")
	}
}

func TestEntriesWaitForAnUnknownCAAndFailWithARetiredOne(t *testing.T) {
	f := newTwoCAFixture(t)
	sequencers := f.shard.config.Sequencers
	f.shard.SetSequencers(sequencers[:1])
	order, _ := f.finalizeForCA("a.test", 1)
	f.checkStatus(order, acme.StatusProcessing)
	f.shard.SetSequencers(sequencers)
	f.environment.Run(time.Second)
	f.checkStatus(order, acme.StatusValid)

	f.second.stalled = true
	late, _ := f.finalizeForCA("b.test", 1)
	f.shard.SetSequencers([]Sequencer{sequencers[0], {IsRetired: true}})
	f.environment.Run(time.Second)
	f.checkStatus(late, acme.StatusInvalid)
	f.checkStatus(order, acme.StatusValid)
}

func TestHistoryCheckCoversEveryCA(t *testing.T) {
	for name, lose := range map[string]func(*fakeSequencer){
		"entry": func(second *fakeSequencer) { second.leaves = append(second.leaves, mtc.Hash{1}) },
		"log":   func(second *fakeSequencer) { second.lostLogNumber = 1 },
	} {
		t.Run(name, func(t *testing.T) {
			f := newTwoCAFixture(t)
			f.machine.CutPower()
			lose(f.second)
			f.positionError = rpc.ErrUnavailable // The first CA's outage must not hide the second one's evidence.
			f.machine.Start()
			f.environment.Run(5 * time.Second)
			if status := f.shard.replica.Status(); status.Leader || !strings.HasSuffix(status.Reason, raftgroup.OverrideAdvice) {
				t.Fatalf("the status is %+v, expected a request for an override", status)
			}
			f.positionError, f.second.withholdsOutcomes = nil, true
			f.shard.replica.OverrideRestartRule()
			f.environment.Run(5 * time.Second)
			order, _ := f.finalizeForCA("a.test", 1)
			position := call(f, shardapi.GetOrder, &shardapi.OrderRequest{ID: order.ID}).State.Finalization.Position
			if expected := (shardapi.Position{Epoch: shardapi.MakeEpoch(1, 1)}); position != expected {
				t.Errorf("the entry after the override has the position %+v, expected %+v", position, expected)
			}
		})
	}
}

// The shard stores the shares, so it must serve before the frontends can accept the retirement.
func TestRetirementOfALostCAEndsTheHistoryCheck(t *testing.T) {
	f := newTwoCAFixture(t)
	f.positionError = rpc.ErrUnavailable
	f.machine.CutPower()
	f.machine.Start()
	f.environment.Run(time.Minute)
	if status := f.shard.replica.Status(); status.Ready || !strings.Contains(status.Reason, "reload the shards with its retirement") {
		t.Fatalf("the status is %+v, expected a wait with the advice to retire the CA", status)
	}
	f.shard.SetSequencers([]Sequencer{{IsRetired: true}, f.shard.config.Sequencers[1]})
	f.environment.Run(5 * time.Second)
	order, _ := f.finalizeForCA("a.test", 1)
	f.checkStatus(order, acme.StatusValid)
}

// The first CA is lost under load, and the operator gives its names to the second.
func TestFullBacklogOfOneCAStopsNoOtherCA(t *testing.T) {
	f := newTwoCAFixture(t)
	f.stalled = true
	f.createReadyOrder("a.test")
	f.fillBacklog()
	f.environment.Run(2 * maxBacklogAge)
	order, _ := f.finalizeForCA("second.test", 1)
	f.checkStatus(order, acme.StatusValid)
	reply := call(f, shardapi.GetAccount, &shardapi.AccountRequest{WithDiversions: true})
	if first := reply.GetBacklog(0); !first.IsFull || first.StallTime < maxBacklogAge || reply.GetBacklog(1) != (shardapi.Backlog{}) {
		t.Errorf("the backlogs are %+v, expected a full, stalled one and an empty one", reply.Backlogs)
	}
}
