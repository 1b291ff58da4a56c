package node

import (
	"fmt"
	"path/filepath"
	"reflect"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/api/nodeapi"
	"heliotrope.example/mtca/internal/config"
	"heliotrope.example/mtca/internal/eventloop"
	"heliotrope.example/mtca/internal/node/listeners"
	"heliotrope.example/mtca/internal/node/peers"
	"heliotrope.example/mtca/internal/node/roles"
	"heliotrope.example/mtca/internal/provision"
	"heliotrope.example/mtca/internal/testutil"
)

// loadNode returns the node called name of the cluster in directory, with a running event loop and no port or role.
func loadNode(t *testing.T, directory, name string) *node {
	n := testutil.Must(newNode(filepath.Join(directory, name, provision.NodeFile)))
	n.loop = eventloop.New()
	t.Cleanup(n.loop.Stop)
	n.groups = peers.NewGroups(n.network, n.loop)
	return n
}

func createReadyFrontend(t *testing.T) (n *node, cluster *config.Cluster, directory string) {
	cluster, directory = testutil.Must(config.LoadCluster("../../deploy/cluster.toml")), t.TempDir()
	testutil.Must(provision.Create(cluster, directory))
	n = loadNode(t, directory, "frontend-1")
	n.role.Store(&roles.Role{GetStatus: func() nodeapi.RoleStatus { return nodeapi.RoleStatus{Ready: true} }})
	return n, cluster, directory
}

func TestReplicaWithABlockedLoopIsNotReady(t *testing.T) {
	directory := t.TempDir()
	testutil.Must(provision.Create(testutil.Must(config.LoadCluster("../../deploy/cluster.toml")), directory))
	n := loadNode(t, directory, "shard-1-1")
	n.config.Listen = config.Listen{Internal: "127.0.0.1:0"}
	n.listeners = testutil.Must(listeners.Open(n.live, n.logger))
	defer n.listeners.Close()
	n.role.Store(&roles.Role{GetStatus: func() nodeapi.RoleStatus { return nodeapi.RoleStatus{Ready: true, Leader: true} }})
	defer n.serveInternal()()
	waitForStatus := func(expected nodeapi.RoleStatus) {
		testutil.WaitUntil(t, time.Minute, func() error {
			if status := n.getStatus().RoleStatus; !reflect.DeepEqual(status, expected) {
				return fmt.Errorf("status = %+v, expected %+v", status, expected)
			}
			return nil
		})
	}
	unblock := make(chan struct{}, 1)
	defer close(unblock)
	n.loop.Post(func() { <-unblock })
	waitForStatus(nodeapi.RoleStatus{Reason: eventloop.ErrStalled.Error()})
	unblock <- struct{}{}
	waitForStatus(nodeapi.RoleStatus{Ready: true, Leader: true})
}
