package node

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/clock"
	"heliotrope.example/mtca/internal/config"
	"heliotrope.example/mtca/internal/node/roles"
	"heliotrope.example/mtca/internal/provision"
	"heliotrope.example/mtca/internal/testutil"
)

func TestEachOfSeveralMirroredCAsHasOneClockVote(t *testing.T) {
	cas := []config.AcceptedCA{
		{MirroredCA: config.MirroredCA{URLs: []string{"http://a1.test", "http://a2.test", "http://a3.test"}, PeerURLs: []string{"http://peer.test"}}},
		{MirroredCA: config.MirroredCA{URLs: []string{"http://b.test"}, PeerURLs: []string{"http://peer.test"}}},
	}
	for caCount, expected := range map[int][]string{
		1: {"a1.test", "a2.test", "a3.test", "peer.test"},
		2: {"a1.test", "a1.test", "a1.test", "peer.test", "b.test"},
	} {
		var hosts []string
		for _, peer := range listMirrorClockPeers(cas[:caCount]) {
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
	n.live.CurrentKeys().MirroredCAs = nil // Without CAs it calls no peer.
	n.network.Membership.SetClock(func() time.Time { return time.Time{} })
	readings := make(chan time.Time, 8)
	n.role.Store(&roles.Role{ReportClock: func(error) { readings <- n.network.Membership.Now() }})
	n.startClock()
	if (<-readings).IsZero() {
		t.Error("the first comparison precedes SetClock")
	}
}

func TestMirrorComparesItsClockWithAListedCA(t *testing.T) {
	directory := t.TempDir()
	testutil.Must(provision.Create(testutil.Must(config.LoadCluster("../../deploy/cluster.toml")), directory))
	n := loadNode(t, directory, "mirror-1")
	var listed config.AcceptedCA
	for range 2 {
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
			writer.Header().Set("Date", time.Now().Add(-time.Hour).UTC().Format(http.TimeFormat))
		}))
		t.Cleanup(server.Close)
		listed.URLs = append(listed.URLs, server.URL)
	}
	n.config.Mirror.CAs, n.live.CurrentKeys().MirroredCAs = nil, []config.AcceptedCA{listed}
	results := make(chan error, 8)
	n.role.Store(&roles.Role{ReportClock: func(err error) { results <- err }})
	n.startClock()
	for err := <-results; !errors.Is(err, clock.ErrWrong); err = <-results {
		if err == nil {
			t.Fatal("the mirror trusts a clock that is an hour ahead of its CA's")
		}
	}
}
