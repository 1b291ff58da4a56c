package node

import (
	"crypto/x509"
	"errors"
	"net"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/api/nodeapi"
	"heliotrope.example/mtca/internal/config"
	"heliotrope.example/mtca/internal/eventloop"
	"heliotrope.example/mtca/internal/provision"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/testutil"
)

func TestRetiredRootLosesItsAuthority(t *testing.T) {
	directory := t.TempDir()
	cluster := testutil.Must(config.LoadCluster("../../deploy/cluster.toml"))
	testutil.Must(provision.Create(cluster, directory))
	loadNode := func(name string) *node {
		return testutil.Must(newNode(filepath.Join(directory, name, provision.NodeFile)))
	}
	peer := loadNode("reader-1").keys
	chain := testutil.Must(peer.internalCertificate.Leaf.Verify(x509.VerifyOptions{Roots: peer.internalRoots}))[0]
	if hooks := loadNode("frontend-1").newPeerHooks(cluster.ListRole(config.RoleSequencer)[0]); hooks.Authorize(chain) == nil {
		t.Error("a reader is accepted as the server sequencer-1")
	}
	late := loadNode("sequencer-1")
	late.membership.getTime = func() time.Time { return chain[0].NotAfter.Add(time.Second) }
	if late.authorizePeer(chain) == nil {
		t.Error("an expired certificate keeps its authority")
	}
	for _, step := range []provision.RotationStep{provision.AddRoot, provision.RenewCertificates, provision.RetireRoots} {
		testutil.Must(provision.RotateInternalTLS(directory, step))
		err := loadNode("sequencer-1").authorizePeer(chain)
		if (err != nil) != (step == provision.RetireRoots) {
			t.Errorf("after the step %s the error is %v", step, err)
		}
		if errors.As(err, new(rpc.NotMemberError)) {
			t.Errorf("the error %v would tell a current member that it was replaced", err)
		}
	}
}

func TestNewCertificateEndsTheExclusionOfTheEarlierOne(t *testing.T) {
	directory := t.TempDir()
	cluster := testutil.Must(config.LoadCluster("../../deploy/cluster.toml"))
	testutil.Must(provision.Create(cluster, directory))
	n := testutil.Must(newNode(filepath.Join(directory, "reader-1", provision.NodeFile)))
	n.role.Store(new(role))
	n.internalServer = rpc.NewServer(rpc.NewMux(), n.newInternalServerTLSConfig())
	n.recordExclusion("sequencer-3", errors.New("replaced"))
	if testutil.Must(n.reload()); n.checkOwnMembership() == nil {
		t.Error("a reload of the same certificate ended the exclusion")
	}
	testutil.Must(provision.Update(cluster, directory, "reader-1"))
	testutil.Must(n.reload())
	testutil.RequireNoError(t, n.checkOwnMembership())
}

func TestNodeStopsCallingAPeerWhoseCertificateExpires(t *testing.T) {
	directory, listener := t.TempDir(), testutil.Must(net.Listen("tcp", "127.0.0.1:0"))
	cluster := testutil.Must(config.LoadCluster("../../deploy/cluster.toml"))
	cluster.Readers[0].Address = listener.Addr().String()
	testutil.Must(provision.Create(cluster, directory))
	loop := eventloop.New()
	defer loop.Stop()
	loadNode := func(name string) *node {
		loaded := testutil.Must(newNode(filepath.Join(directory, name, provision.NodeFile)))
		loaded.loop = loop
		return loaded
	}
	n, peer := loadNode("frontend-1"), loadNode("reader-1")
	nodeapi.GetStatus.Handle(peer.mux, func(_ *rpc.Empty, reply func(*nodeapi.EncodedStatus, error)) {
		reply(new(nodeapi.EncodedStatus), nil)
	})
	go func() { _ = peer.internalServer.Serve(listener) }()
	defer peer.internalServer.Close()
	defer n.peers.close()
	var elapsedYears atomic.Int32
	n.membership.getTime = func() time.Time { return time.Now().AddDate(int(elapsedYears.Load()), 0, 0) }
	go n.closeExpiredPeers(t.Context())
	callPeer := func() error {
		_, err := nodeapi.GetStatus.Call(n.getCaller(cluster.ListRole(config.RoleReader)[0]), &rpc.Empty{}, time.Minute)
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
