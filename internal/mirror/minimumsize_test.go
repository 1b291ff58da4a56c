package mirror_test

import (
	"bytes"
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

func TestRestartedMirrorSignsNothingBelowMinimumSize(t *testing.T) {
	c := newClient(t, 900)
	reference := c.cosign(0, 100)
	oldDisk := c.mirror.Disk.Clone()
	c.log.Seal(600)
	c.cosign(100, 600)

	c.cluster.Isolate(mirrortest.ReaderName)
	c.mirror.Restart(oldDisk)
	requireRejections := func(reason string) {
		t.Helper()
		c.cluster.Run(time.Minute)
		requireStatus(t, c.mirror.Get("/checkpoint"), http.StatusServiceUnavailable, reason)
		requireStatus(t, c.addEntries(100, 100), http.StatusServiceUnavailable, "catching up")
		requireStatus(t, c.signSubtree(0, 64, reference), http.StatusServiceUnavailable, "catching up")
		c.mirror.AuditEntries(100)
		requireStatus(t, c.mirror.Get("/tile/0/001"), http.StatusServiceUnavailable, reason) // It served this tile before.
		if c.mirror.Server.Status().Ready {
			t.Fatal("the mirror is ready")
		}
	}
	requireRejections("report its size")
	c.cluster.Heal()
	requireRejections("size 100, below its floor of 600")

	// An upload below the minimum size is stored, but a signature on it would follow a larger one.
	c.addCheckpoint(100, 300)
	requireStatus(t, c.addEntries(100, 300), http.StatusServiceUnavailable, "size 300, below its floor of 600")
	c.cosign(300, 600)
	c.mirror.Audit(600)

	c.cluster.Isolate(mirrortest.ReaderName)
	c.cluster.Run(time.Minute)
	c.mirror.Audit(600) // reads continue without the CA
}

func TestEmptyMirrorReturns503UntilItKnowsThatTheLogIsEmpty(t *testing.T) {
	c := newClient(t, 1)
	c.mirror.Restart(simenv.NewDisk())
	requireStatus(t, c.mirror.Get("/checkpoint"), http.StatusServiceUnavailable, "")
	requireStatus(t, c.mirror.Get("/tile/0/000"), http.StatusServiceUnavailable, "")
	c.mirror.WaitUntilReady()
	requireStatus(t, c.mirror.Get("/checkpoint"), http.StatusNotFound, "")
	requireStatus(t, c.mirror.Get("/tile/0/000"), http.StatusNotFound, "")
}

func TestMirrorCatchesUpWhileLogIsIdle(t *testing.T) {
	cluster := startCluster(t, 1500, 1)
	m := cluster.Mirrors[0]
	cluster.Certify(100)
	oldDisk := m.Disk.Clone()
	cluster.Certify(1500)
	for _, disk := range []*simenv.Disk{m.Disk, oldDisk, simenv.NewDisk()} {
		m.Restart(disk)
		cluster.Run(3 * time.Second)
		m.Audit(1500)
	}
	if len(m.Results) != 2 {
		t.Fatalf("2 targets gave %d results", len(m.Results))
	}
}

func TestMinimumSizeComesFromCheckpointOfAnotherCA(t *testing.T) {
	c := newClient(t, 300)
	c.mirror.Configure = func(config *mirror.Config) { config.Logs[0].FloorFromCheckpoint = true }
	c.mirror.Restart(c.mirror.Disk)
	c.mirror.WaitUntilReady() // 404: no checkpoint yet

	c.log.Seal(200)
	c.mirror.Restart(c.mirror.Disk)
	c.cluster.Run(time.Second)
	requireStatus(t, c.mirror.Get("/checkpoint"), http.StatusServiceUnavailable, "floor of 200")
	c.cosign(0, 200)
}

// The CA and one mirror return to size 100 together, and the CA continues on another branch.
func TestPeersRevealRollbackOfTheLog(t *testing.T) {
	cluster := startCluster(t, 900, 3)
	restored := cluster.Mirrors[0]
	cluster.Certify(100)
	oldDisk := restored.Disk.Clone()
	cluster.Certify(600)

	forked := cluster.Log.Fork(100)
	forked.Seal(100)
	cluster.RestartCA(forked)
	cluster.Mirrors[1].Kill() // an unreachable peer is skipped
	restored.Restart(oldDisk)
	for _, step := range []struct {
		size   uint64
		reason string
	}{{300, "below its floor of 600"}, {900, "another branch"}} {
		cluster.Seal(step.size)
		cluster.Run(time.Minute)
		if status := restored.GetStatus(); status.CosignedSize != 100 || !strings.Contains(status.Reason, step.reason) {
			t.Fatalf("status is %+v, expected size 100 and reason %q", status, step.reason)
		}
	}
}

func TestOverrideFloorEndsTheWait(t *testing.T) {
	c := newClient(t, 300)
	c.cosign(0, 100)
	c.cluster.Isolate(mirrortest.ReaderName)
	c.mirror.Restart(c.mirror.Disk)
	c.cluster.Run(time.Minute)
	requireStatus(t, c.mirror.Get("/checkpoint"), http.StatusServiceUnavailable, "")
	if err := c.mirror.Server.OverrideMinimumSizes(c.log.Origin); err != nil {
		t.Fatal(err)
	}
	c.mirror.Audit(100)
	c.cosign(100, 300)
}

func TestDiscardPendingUnlocksOnlyWhatWasNotCosigned(t *testing.T) {
	for name, packageCount := range map[string]int{"checkpoint only": 0, "with entries": 1} {
		t.Run(name, func(t *testing.T) {
			c := newClient(t, 900)
			c.cluster.Certify(100)
			abandoned := c.fork(100)
			abandoned.addCheckpoint(100, 600)
			abandoned.postUpload(abandoned.buildUpload(100, 600, nil)[:1+2*packageCount])
			nextEntry := c.mirror.GetStatus().NextEntry
			ticket := requireMirrorInfo(t, abandoned.addEntries(600, 600), 409, 600, nextEntry)
			c.cluster.Seal(900)
			c.cluster.Run(time.Minute)
			if failure := c.mirror.Uploader.Status().Error; !strings.Contains(failure, "422") {
				t.Fatalf("uploader error is %q, expected a 422", failure)
			}

			status, err := c.mirror.Server.DiscardPending(c.log.Origin)
			if err != nil || status.PendingSize != 100 || status.CosignedSize != 100 {
				t.Fatalf("status is %+v, error %v", status, err)
			}
			requireStatus(t, abandoned.postUpload(abandoned.buildUpload(status.NextEntry, 600, ticket)), 409, "")
			c.mirror.CutPower()
			c.mirror.Start()
			requireStatus(t, c.post("/add-checkpoint", c.fork(99).buildAddCheckpoint(100, 900).Marshal()), 422, "")
			c.mirror.WaitForResult(900)
			c.mirror.Audit(900)
		})
	}
}

// alteringTransport passes each successful response body through alter.
type alteringTransport struct {
	mirrorclient.Transport
	alter func(body []byte) []byte
}

func (t alteringTransport) Send(request *mirrorclient.Request, done func(*mirrorclient.Response, error)) {
	t.Transport.Send(request, func(response *mirrorclient.Response, err error) {
		if err == nil {
			response.Body = t.alter(response.Body)
		}
		done(response, err)
	})
}

func TestForgedOrReplayedSealedSizeIsNoMinimumSize(t *testing.T) {
	c := newClient(t, 900)
	c.cosign(0, 100)
	var recorded []byte
	restartBehindProxy := func(disk *simenv.Disk, alter func([]byte) []byte) {
		c.mirror.Configure = func(config *mirror.Config) {
			config.Logs[0].Sources[0] = alteringTransport{config.Logs[0].Sources[0], alter}
		}
		c.mirror.Restart(disk)
		c.cluster.Run(time.Minute)
	}
	c.log.Seal(100)
	restartBehindProxy(c.mirror.Disk, func(body []byte) []byte {
		recorded = body
		return body
	})
	c.mirror.WaitUntilReady()
	oldDisk := c.mirror.Disk.Clone()
	c.log.Seal(600)
	c.cosign(100, 600)
	for name, alter := range map[string]func([]byte) []byte{
		"replayed": func([]byte) []byte { return recorded },
		"unsigned": func([]byte) []byte { return []byte("100\n") },
		"changed": func(body []byte) []byte {
			return append(bytes.Clone(recorded[:min(8, len(recorded))]), body[min(8, len(body)):]...)
		},
	} {
		restartBehindProxy(oldDisk.Clone(), alter)
		if c.mirror.Server.Status().Ready {
			t.Errorf("%s: a mirror that cosigned size 600 is ready at size 100", name)
		}
	}
}

func TestOverrideFloorAppliesOnlyToNamedLogs(t *testing.T) {
	c := newClient(t, 600)
	const otherOrigin = "example.test/other"
	c.mirror.Configure = func(config *mirror.Config) {
		other := config.Logs[0]
		other.Origin = otherOrigin
		config.Logs = append(config.Logs, other)
	}
	c.log.Seal(600)
	c.mirror.Restart(c.mirror.Disk)
	c.cluster.Run(time.Second)
	if err := c.mirror.Server.OverrideMinimumSizes(); err == nil || !strings.Contains(err.Error(), c.log.Origin) {
		t.Errorf("override without an origin: %v, expected an error that lists the logs", err)
	}
	if err := c.mirror.Server.OverrideMinimumSizes(otherOrigin); err != nil {
		t.Fatal(err)
	}
	requireStatus(t, c.mirror.Get("/checkpoint"), http.StatusServiceUnavailable, "floor of 600")
}

func TestFloorFromCheckpointIncludesEveryPendingCheckpoint(t *testing.T) {
	cluster := startCluster(t, 600, 2)
	restarted, peer := cluster.Mirrors[0], cluster.Mirrors[1]
	restarted.Configure = func(config *mirror.Config) { config.Logs[0].FloorFromCheckpoint = true }
	cluster.Certify(100)
	oldDisk := restarted.Disk.Clone()
	cluster.Certify(600)
	lagging := cluster.Log.Fork(100)
	lagging.Seal(100)
	cluster.RestartCA(lagging)
	peer.Kill()
	restarted.Restart(oldDisk)
	cluster.Run(time.Minute)
	requireStatus(t, restarted.Get("/checkpoint"), http.StatusServiceUnavailable, "for a peer")
	peer.Start()
	cluster.Run(time.Minute)
	requireStatus(t, restarted.Get("/checkpoint"), http.StatusServiceUnavailable, "floor of 600")

	// This is the state after the loss of the newest slot, which contained a cosignature for size 300.
	c := newClient(t, 300)
	c.mirror.Configure = restarted.Configure
	c.addCheckpoint(0, 300)
	c.mirror.Restart(c.mirror.Disk)
	c.cluster.Run(time.Second)
	requireStatus(t, c.mirror.Get("/checkpoint"), http.StatusServiceUnavailable, "floor of 300")
}

func TestMinimumSizeFollowsALowerSealedSizeButNotAHigherOne(t *testing.T) {
	c := newClient(t, 900)
	c.cosign(0, 100)
	c.log.SealedSize.Store(600)
	c.mirror.Restart(c.mirror.Disk)
	for _, sealedSize := range []uint64{600, 900} {
		c.log.SealedSize.Store(sealedSize)
		c.cluster.Run(time.Minute)
		requireStatus(t, c.mirror.Get("/checkpoint"), http.StatusServiceUnavailable, "below its floor of 600")
	}
	c.log.SealedSize.Store(100)
	c.mirror.WaitUntilReady()
	c.mirror.Audit(100)
}

func TestStatus404OfAGatewayIsNoMinimumSize(t *testing.T) {
	for _, mirrorCount := range []int{1, 3} {
		cluster := startCluster(t, 300, mirrorCount)
		restarted := cluster.Mirrors[0]
		restarted.Configure = func(config *mirror.Config) { config.Logs[0].FloorFromCheckpoint = true }
		cluster.Certify(100)
		oldDisk := restarted.Disk.Clone()
		cluster.Certify(300)
		cluster.RestartCA(cluster.Log)
		cluster.Log.SealedSize.Store(0) // The reader responds with 404.
		for _, peer := range cluster.Mirrors[1:] {
			peer.Intercept = http.NotFound
		}
		restarted.Restart(oldDisk)
		cluster.Run(time.Minute)
		requireStatus(t, restarted.Get("/checkpoint"), http.StatusServiceUnavailable, "waiting")
		cluster.Log.SealedSize.Store(300)
		cluster.Run(time.Minute)
		requireStatus(t, restarted.Get("/checkpoint"), http.StatusServiceUnavailable, "floor of 300")
	}
}

func TestRestartBeforeTheFirstPublishedCheckpointNeedsNoOperator(t *testing.T) {
	for _, mirrorCount := range []int{1, 3} {
		cluster := startCluster(t, 100, mirrorCount)
		c := &client{t: t, cluster: cluster, mirror: cluster.Mirrors[0], log: cluster.Log}
		c.mirror.Configure = func(config *mirror.Config) { config.Logs[0].FloorFromCheckpoint = true }
		c.addCheckpoint(0, 100)
		c.mirror.Restart(c.mirror.Disk)
		cluster.Run(time.Minute)
		c.requireCosignature(c.addEntries(0, 100), 100)
	}
}

func TestUnusedLogWithoutAMinimumSizeKeepsTheMirrorReady(t *testing.T) {
	cluster := startCluster(t, 100, 3)
	cluster.Certify(100)
	restarted, unusedOrigin := cluster.Mirrors[0], mtc.LogOrigin(cluster.Log.Signer.ID(), 2)
	restarted.Configure = func(config *mirror.Config) {
		unused := config.Logs[0]
		unused.Origin, unused.Sources = unusedOrigin, unused.Peers[:1] // A mirror has no /sealed-size.
		config.Logs = append(config.Logs, unused)
	}
	restarted.Restart(restarted.Disk)
	restarted.WaitUntilReady()
	requireStatus(t, restarted.GetOfLog(unusedOrigin, "/ready"), http.StatusServiceUnavailable, "waiting")
}
