package sequencer_test

import (
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/api/sequencerapi"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/sequencer"
	"heliotrope.example/mtca/internal/sequencer/sequencertest"
	"heliotrope.example/mtca/internal/testutil"
)

func TestBlockedKeyIsConfirmedOnlyOnceTheOtherCAHasIt(t *testing.T) {
	var peer atomic.Pointer[rpc.Caller]
	cluster, shard := startCluster(t, sequencertest.Options{Configure: func(config *sequencer.Config) {
		config.ListOtherSequencers = func() []rpc.Caller { return []rpc.Caller{nil, *peer.Load()} }
		peer.CompareAndSwap(nil, new(rpc.Caller))
	}})
	request := &sequencerapi.RevokeRequest{Serial: shard.Issue(1)[0].Serial, Reason: sequencerapi.ReasonKeyCompromise, BlockKey: true}
	peer.Store(new(cluster.Dial(rpc.RoleSequencer, cluster.Readers...))) // They respond to no method of a sequencer.
	if _, err := sequencerapi.Revoke.Call(cluster.Dial(rpc.RoleFrontend, cluster.Replicas...), request, 3*time.Second); !errors.Is(err, rpc.ErrUnavailable) {
		t.Fatalf("without the other CA, the error is %v, expected %v", err, rpc.ErrUnavailable)
	}

	// The second of these stands for the first after a restore that lost the key.
	for range 2 {
		other := sequencertest.Start(t, sequencertest.Options{})
		caller := other.Dial(rpc.RoleSequencer, other.Replicas...)
		peer.Store(&caller)
		revoke(t, cluster, *request)
		other.WaitUntil("the other CA has the key", func() bool {
			return testutil.Must(sequencerapi.BlockKeys.Call(caller, &sequencerapi.BlockKeysRequest{}, sequencertest.Timeout)).KeyCount == 1
		})
	}
}
