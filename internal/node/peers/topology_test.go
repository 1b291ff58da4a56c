package peers

import (
	"errors"
	"fmt"
	"net"
	"slices"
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

// listenOnMachines returns three machines, and adds their listeners to listeners, by address.
func listenOnMachines(t *testing.T, listeners map[string]net.Listener) (machines []config.Machine) {
	for range 3 {
		listener := testutil.Must(net.Listen("tcp", "127.0.0.1:0"))
		t.Cleanup(func() { listener.Close() })
		address := listener.Addr().String()
		listeners[address], machines = listener, append(machines, config.Machine{Address: address})
	}
	return machines
}

func TestSequencerReplicaThatMissedShardsOmitsNone(t *testing.T) {
	listeners := make(map[string]net.Listener)
	newReplicas := func() []config.Machine { return listenOnMachines(t, listeners) }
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
		peer, listener := loadNetwork(directory, member.Name), listeners[member.Address]
		go func() { _ = peer.Server.Serve(listener) }()
		defer peer.Server.Close()
	}
	testutil.WaitUntil(t, time.Minute, func() error {
		if count, err := groups.CountShards(), callLastShard(); count != 3 || !strings.Contains(fmt.Sprint(err), "shard-3 receives orders") {
			return fmt.Errorf("the count is %d and the error is %w, expected 3 and an outdated cluster file", count, err)
		}
		return nil
	})
}

func TestCutOffFrontendQueriesTheTopologyThroughAnother(t *testing.T) {
	listeners := make(map[string]net.Listener)
	directory, cluster := t.TempDir(), testutil.Must(config.LoadCluster("../../../deploy/cluster.toml"))
	cluster.Sequencer.Replicas, cluster.Shards = listenOnMachines(t, listeners), []config.Shard{{Replicas: listenOnMachines(t, listeners)}}
	for index := range cluster.Frontends {
		cluster.Frontends[index].Address = listenOnMachines(t, listeners)[0].Address
	}
	testutil.Must(provision.Create(cluster, directory))
	startPeer := func(member config.Member) *Network {
		peer, listener := loadNetwork(directory, member.Name), listeners[member.Address]
		go func() { _ = peer.Server.Serve(listener) }()
		t.Cleanup(func() {
			peer.Server.Close()
			peer.CloseClients()
		})
		return peer
	}
	startPeer(cluster.ListRole(config.RoleFrontend)[1])
	cluster.Shards = append(cluster.Shards, config.Shard{Standby: true, Replicas: listenOnMachines(t, listeners)})
	testutil.Must(provision.Update(cluster, directory))
	replicas := cluster.ListShardReplicas(0)
	first, second := startPeer(replicas[0]), startPeer(replicas[1])

	cluster.Shards[1].Standby = false // Only the frontend that is cut off loads this.
	testutil.Must(provision.Update(cluster, directory))
	cutOff, silentAddress := loadNetwork(directory, "frontend-1"), listenOnMachines(t, listeners)[0].Address
	defer cutOff.CloseClients()
	for _, member := range slices.Concat(replicas, cluster.ListRole(config.RoleSequencer)) {
		cutOff.GetClient(member, false).SetAddress(silentAddress)
	}
	testutil.WaitUntil(t, 30*time.Second, func() error {
		topology, err := cutOff.Topology.Fetch()
		if err == nil && topology.OrderShardCount != 2 {
			t.Errorf("OrderShardCount is %d, expected the caller's 2, which the relay's cluster file lacks", topology.OrderShardCount)
		}
		return err
	})

	second.Server.Close()
	cutOff.GetClient(replicas[0], false).SetAddress(replicas[0].Address)
	nodeapi.ExchangeTopology.Handle(first.Mux, func(request *nodeapi.Topology, reply func(*nodeapi.Topology, error)) {
		time.AfterFunc(300*time.Millisecond, func() { reply(request, nil) }) // Both the direct and the relayed call get a reply.
	})
	for range 2 {
		if _, err := cutOff.Topology.Fetch(); !errors.Is(err, errTopologyUnknown) {
			t.Errorf("with one of three replicas, the error is %v, expected %v", err, errTopologyUnknown)
		}
	}
}
