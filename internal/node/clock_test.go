package node

import (
	"slices"
	"testing"

	"heliotrope.example/mtca/internal/config"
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
