package mirror_test

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/api/mirrorclient"
	"heliotrope.example/mtca/internal/mirror"
	"heliotrope.example/mtca/internal/mirror/mirrortest"
	"heliotrope.example/mtca/internal/sim/simenv"
	"heliotrope.example/mtca/mtc"
)

func TestMirrorThatRestartsWithoutTheCAServesWhatAPeerQuorumConfirms(t *testing.T) {
	cluster := startCluster(t, 900, 5)
	cluster.Certify(600)
	restarted := cluster.Mirrors[0]
	cluster.Isolate(mirrortest.ReaderName)
	cluster.Mirrors[4].Kill()
	restarted.Restart(restarted.Disk)
	cluster.Run(10 * time.Second)
	restarted.Audit(600)
	requireStatus(t, restarted.Get("/tile/0/003"), http.StatusNotFound, "")

	cluster.Seal(900)
	cluster.Run(time.Minute)
	if status := restarted.GetStatus(); status.CosignedSize != 600 || !status.IsServing || restarted.Server.Status().Ready {
		t.Fatalf("status is %+v, expected reads and no cosignature without a minimum size", status)
	}
	cluster.Heal()
	restarted.WaitForResult(900)
}

// Each mirror is lagging (l), dead (d), restarted on an old (o) or empty (e) disk, or running with the last checkpoint (c).
// The first is restarted on an old disk, and must not serve its checkpoint, because a quorum has cosigned a later one.
func TestPeersConfirmNoOldDisk(t *testing.T) {
	for _, states := range []string{"occcc", "ooooo", "oddll", "oodll", "ooell", "ocdll", "oeeee"} {
		t.Run(states, func(t *testing.T) {
			cluster := startPartlyRolledBackCluster(t, states, func(cluster *mirrortest.Cluster) { cluster.Isolate(mirrortest.ReaderName) })
			cluster.Run(time.Minute)
			requireStatus(t, cluster.Mirrors[0].Get("/checkpoint"), http.StatusServiceUnavailable, "")
		})
	}
}

// startPartlyRolledBackCluster certifies sizes 100 and 600, calls beforeRestarts, and brings the mirrors into states.
func startPartlyRolledBackCluster(t *testing.T, states string, beforeRestarts func(*mirrortest.Cluster)) *mirrortest.Cluster {
	cluster := startCluster(t, 900, len(states))
	cluster.Certify(100)
	var oldDisks []*simenv.Disk
	target := cluster.Log.Seal(600)
	for index, m := range cluster.Mirrors {
		oldDisks = append(oldDisks, m.Disk.Clone())
		if states[index] != 'l' {
			m.Uploader.SetTarget(target)
			m.WaitForResult(600)
		}
	}
	beforeRestarts(cluster)
	for index, m := range cluster.Mirrors {
		switch states[index] {
		case 'd':
			m.Kill()
		case 'r':
			m.Restart(m.Disk)
		case 'o':
			m.Restart(oldDisks[index])
		case 'e':
			m.Restart(simenv.NewDisk())
		}
	}
	return cluster
}

func takeMinimumSizesFromCheckpoints(cluster *mirrortest.Cluster) {
	for _, m := range cluster.Mirrors {
		m.Configure = func(config *mirror.Config) { config.Logs[0].FloorFromCheckpoint = true }
	}
}

// State r is a restart on the mirror's own disk.
func TestMirrorsOfAnotherCARestartWhileOneIsDead(t *testing.T) {
	for _, states := range []string{"rrdcc", "rrrrd", "oedcc"} {
		t.Run(states, func(t *testing.T) {
			cluster := startPartlyRolledBackCluster(t, states, takeMinimumSizesFromCheckpoints)
			cluster.Seal(900)
			cluster.Mirrors[0].WaitForResult(900)
			cluster.Mirrors[1].WaitForResult(900)
		})
	}
}

// The CA returns to size 100, hides size 600, and continues on another branch.
func TestMirrorOnAnOldDiskCosignsNoForkOfAnotherCA(t *testing.T) {
	for _, states := range []string{"ocdll", "oddll", "oocll", "oodcl", "oedcl", "ooooc"} {
		t.Run(states, func(t *testing.T) {
			cluster := startPartlyRolledBackCluster(t, states, func(cluster *mirrortest.Cluster) {
				takeMinimumSizesFromCheckpoints(cluster)
				forked := cluster.Log.Fork(100)
				forked.Seal(100)
				cluster.RestartCA(forked)
			})
			cluster.Run(10 * time.Second)
			cluster.Seal(900)
			cluster.Run(time.Minute)
			if status := cluster.Mirrors[0].GetStatus(); status.CosignedSize != 100 {
				t.Fatalf("status is %+v, expected cosigned size 100", status)
			}
		})
	}
}

// statusTransport responds to every request with statusCode.
type statusTransport struct{ statusCode int }

func (s statusTransport) Send(_ *mirrorclient.Request, done func(*mirrorclient.Response, error)) {
	done(&mirrorclient.Response{StatusCode: s.statusCode}, nil)
}

func TestBucketsWithoutACheckpointGiveAMinimumSizeOnlyForAnUnusedLog(t *testing.T) {
	c := newClient(t, 100)
	c.mirror.Configure = func(config *mirror.Config) {
		log, bucket := &config.Logs[0], []mirrorclient.Transport{statusTransport{http.StatusForbidden}}
		log.FloorFromCheckpoint, log.Sources, log.Peers = true, bucket, bucket
	}
	c.mirror.Restart(c.mirror.Disk)
	c.mirror.WaitUntilReady()
	c.cosign(0, 100)
	c.mirror.Restart(c.mirror.Disk)
	c.cluster.Run(time.Minute)
	requireStatus(t, c.mirror.Get("/checkpoint"), http.StatusServiceUnavailable, "report its size")
}

func TestMirrorIsReadyWhileAnotherOfItsCAsIsUnreachable(t *testing.T) {
	c := newClient(t, 100)
	c.cluster.Certify(100)
	otherCA := mirrortest.NewSigner(t, "32473.9", mtc.SchemeEd25519Padded)
	otherOrigin := mtc.LogOrigin(otherCA.ID(), 1)
	c.mirror.Configure = func(config *mirror.Config) {
		config.Logs = append(config.Logs, mirror.LogConfig{
			Origin: otherOrigin, Verifier: otherCA.Verifier(), Sources: []mirrorclient.Transport{statusTransport{http.StatusBadGateway}},
		})
	}
	c.mirror.Restart(c.mirror.Disk)
	c.mirror.WaitUntilReady()
	if reason := c.mirror.Server.Status().Reason; !strings.HasPrefix(reason, otherOrigin) {
		t.Errorf("the reason is %q, expected that of %s", reason, otherOrigin)
	}
	requireStatus(t, c.mirror.Get("/ready"), http.StatusOK, "ready")
	requireStatus(t, c.mirror.GetOfLog(otherOrigin, "/ready"), http.StatusServiceUnavailable, "report its size")
}
