package peers

import (
	"errors"
	"net"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/api/nodeapi"
	"heliotrope.example/mtca/internal/config"
	"heliotrope.example/mtca/internal/node/liveconfig"
	"heliotrope.example/mtca/internal/provision"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/testutil"
)

func loadNetwork(directory, name string) *Network {
	live := testutil.Must(liveconfig.Load(filepath.Join(directory, name, provision.NodeFile)))
	return NewNetwork(live, live.NewLogger(), func(error) {})
}

func TestNodeStopsCallingAPeerWhoseCertificateExpires(t *testing.T) {
	directory, listener := t.TempDir(), testutil.Must(net.Listen("tcp", "127.0.0.1:0"))
	cluster := testutil.Must(config.LoadCluster("../../../deploy/cluster.toml"))
	cluster.Readers[0].Address = listener.Addr().String()
	testutil.Must(provision.Create(cluster, directory))
	n, peer := loadNetwork(directory, "frontend-1"), loadNetwork(directory, "reader-1")
	nodeapi.GetStatus.Handle(peer.Mux, func(_ *rpc.Empty, reply func(*nodeapi.EncodedStatus, error)) {
		reply(new(nodeapi.EncodedStatus), nil)
	})
	go func() { _ = peer.Server.Serve(listener) }()
	defer peer.Server.Close()
	defer n.CloseClients()
	var elapsedYears atomic.Int32
	n.Membership.SetClock(func() time.Time { return time.Now().AddDate(int(elapsedYears.Load()), 0, 0) })
	go n.CloseExpiredConnections(t.Context())
	callPeer := func() error {
		_, err := nodeapi.GetStatus.Call(n.GetCaller(cluster.ListRole(config.RoleReader)[0]), &rpc.Empty{}, time.Minute)
		return err
	}
	testutil.WaitUntil(t, time.Minute, callPeer)
	elapsedYears.Store(3)
	testutil.WaitUntil(t, time.Minute, func() error {
		if callPeer() == nil {
			return errors.New("the node still calls the peer")
		}
		return nil
	})
}

func TestPerspectiveReportsOnlyOnItself(t *testing.T) {
	cluster, directory := testutil.Must(config.LoadCluster("../../../deploy/cluster.toml")), t.TempDir()
	for _, registry := range []string{"RIPE", "ARIN", "APNIC"} {
		cluster.Perspectives = append(cluster.Perspectives, config.Perspective{
			Machine: config.Machine{Address: registry + ".example.com:7400"}, Registry: registry, Resolvers: []string{"127.0.0.1:53"},
		})
	}
	testutil.Must(provision.Create(cluster, directory))
	for name, expectedCount := range map[string]int{"perspective-1": 0, "reader-1": len(cluster.ListMembers()) - len(cluster.Mirrors)} {
		if members := loadNetwork(directory, name).ListStatusPeers(); len(members) != expectedCount {
			t.Errorf("%s asks %d nodes for their status, expected %d", name, len(members), expectedCount)
		}
	}
}
