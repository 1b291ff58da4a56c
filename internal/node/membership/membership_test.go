package membership

import (
	"crypto/x509"
	"errors"
	"path/filepath"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/config"
	"heliotrope.example/mtca/internal/node/liveconfig"
	"heliotrope.example/mtca/internal/provision"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/testutil"
)

func TestRetiredRootLosesItsAuthority(t *testing.T) {
	directory := t.TempDir()
	cluster := testutil.Must(config.LoadCluster("../../../deploy/cluster.toml"))
	testutil.Must(provision.Create(cluster, directory))
	loadAuthorizer := func(name string) *Authorizer {
		live := testutil.Must(liveconfig.Load(filepath.Join(directory, name, provision.NodeFile)))
		return NewAuthorizer(live, live.NewLogger(), Hooks{OnRejection: func(error) {}, OnChange: func() {}})
	}
	peer := loadAuthorizer("reader-1").live.InitialKeys
	chain := testutil.Must(peer.InternalCertificate.Leaf.Verify(x509.VerifyOptions{Roots: peer.InternalRoots}))[0]
	if hooks := loadAuthorizer("frontend-1").NewPeerHooks(cluster.ListRole(config.RoleSequencer)[0]); hooks.Authorize(chain) == nil {
		t.Error("a reader is accepted as the server sequencer-1")
	}
	late := loadAuthorizer("sequencer-1")
	late.getTime = func() time.Time { return chain[0].NotAfter.Add(time.Second) }
	if late.AuthorizePeer(chain) == nil {
		t.Error("an expired certificate keeps its authority")
	}
	for _, step := range []provision.RotationStep{provision.AddRoot, provision.RenewCertificates, provision.RetireRoots} {
		testutil.Must(provision.RotateInternalTLS(directory, step))
		err := loadAuthorizer("sequencer-1").AuthorizePeer(chain)
		if (err != nil) != (step == provision.RetireRoots) {
			t.Errorf("after the step %s the error is %v", step, err)
		}
		if errors.As(err, new(rpc.NotMemberError)) {
			t.Errorf("the error %v would tell a current member that it was replaced", err)
		}
	}
}
