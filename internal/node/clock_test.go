package node

import (
	"slices"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/config"
	"heliotrope.example/mtca/internal/node/roles"
	"heliotrope.example/mtca/internal/provision"
	"heliotrope.example/mtca/internal/testutil"
)

func TestEachOfSeveralMirroredCAsHasOneClockVote(t *testing.T) {
	cas := []config.MirroredCA{
		{URLs: []string{"http://a1.test", "http://a2.test", "http://a3.test"}, PeerURLs: []string{"http://peer.test"}},
		{URLs: []string{"http://b.test"}, PeerURLs: []string{"http://peer.test"}},
	}
	for caCount, expected := range map[int][]string{
		1: {"a1.test", "a2.test", "a3.test", "peer.test"},
		2: {"a1.test", "a1.test", "a1.test", "peer.test", "b.test"},
	} {
		var hosts []string
		for _, peer := range listMirrorClockPeers(&config.MirrorSettings{CAs: cas[:caCount]}) {
			hosts = append(hosts, peer.Host)
		}
		if !slices.Equal(hosts, expected) {
			t.Errorf("%d CAs: the voting hosts are %q, expected %q", caCount, hosts, expected)
		}
	}
}

// The first comparison opens connections, whose authorization reads the clock. The race detector makes this test exact.
func TestPeerAuthorizationHasTheClockBeforeTheFirstComparison(t *testing.T) {
	directory := t.TempDir()
	testutil.Must(provision.Create(testutil.Must(config.LoadCluster("../../deploy/cluster.toml")), directory))
	n := loadNode(t, directory, "mirror-1")
	n.config.Mirror.CAs = nil // Without CAs it calls no peer.
	n.network.Membership.SetClock(func() time.Time { return time.Time{} })
	readings := make(chan time.Time, 8)
	n.role.Store(&roles.Role{ReportClock: func(error) { readings <- n.network.Membership.Now() }})
	n.startClock()
	if (<-readings).IsZero() {
		t.Error("the first comparison precedes SetClock")
	}
}
