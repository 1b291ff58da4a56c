package reader_test

import (
	"errors"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/reader/readerapi"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/sequencer/sequencertest"
	"heliotrope.example/mtca/internal/testutil"
)

// Each entry is looked up while its tile grows, when it is full, and from the summary.
func TestRenewalStatusAndOriginOfEveryEntry(t *testing.T) {
	t.Parallel()
	cluster := sequencertest.Start(t, sequencertest.Options{})
	caller := cluster.Dial(rpc.RoleFrontend, cluster.Readers[0])
	shards := []*sequencertest.Shard{cluster.NewShard(0), cluster.NewShard(1)}
	for round, count := range []int{100, 155, 1, 300} {
		shards[round%2].Issue(count)
		for number, shard := range shards {
			for _, order := range shard.Orders {
				renewal := testutil.Must(readerapi.GetRenewalStatus.Call(caller, &readerapi.SerialRequest{Serial: order.Serial}, sequencertest.Timeout))
				if lifetime := time.Duration(renewal.NotAfter-renewal.NotBefore+1) * time.Second; !renewal.IsFound || renewal.NotAfter != order.NotAfter.Unix() || lifetime != 7*24*time.Hour {
					t.Fatalf("renewal status of %s is %+v, expected 7 days until %d", order.Serial.Describe(), renewal, order.NotAfter.Unix())
				}
				location := testutil.Must(readerapi.GetStatus.Call(caller, &readerapi.StatusRequest{Serial: order.Serial}, sequencertest.Timeout)).Location
				if !location.Found || int(location.Shard) != number || location.Sequence != order.Sequence {
					t.Fatalf("origin of %s is %+v, expected sequence number %d of shard %d", order.Serial.Describe(), location, order.Sequence, number)
				}
			}
		}
		start := cluster.Now()
		cluster.WaitUntil("the next orders get another validity period", func() bool { return cluster.Now().Sub(start) > time.Second })
	}
}

func TestReaderThatLagsDoesNotDenyACertificate(t *testing.T) {
	t.Parallel()
	cluster := sequencertest.Start(t, sequencertest.Options{})
	shard, caller := cluster.NewShard(0), cluster.Dial(rpc.RoleFrontend, cluster.Readers[0])
	request := &readerapi.SerialRequest{Serial: shard.Issue(1)[0].Serial + 1}
	cluster.WaitUntil("the idle reader denies the next serial number", func() bool {
		status, err := readerapi.GetRenewalStatus.Call(caller, request, sequencertest.Timeout)
		return err == nil && !status.IsFound
	})
	defer cluster.Readers[0].StallDisk()()
	shard.Issue(1)
	if status, err := readerapi.GetRenewalStatus.Call(caller, request, 3*readerapi.WaitTimeout); !errors.Is(err, rpc.ErrUnavailable) {
		t.Errorf("the status of a certified entry is %+v with the error %v, expected ErrUnavailable", status, err)
	}
}
