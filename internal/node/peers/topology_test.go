package peers

import (
	"fmt"
	"net"
	"strings"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/api/nodeapi"
	"heliotrope.example/mtca/internal/config"
	"heliotrope.example/mtca/internal/eventloop"
	"heliotrope.example/mtca/internal/provision"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/testutil"
)

func TestSequencerReplicaThatMissedShardsOmitsNone(t *testing.T) {
	listeners := make(map[string]net.Listener)
	newReplicas := func() (replicas []config.Machine) {
		for range 3 {
			listener := testutil.Must(net.Listen("tcp", "127.0.0.1:0"))
			t.Cleanup(func() { listener.Close() })
			address := listener.Addr().String()
			listeners[address], replicas = listener, append(replicas, config.Machine{Address: address})
		}
		return replicas
	}
	directory, cluster := t.TempDir(), testutil.Must(config.LoadCluster("../../../deploy/cluster.toml"))
	cluster.Sequencer.Replicas, cluster.Shards = newReplicas(), []config.Shard{{Replicas: newReplicas()}}
	testutil.Must(provision.Create(cluster, directory))
	outdated, loop := loadNetwork(directory, "sequencer-1"), eventloop.New()
	defer loop.Stop()
	defer outdated.CloseClients()
	groups := NewGroups(outdated, loop)
	callLastShard := func() error {
		shards := groups.ListShards()
		_, err := nodeapi.GetStatus.Call(shards[len(shards)-1], &rpc.Empty{}, time.Second)
		return err
	}
	if err := callLastShard(); !strings.Contains(fmt.Sprint(err), "cannot confirm") {
		t.Errorf("without a majority, the error is %v, expected that the list is unconfirmed", err)
	}

	cluster.Shards = append(cluster.Shards, config.Shard{Standby: true, Replicas: newReplicas()}, config.Shard{Standby: true, Replicas: newReplicas()})
	testutil.Must(provision.Update(cluster, directory))
	cluster.Shards[1].Standby, cluster.Shards[2].Standby = false, false
	testutil.Must(provision.Update(cluster, directory))
	for _, member := range cluster.ListShardReplicas(0) {
		peer := loadNetwork(directory, member.Name)
		go func() { _ = peer.Server.Serve(listeners[member.Address]) }()
		defer peer.Server.Close()
	}
	testutil.WaitUntil(t, time.Minute, func() error {
		if count, err := groups.CountShards(), callLastShard(); count != 3 || !strings.Contains(fmt.Sprint(err), "shard-3 receives orders") {
			return fmt.Errorf("the count is %d and the error is %w, expected 3 and an outdated cluster file", count, err)
		}
		return nil
	})
}
