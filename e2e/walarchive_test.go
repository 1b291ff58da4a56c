package e2e

import (
	"bytes"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/api/nodeapi"
	"heliotrope.example/mtca/internal/config"
	"heliotrope.example/mtca/internal/devcluster"
	"heliotrope.example/mtca/internal/testcluster"
	"heliotrope.example/mtca/internal/testutil"
	"heliotrope.example/mtca/internal/walarchive"
	"heliotrope.example/mtca/mtc"
)

// archiveFaultRun is a cluster under load whose WAL archive fails. No order may fail.
type archiveFaultRun struct {
	*testcluster.Cluster
	t     *testing.T
	store faultyStore
	load  *testcluster.Load
}

// waitUntilComplete returns the status of each group's leader.
func (r *archiveFaultRun) waitUntilComplete() (leaders map[string]nodeapi.Status) {
	r.t.Helper()
	testutil.WaitUntil(r.t, testcluster.Timeout, func() error {
		statuses := devcluster.CollectStatuses(r.t.Context(), r.Nodes)
		leaders = map[string]nodeapi.Status{}
		for _, status := range statuses {
			if status.Leader && status.WALArchive != nil {
				leaders[status.Group] = status
			}
		}
		if len(leaders) != len(archivedGroups) {
			return fmt.Errorf("only the groups %q have a leader with an archive", slices.Collect(maps.Keys(leaders)))
		}
		return nodeapi.CheckArchives(statuses)
	})
	return leaders
}

// waitUntilNamed waits until mtca status reports pattern as the fault of each group's archive, and the CA issues.
func (r *archiveFaultRun) waitUntilNamed(pattern string) {
	r.t.Helper()
	testutil.WaitUntil(r.t, testcluster.Timeout, func() error {
		output, err := exec.Command(r.Program, "status", "--data-dir", r.Directory).CombinedOutput()
		for _, group := range archivedGroups {
			expected := regexp.MustCompile("degraded:(?s:.*)the WAL archive of " + group + " is incomplete: .*(" + pattern + ")")
			if err == nil || !expected.Match(output) {
				return fmt.Errorf("expected mtca status to fail with %s:\n%s", expected, output)
			}
		}
		return nil
	})
	r.load.WaitForProgress()
}

// checkOutage injects a fault that lasts until its repair.
func (r *archiveFaultRun) checkOutage(name, pattern string, inject func() (repair func())) {
	r.t.Helper()
	r.load.TakeLongestGap()
	repair := inject()
	r.waitUntilNamed(pattern)
	repair()
	r.waitUntilComplete()
	r.restoreGroups(name)
}

// oldArchivePattern is the problem of an archive that is an intact prefix of the log. A leader that is elected during the suspension
// cannot know that the archive had more, so it appends the missing entries to the same generation.
const oldArchivePattern = "is old"

// corruptArchivePattern is the problem of objects that may be intact, which a snapshot in the same generation can replace.
const corruptArchivePattern = "corrupt|damaged"

// checkDataLoss injects a fault that the groups repair at once, by a new generation or snapshot.
func (r *archiveFaultRun) checkDataLoss(name, pattern string, inject func()) {
	r.t.Helper()
	before := r.waitUntilComplete()
	r.load.TakeLongestGap()
	oldManifests := map[string]string{}
	for group := range before {
		oldManifests[group] = r.store.findNewestManifest(group)
	}
	inject()
	hasLeaderChanged := map[string]bool{}
	testutil.WaitUntil(r.t, testcluster.Timeout, func() error {
		leaders := r.waitUntilComplete()
		for group, leader := range leaders {
			hasLeaderChanged[group] = hasLeaderChanged[group] || leader.Name != before[group].Name
		}
		for group, leader := range leaders {
			isNamed := regexp.MustCompile(pattern).MatchString(leader.WALArchive.LastProblem) || hasLeaderChanged[group]
			isContinued := pattern == oldArchivePattern && hasLeaderChanged[group] && leader.WALArchive.Index > before[group].WALArchive.Index
			isRepaired := pattern == corruptArchivePattern && r.store.findNewestManifest(group) != oldManifests[group]
			if leader.WALArchive.Generation <= before[group].WALArchive.Generation && !isContinued && !isRepaired || !isNamed {
				return fmt.Errorf("%s: the archive of %s is %+v, expected a new generation or snapshot because of %q", name, group, *leader.WALArchive, pattern)
			}
		}
		return nil
	})
	r.restoreGroups(name)
}

// restoreGroups proves that the archives are complete: it erases every replica, and the orders in progress continue.
func (r *archiveFaultRun) restoreGroups(faultName string) {
	r.t.Helper()
	r.load.WaitForProgress()
	r.waitUntilComplete()
	r.t.Logf("%s: deliveries stopped for at most %v", faultName, r.load.TakeLongestGap().Round(time.Millisecond))
	r.StartNodes(r.eraseReplicas()...)
	r.waitUntilComplete()
	r.load.WaitForProgress()
}

// eraseReplicas kills all replicas, deletes their data, and returns their names.
func (r *archiveFaultRun) eraseReplicas() []string {
	replicas := r.ListNames(config.RoleSequencer, config.RoleShard)
	r.KillNodes(replicas...)
	for _, name := range replicas {
		testutil.RequireNoError(r.t, os.RemoveAll(r.GetNode(name).DataDirectory))
	}
	return replicas
}

// changeObjects replaces the objects while the store is down.
func (r *archiveFaultRun) changeObjects(change func(objects map[string][]byte) map[string][]byte) {
	restart := r.store.kill()
	r.store.replaceObjects(change(r.store.readObjects()))
	restart()
}

func (r *archiveFaultRun) setObjects(objects map[string][]byte) {
	r.changeObjects(func(map[string][]byte) map[string][]byte { return objects })
}

func corruptObjects(objects map[string][]byte, kind string) map[string][]byte {
	for name, data := range objects {
		if strings.Contains(name, kind) {
			data[len(data)/2] ^= 1
		}
	}
	return objects
}

// startSnapshots empties the store, and returns while the new snapshots have their parts but no manifest.
func (r *archiveFaultRun) startSnapshots() (unblock func()) {
	restart := r.store.kill()
	r.store.replaceObjects(nil)
	unblock = r.store.blockManifests()
	restart()
	r.waitUntilNamed("/manifest/")
	return unblock
}

// createForeignObjects returns the archives of another CA.
func createForeignObjects(t *testing.T) map[string][]byte {
	store := walarchive.NewMemoryStore()
	for _, group := range archivedGroups {
		archive := testutil.Must(walarchive.New(walarchive.Options{Store: store, Group: group, Key: make([]byte, walarchive.KeySize), CA: "32473.9"}))
		testutil.Must(archive.Append(t.Context(), testutil.Must(archive.FindHead(t.Context())), 1, walarchive.Batch{}))
	}
	objects := map[string][]byte{}
	for _, name := range store.ListNames() {
		objects[name] = testutil.Must(store.Get(t.Context(), name))
	}
	return objects
}

func (r *archiveFaultRun) checkCommonFaults(storeName string) {
	r.checkOutage("killed", storeName, r.store.kill)
	r.checkOutage("paused", "respon|"+storeName, r.store.pause)

	oldObjects := r.store.readObjects()
	r.load.WaitForProgress()
	r.checkDataLoss("old", oldArchivePattern, func() { r.setObjects(oldObjects) })
	r.checkDataLoss("empty", "is empty", func() { r.setObjects(nil) })
	for _, kind := range []string{"/blob/", "/log/"} {
		r.checkDataLoss("corrupt "+kind, corruptArchivePattern, func() {
			r.changeObjects(func(objects map[string][]byte) map[string][]byte { return corruptObjects(objects, kind) })
		})
	}

	r.checkOutage("another CA's", "another CA", func() func() {
		foreign := createForeignObjects(r.t)
		r.setObjects(foreign)
		return func() {
			checkEqual(r.t, "the foreign objects", fmt.Sprint(r.store.readObjects()), fmt.Sprint(foreign))
			r.setObjects(nil)
		}
	})

	r.checkOutage("killed and corrupted during a snapshot", storeName, func() func() {
		unblock := r.startSnapshots()
		restart := r.store.kill()
		unblock()
		r.store.replaceObjects(corruptObjects(r.store.readObjects(), "/blob/"))
		return restart
	})
	r.checkOutage("paused during a snapshot", "respon|"+storeName, func() func() {
		unblock := r.startSnapshots()
		resume := r.store.pause()
		return func() {
			unblock()
			resume()
		}
	})
	r.checkOutage("full", "the disk is full", r.store.fillDisk)
}

// finish checks that the restored groups have every order and every entry.
func (r *archiveFaultRun) finish() {
	certificates := r.load.Stop()
	r.WaitUntilLogged(certificates)
	for index := 0; index < len(certificates); index += 1 + len(certificates)/200 {
		checkDownload(r.t, certificates[index])
	}
}

func TestWALArchiveNodeHealsFromEveryFault(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, "--shards", "1")
	r := &archiveFaultRun{cluster, t, &nodeStore{t, cluster}, cluster.StartLoad(t, true)}
	r.checkDataLoss("data_dir deleted under the running node", ".", func() {
		directory := r.GetNode(archiveNodeName).DataDirectory
		testutil.RequireNoError(t, os.Rename(directory, directory+".deleted"))
	})
	r.checkCommonFaults(archiveNodeName)
	r.finish()

	r.StopNodes(archiveNodeName)
	requireStorageCheck(t, cluster, archiveNodeName, true, "WAL archive: ")
	objects := r.store.readObjects()
	name := slices.Min(slices.Collect(maps.Keys(objects)))
	objects[name][0] ^= 1
	r.store.replaceObjects(objects)
	requireStorageCheck(t, cluster, archiveNodeName, false, name)
}

func TestWALArchiveBucketHealsFromEveryFault(t *testing.T) {
	t.Parallel()
	store, settings := startBucketStore(t)
	cluster := testcluster.Start(t, "--shards", "1", testcluster.WithSettings(t, settings))
	r := &archiveFaultRun{cluster, t, store, cluster.StartLoad(t, true)}
	r.checkOutage("misaddressed", "bucket does not exist", func() func() { return store.setFlag(&store.isMisaddressed) })
	r.checkCommonFaults("s3://")
	r.finish()
}

// A deployment of an earlier release has no archive until its operator adds one.
func TestWALArchiveIsAddedToGroupsOfFive(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, "--shards", "1", "--replicas", "5", testcluster.WithSettings(t, "wal_archives = []"))
	checkEqual(t, "the number of replicas", len(cluster.ListNames(config.RoleSequencer, config.RoleShard)), 10)
	certificate := obtainCertificate(t, cluster.NewSubscriber(t), "before.test")
	output, err := exec.Command(cluster.Program, "status", "--data-dir", cluster.Directory, "--wait", "1m").CombinedOutput()
	if err != nil || !strings.Contains(string(output), "the group has no WAL archive") {
		t.Errorf("mtca status gave the error %v, expected success with a warning:\n%s", err, output)
	}

	cluster.Restart(testcluster.WithSettings(t, ""))
	r := &archiveFaultRun{cluster, t, &nodeStore{t, cluster}, cluster.StartLoad(t, true)}
	r.restoreGroups("added")
	r.finish()
	checkDownload(t, certificate)
}

func checkDownload(t *testing.T, certificate *testcluster.Certificate) {
	t.Helper()
	owner := certificate.Owner
	download, err := owner.Client.DownloadCertificate(t.Context(), owner.Account, certificate.Order.Certificate, acme.MediaTypeChain)
	if err != nil || !bytes.Equal(download.PEM, certificate.PEM) {
		t.Fatalf("downloading %s again gave the error %v, or another certificate", certificate.Order.Certificate, err)
	}
}

// The snapshot omits the generated segments, and has the one that new entries complete.
func TestWALArchiveRestoresAPrunedInitialLog(t *testing.T) {
	t.Parallel()
	const size, minimumIndex = 4*segmentSize - 20, 2 * segmentSize
	directory := filepath.Join(t.TempDir(), "log")
	runProgram(t, ".", testcluster.BuildProgram(t, "mtca-sim"), "generate-log", "--out", directory, "--size", fmt.Sprint(size), "--keep", fmt.Sprint(size-minimumIndex))
	cluster := testcluster.Start(t, "--shards", "1", "--initial-log", directory)
	r := &archiveFaultRun{cluster, t, &nodeStore{t, cluster}, cluster.StartLoad(t, true)}
	r.restoreGroups("first snapshot")
	r.checkDataLoss("later snapshot", "is empty", func() { r.setObjects(nil) })
	r.WaitUntilLoggedFrom(size-size%mtc.TileWidth, r.load.Stop())
	r.StopNodes("sequencer-1")
	requireStorageCheck(t, cluster, "sequencer-1", true, fmt.Sprintf("entries [%d, ", minimumIndex))
}

// An operator restores all groups while the disk of the WAL archive is not mounted.
func TestWALArchiveIsRestoredAfterAStartWithoutItsDisk(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, "--shards", "1")
	r := &archiveFaultRun{Cluster: cluster, t: t, store: &nodeStore{t, cluster}}
	subscriber := cluster.NewSubscriber(t)
	before := obtainCertificate(t, subscriber, "before.test")
	r.WaitUntilLogged([]*testcluster.Certificate{before})
	replicas := r.eraseReplicas()
	objects := r.store.readObjects()
	r.setObjects(nil)
	r.StartNodes(replicas...)
	testutil.WaitUntil(t, testcluster.Timeout, func() error {
		output, _ := exec.Command(r.Program, "status", "--data-dir", r.Directory).CombinedOutput()
		if !regexp.MustCompile("not issuing:(?s:.*)sequencer.*halted").Match(output) {
			return fmt.Errorf("expected a halted sequencer:\n%s", output)
		}
		return nil
	})

	r.eraseReplicas()
	r.setObjects(objects)
	r.StartNodes(replicas...)
	r.waitUntilComplete()
	checkDownload(t, before)
	checkEqual(t, "the next serial number", obtainCertificate(t, subscriber, "after.test").Serial, before.Serial+1)
}
