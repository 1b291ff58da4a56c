package sequencer_test

import (
	"errors"
	"slices"
	"sync/atomic"
	"testing"

	"heliotrope.example/mtca/internal/mirror/mirrorclient"
	"heliotrope.example/mtca/internal/sequencer"
	"heliotrope.example/mtca/internal/sequencer/sequencertest"
)

func TestEveryReplicaNoticesMirrorOutageOnEmptyLog(t *testing.T) {
	cluster, _ := startCluster(t, sequencertest.Options{})
	waitForOutage := func(expected bool) {
		for _, replica := range cluster.Replicas {
			cluster.WaitUntil(replica.Name+" has noticed", func() bool { return (replica.Status().MirrorOutage != "") == expected })
		}
	}
	waitForOutage(false)
	sequencertest.StopNodes(cluster.Mirrors[:3]...)
	waitForOutage(true)
	cluster.WaitForStatus("the leader names the failing mirrors", func(status sequencer.Status) bool {
		return len(slices.DeleteFunc(slices.Clone(status.Mirrors), func(mirror sequencer.MirrorStatus) bool { return mirror.Error == "" })) == 3
	})
	sequencertest.StartNodes(cluster.Mirrors[0])
	waitForOutage(false)
}

// cutTransport fails the requests of the replica whose ID is in cutID.
type cutTransport struct {
	mirrorclient.Transport
	id    uint64
	cutID *atomic.Uint64
}

func (c cutTransport) Send(request *mirrorclient.Request, done func(*mirrorclient.Response, error)) {
	if c.cutID.Load() == c.id {
		done(nil, errors.New("no route to the mirror"))
		return
	}
	c.Transport.Send(request, done)
}

func TestLeaderWithoutMirrorQuorumHandsOver(t *testing.T) {
	var cutID atomic.Uint64
	cluster, shard := startCluster(t, sequencertest.Options{Configure: func(config *sequencer.Config) {
		for i := range 3 {
			config.Mirrors[i].Transport = cutTransport{config.Mirrors[i].Transport, config.Raft.ID, &cutID}
		}
	}})
	shard.Issue(1)
	cutID.Store(cluster.WaitForLeader().Status().LeaderID)
	shard.Issue(1)
	cluster.CheckCertificates(shard.Orders...)
}
