package node

import (
	"crypto/x509"
	"errors"
	"path/filepath"
	"testing"

	"heliotrope.example/mtca/internal/config"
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
