package node

import (
	"fmt"
	"log/slog"
	"net"
	"reflect"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/api/nodeapi"
	"heliotrope.example/mtca/internal/config"
	"heliotrope.example/mtca/internal/eventloop"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/testutil"
)

func TestReplicaWithABlockedLoopIsNotReady(t *testing.T) {
	n := &node{
		config: &config.Node{Member: config.Member{Group: "shard-1"}}, keys: new(keys), logger: slog.New(slog.DiscardHandler),
		loop: eventloop.New(), mux: rpc.NewMux(), internalListener: testutil.Must(net.Listen("tcp", "127.0.0.1:0")),
	}
	defer n.loop.Stop()
	n.configuration.Store(new(nodeapi.Configuration))
	n.currentConfig.Store(n.config)
	n.currentKeys.Store(new(keys))
	n.internalServer = rpc.NewServer(n.mux, n.newInternalServerTLSConfig())
	n.role.Store(&role{getStatus: func() nodeapi.RoleStatus { return nodeapi.RoleStatus{Ready: true, Leader: true} }})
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
