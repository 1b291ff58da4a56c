package mirror_test

import (
	"fmt"
	"net/http"
	"strings"
	"syscall"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/api/mirrorclient"
	"heliotrope.example/mtca/internal/durablefile"
	"heliotrope.example/mtca/internal/mirror"
	"heliotrope.example/mtca/internal/mirror/mirrortest"
	"heliotrope.example/mtca/internal/sim/simenv"
	"heliotrope.example/mtca/internal/sim/simhttp"
	"heliotrope.example/mtca/internal/testutil"
	"heliotrope.example/mtca/internal/tilestore/storetest"
	"heliotrope.example/mtca/mtc"
)

// getFaultSizes covers the first write, a partial tile, a full tile, and sealed segments.
func getFaultSizes() []uint64 { return []uint64{3, 5, 300, 1100, 1101} }

// requireCosignedDurable cuts the power, and checks without help from the CA that the disk stores
// everything for which the CA has seen a cosignature.
func requireCosignedDurable(t *testing.T, cluster *mirrortest.Cluster, m *mirrortest.Mirror) {
	t.Helper()
	m.Disk.Intercept = nil
	m.CutPower()
	cluster.Run(10 * time.Millisecond) // delivers what the mirror had sent
	m.Start()
	size := m.Uploader.Status().CosignedSize
	if status := m.GetStatus(); status.CosignedSize < size || status.NextEntry < status.CosignedSize {
		t.Fatalf("status is %+v after a power loss, but size %d was cosigned", status, size)
	}
	m.AuditEntries(size)
}

// injectAtEachOperation runs the uploads once for each disk operation, which inject intercepts.
// Right after the fault, or else after the next cosignature, the power fails.
func injectAtEachOperation(t *testing.T, inject func(m *mirrortest.Mirror) (after func(), err error)) {
	log := mirrortest.NewLog(t, 1101, mtc.SchemeEd25519Padded)
	for faultIndex := 0; ; faultIndex++ {
		log.SealedSize.Store(0)
		cluster := mirrortest.NewCluster(t, log, 1)
		m, operationCount := cluster.Mirrors[0], 0
		m.Disk.Intercept = func(simenv.Operation, string) (after func(), err error) {
			if operationCount++; operationCount == faultIndex+1 {
				return inject(m)
			}
			return nil, nil
		}
		for _, size := range getFaultSizes() {
			cluster.Seal(size)
			cluster.RunUntil(time.Minute, func() bool { return m.Process() == nil || m.GetResultSize() == size })
			if operationCount > faultIndex {
				if m.Process() != nil && m.GetResultSize() != size {
					t.Fatalf("no recovery from a fault at operation %d: %+v", faultIndex, m.GetStatus())
				}
				requireCosignedDurable(t, cluster, m)
			}
			m.WaitForResult(size)
		}
		m.WaitUntilReady()
		m.Audit(1101)
		if operationCount <= faultIndex {
			if faultIndex < 40 {
				t.Fatalf("the uploads made only %d disk operations", faultIndex)
			}
			return
		}
	}
}

func TestPowerLossBeforeEveryDiskOperation(t *testing.T) {
	injectAtEachOperation(t, func(m *mirrortest.Mirror) (func(), error) {
		m.CutPower()
		return nil, nil
	})
}

func TestPowerLossAfterEveryDiskOperation(t *testing.T) {
	injectAtEachOperation(t, func(m *mirrortest.Mirror) (func(), error) { return m.CutPower, nil })
}

// The data of a failed fsync stays readable but never becomes durable.
func TestFailureOfEveryDiskOperationAndOfTheRecovery(t *testing.T) {
	for secondFaultIndex := range 6 {
		injectAtEachOperation(t, func(m *mirrortest.Mirror) (func(), error) {
			operationCount := 0
			m.Disk.Intercept = func(simenv.Operation, string) (func(), error) {
				if operationCount++; operationCount == secondFaultIndex {
					return nil, syscall.EIO
				}
				return nil, nil
			}
			return nil, syscall.EIO
		})
	}
}

// A restart forgets the failure, and reads data that is only in the page cache.
func TestRestartAfterFailureOfEveryDiskOperation(t *testing.T) {
	injectAtEachOperation(t, func(m *mirrortest.Mirror) (func(), error) {
		m.Process().Post(func() { m.Restart(m.Disk) })
		return nil, syscall.EIO
	})
}

func TestFullDiskStopsCosigningUntilSpaceIsFree(t *testing.T) {
	cluster := startCluster(t, 2000, 3)
	cluster.Certify(700)
	for _, m := range cluster.Mirrors {
		m.Disk.Intercept = simenv.FailWhenFull
	}
	cluster.Seal(2000)
	cluster.Run(time.Minute)
	cluster.Mirrors[0].Restart(cluster.Mirrors[0].Disk)
	cluster.Run(time.Minute)
	for _, m := range cluster.Mirrors {
		if status := m.Server.Status(); status.Ready || !strings.Contains(status.Reason, "no space") || m.Uploader.Status().CosignedSize != 700 {
			t.Fatalf("%s: status is %+v, uploader %+v", m.Name, status, m.Uploader.Status())
		}
		if failure := m.Uploader.Status().Error; !strings.Contains(failure, "503") || strings.Contains(failure, mtc.OriginHash(cluster.Log.Origin)) {
			t.Fatalf("%s: the CA received %q, expected a 503 that names no file", m.Name, failure)
		}
		m.AuditEntries(700)
		m.Disk.Intercept = nil
	}
	for _, m := range cluster.Mirrors {
		m.WaitForResult(2000)
		requireCosignedDurable(t, cluster, m)
	}
}

// Whichever stored bit flips, the mirror serves no wrong byte, and recovers.
func TestProbeFailsWhileAMirrorCannotCosign(t *testing.T) {
	cluster := startCluster(t, 20, 1)
	cluster.Certify(10)
	m := cluster.Mirrors[0]
	runProbe := func() error {
		transport := simhttp.Transport{
			From: m.Process(), To: m.Name, GetHandler: func() http.Handler { return m.Server }, SampleInterruption: func() bool { return false },
		}
		probe := mirrorclient.NewProbe(m.Process(), transport)
		m.Process().Post(func() { probe.Send("/"+mtc.OriginHash(cluster.Log.Origin), func() {}) })
		cluster.Run(10 * time.Second)
		return probe.Err()
	}
	m.Disk.Intercept = simenv.FailWhenFull
	cluster.Seal(20)
	cluster.Run(time.Minute)
	if err := runProbe(); err == nil || !strings.Contains(err.Error(), "stopped cosigning") {
		t.Errorf("the probe's error is %v with a full disk, expected that the mirror has stopped cosigning", err)
	}
	m.Disk.Intercept = nil
	m.WaitForResult(20)
	testutil.RequireNoError(t, runProbe())
}

func TestFlippedBitInEveryFile(t *testing.T) {
	const size = 1400
	log := mirrortest.NewLog(t, size+1, mtc.SchemeEd25519Padded)
	original := mirrortest.NewCluster(t, log, 1)
	original.Certify(600)
	original.Certify(size)
	for _, name := range original.Mirrors[0].Disk.ListFiles() {
		for _, bit := range []int{0, 77, 999, 20011, 70001, 140009, 250007} {
			t.Run(fmt.Sprintf("%s bit %d", name[strings.LastIndex(name, "/")+1:], bit), func(t *testing.T) {
				log.SealedSize.Store(0)
				cluster := mirrortest.NewCluster(t, log, 1)
				m := cluster.Mirrors[0]
				cluster.Certify(600)
				cluster.Certify(size)
				m.Kill()
				m.Disk.FlipBit(name, bit)
				m.Start()
				cluster.Run(5 * time.Second)
				repairSegments(t, cluster, m)
				m.WaitUntilReady()
				cluster.Certify(size + 1)
				m.Audit(size + 1)
			})
		}
	}
}

// repairSegments reads the whole log, and repairs what that finds as the node's maintenance does.
func repairSegments(t *testing.T, cluster *mirrortest.Cluster, m *mirrortest.Mirror) {
	t.Helper()
	store := m.Server.GetStore(cluster.Log.Origin)
	for index := range store.Size() / mtc.TileWidth {
		for _, level := range []int{mtc.EntriesLevel, 0} {
			m.Get(mtc.Tile{Level: level, Index: index, Width: mtc.TileWidth}.Path())
		}
	}
	for _, number := range store.Repairer.CorruptSegments() {
		c := &client{t: t, cluster: cluster, mirror: m, log: cluster.Log}
		requireStatus(t, c.addEntries(store.Size(), store.Size()), http.StatusServiceUnavailable, "")
		testutil.RequireNoError(t, store.Repairer.RepairSegment(number, cluster.Log.Store.ReadBundle))
	}
}

// Checksums do not reveal a store that was copied from another branch.
func TestStoreThatContradictsPendingCheckpointIsReplaced(t *testing.T) {
	for _, size := range []uint64{200, 900} { // found at the commit, and in the first package
		c := newClient(t, 900)
		wrong := c.fork(100)
		wrong.addCheckpoint(0, 600)
		wrong.postUpload(wrong.buildUpload(0, 600, nil)[:3])
		for _, name := range c.mirror.Disk.ListFiles() {
			if strings.HasSuffix(name, "/state") {
				testutil.RequireNoError(t, c.mirror.Server.GetStore(c.log.Origin).Sync())
				c.mirror.Disk.FlipBit(name, 0)
			}
		}
		c.mirror.Restart(c.mirror.Disk)
		c.mirror.WaitUntilReady()
		c.addCheckpoint(0, size)
		requireMirrorInfo(t, c.addEntries(map[uint64]uint64{200: 200, 900: 0}[size], size), 409, size, 0)
		c.requireCosignature(c.addEntries(0, size), size)
		c.mirror.Audit(size)
	}
}

func TestDirectoryOfAnotherKeyIsNotUsed(t *testing.T) {
	c := newClient(t, 10)
	c.cosign(0, 10)
	c.mirror.Signer = mirrortest.NewSigner(t, "32473.2.1", mtc.SchemeEd25519Padded)
	c.mirror.Restart(c.mirror.Disk)
	c.cluster.Run(time.Minute)
	if reason := c.mirror.GetStatus().Reason; !strings.Contains(reason, "another ID or key") {
		t.Fatalf("reason is %q", reason)
	}
	requireStatus(t, c.mirror.Get("/checkpoint"), http.StatusServiceUnavailable, "")
	requireStatus(t, c.addEntries(10, 10), http.StatusServiceUnavailable, "")
}

func TestUnreadableBlockIsRepaired(t *testing.T) {
	for _, name := range []string{"state", "tiles/manifest", "tiles/roots", "tiles/tail"} {
		cluster := startCluster(t, 2000, 1)
		cluster.Certify(700)
		m := cluster.Mirrors[0]
		m.Configure = func(config *mirror.Config) {
			config.FS = &storetest.BadBlockFS{FS: config.FS, Path: config.FS.PathJoin(config.Directory, mtc.OriginHash(cluster.Log.Origin), name)}
		}
		m.Restart(m.Disk)
		cluster.Certify(1500)
		cluster.Certify(2000)
		m.Audit(2000)
	}
}

// Writes to the open tail file succeed although it has no name any more.
func TestMirrorCosignsNothingIntoDeletedFiles(t *testing.T) {
	for _, suffix := range []string{"/tiles", "/tiles/tail", "/state", ""} {
		cluster := startCluster(t, 10, 1)
		m := cluster.Mirrors[0]
		cluster.Seal(5)
		m.WaitForResult(5)
		fs := m.Process().FS
		path := "/" + mtc.OriginHash(cluster.Log.Origin) + suffix
		testutil.RequireNoError(t, fs.RemoveAll(path))
		testutil.RequireNoError(t, durablefile.SyncDirectory(fs, fs.PathDir(path)))
		cluster.Seal(10)
		m.WaitForResult(10)
		requireCosignedDurable(t, cluster, m)
	}
}
