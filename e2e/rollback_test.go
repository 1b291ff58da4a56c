package e2e

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"heliotrope.example/mtca/internal/config"
	"heliotrope.example/mtca/internal/devcluster"
	"heliotrope.example/mtca/internal/testcluster"
	"heliotrope.example/mtca/internal/testutil"
)

// emptyDisk stands for a backup without data.
const emptyDisk = ""

// rollbackRun is a cluster with one shard under a recordingLoad.
type rollbackRun struct {
	*testcluster.Cluster
	*recordingLoad
	// statefulNames are the replicas and the readers.
	statefulNames []string
}

func startRollbackRun(t *testing.T, flags ...string) *rollbackRun {
	cluster := testcluster.Start(t, append([]string{"--shards", "1", "--landmark-interval", "1s"}, flags...)...)
	return &rollbackRun{cluster, startRecordingLoad(t, cluster), cluster.ListNames(config.RoleSequencer, config.RoleShard, config.RoleReader)}
}

// copyNodes copies the directories of the named nodes as a crash leaves them, and returns the parent of the copies.
func (r *rollbackRun) copyNodes(names ...string) (backup string) {
	backup = r.t.TempDir()
	r.KillNodes(names...)
	for _, name := range names {
		runProgram(r.t, r.Directory, "cp", "-Rp", name, backup)
	}
	r.StartNodes(names...)
	r.waitForProgress()
	return backup
}

// restoreNodes restarts the named nodes, which take their disks from backups in turn.
func (r *rollbackRun) restoreNodes(names []string, backups ...string) {
	eraseDisks(r.t, r.Cluster, names...)
	for index, name := range names {
		if backup, directory := backups[index%len(backups)], r.GetNode(name).DataDirectory; backup != emptyDisk {
			runProgram(r.t, backup, "cp", "-Rp", filepath.Join(name, filepath.Base(directory)), directory)
		}
	}
	r.StartNodes(names...)
}

// requireSameLog also requires every acknowledgment.
func (r *rollbackRun) requireSameLog() {
	r.t.Helper()
	r.waitForProgress()
	r.WaitUntilReady()
	r.requireNoLoss()
	checkOneEntryPerCertificate(r.t, r.Cluster, r.listCertificates())
}

func TestEveryAcknowledgmentSurvivesMixedDisksAndALateArchive(t *testing.T) {
	t.Parallel()
	r := startRollbackRun(t)
	oldest, newer := r.copyNodes(r.statefulNames...), r.copyNodes(r.statefulNames...)
	r.recordLandmark()
	r.restoreNodes(r.statefulNames, oldest, emptyDisk, newer)
	r.waitForProgress()

	r.recordLandmark()
	r.KillNodes(append([]string{archiveNodeName}, r.statefulNames...)...)
	r.restoreNodes(r.statefulNames, oldest)
	waitForSequencerHalt(t, r.Cluster)
	waitForCondition(t, "the shard has a leader without its archive", func() bool {
		return slices.ContainsFunc(r.ListNames(config.RoleShard), func(name string) bool {
			return strings.Contains(r.GetStatus(name).Reason, "waiting for the sequencer or the WAL archive")
		})
	})
	r.StartNodes(archiveNodeName)
	r.requireSameLog()
}

// pauseLeaders stops the leaders of groups while they wait for the nodes with roles. That is in the middle of a step: their
// last messages arrive only after the returned function has resumed those nodes.
func (r *rollbackRun) pauseLeaders(groups []string, roles []config.Role) (leaders []string, resumeOthers func()) {
	for _, group := range groups {
		leaders = append(leaders, r.WaitForLeader(group))
	}
	others := slices.DeleteFunc(r.ListNames(roles...), func(name string) bool { return slices.Contains(leaders, name) })
	r.SignalNodes(syscall.SIGSTOP, others...)
	time.Sleep(300 * time.Millisecond)
	r.SignalNodes(syscall.SIGSTOP, leaders...)
	return leaders, func() { r.SignalNodes(syscall.SIGCONT, others...) }
}

// listAwaitedRoles returns what a leader waits for after a write of its log, during an append to the archive, before a
// signature, and after one. The simulation covers every such point.
func listAwaitedRoles() [][]config.Role {
	return [][]config.Role{{config.RoleSequencer, config.RoleShard}, {config.RoleWALArchive}, {config.RoleReader, config.RoleMirror}, {config.RoleMirror}}
}

func TestPausedLeadersResumeAfterARollbackOfTheirGroups(t *testing.T) {
	t.Parallel()
	r := startRollbackRun(t, "--replicas", "5")
	backup := r.copyNodes(r.statefulNames...)
	r.recordLandmark()
	for _, roles := range listAwaitedRoles() {
		leaders, resumeOthers := r.pauseLeaders(archivedGroups, roles)
		names := slices.DeleteFunc(slices.Clone(r.statefulNames), func(name string) bool { return slices.Contains(leaders, name) })
		r.restoreNodes(names, backup, emptyDisk)
		resumeOthers()
		r.waitForProgress()
		r.SignalNodes(syscall.SIGCONT, leaders...)
		r.WaitUntilReady()
	}
	r.requireSameLog()
}

func TestPausedSequencerLeaderResumesAfterRecover(t *testing.T) {
	t.Parallel()
	r := startRollbackRun(t)
	backup := r.copyNodes(r.statefulNames...)
	for _, roles := range listAwaitedRoles()[1:] {
		leaders, resumeOthers := r.pauseLeaders([]string{"sequencer"}, roles)
		followers := slices.DeleteFunc(r.ListNames(config.RoleSequencer), func(name string) bool { return name == leaders[0] })
		r.restoreNodes(followers, backup, emptyDisk)
		resumeOthers()
		var commands errgroup.Group
		for _, name := range followers {
			waitUntilResponding(t, r.Cluster, name)
			commands.Go(exec.CommandContext(t.Context(), r.Program, "admin", "recover", "--yes", "--config", r.GetNode(name).ConfigFile).Run)
		}
		testutil.RequireNoError(t, commands.Wait())
		r.waitForProgress()
		r.SignalNodes(syscall.SIGCONT, leaders...)
		r.WaitUntilReady()
	}
	r.requireSameLog()
}

// The copies share the archive, the mirrors and the readers with the originals.
func TestClonedGroupsRunBesideTheOriginals(t *testing.T) {
	t.Parallel()
	r := startRollbackRun(t)
	replicas := r.ListNames(config.RoleSequencer, config.RoleShard)
	backup, portShift := r.copyNodes(replicas...), testutil.ReservePorts(t)-r.BasePort
	var addressPairs []string
	for _, name := range replicas {
		listen := testutil.Must(config.LoadNode(r.GetNode(name).ConfigFile)).Listen
		for _, address := range []string{listen.Internal, listen.Status} {
			host, port, _ := strings.Cut(address, ":")
			addressPairs = append(addressPairs, address, fmt.Sprint(host, ":", testutil.Must(strconv.Atoi(port))+portShift))
		}
	}
	replacer := strings.NewReplacer(addressPairs...)
	var clones []devcluster.Node
	for _, name := range replicas {
		directory := filepath.Join(backup, name)
		for _, path := range testutil.Must(filepath.Glob(filepath.Join(directory, "*.toml"))) {
			writeText(t, path, replacer.Replace(readText(t, path)))
		}
		clone := devcluster.Node{
			Name: "clone-" + name, StatusURL: replacer.Replace(r.GetNode(name).StatusURL), LogFile: filepath.Join(directory, "node.log"),
			Command: []string{r.Program, "serve", "--config", filepath.Join(directory, "node.toml")},
		}
		testutil.RequireNoError(t, r.Child.StartNode(clone))
		t.Cleanup(func() { _ = r.Child.StopNode(clone, syscall.SIGKILL) })
		clones = append(clones, clone)
	}
	hasLed := map[string]bool{}
	waitForCondition(t, "each copy has archived entries", func() bool {
		for _, status := range devcluster.CollectStatuses(t.Context(), clones) {
			if status.Leader && status.WALArchive != nil && status.WALArchive.Index > 0 {
				hasLed[status.Group] = true
			}
		}
		return len(hasLed) == len(archivedGroups)
	})
	for _, clone := range clones {
		testutil.RequireNoError(t, r.Child.StopNode(clone, syscall.SIGKILL))
	}
	r.requireSameLog()
}

func TestRecoverKeepsTheRevocationsThatReadersHave(t *testing.T) {
	t.Parallel()
	r := startRollbackRun(t)
	names := r.ListNames(config.RoleSequencer, config.RoleShard, config.RoleWALArchive)
	backup := r.copyNodes(names...)
	testutil.RequireNoError(t, r.stop())
	r.requireRevocations(r.records)
	r.restoreNodes(names, backup)
	waitForSequencerHalt(t, r.Cluster)
	runSequencerCommand(r.Cluster, "recover", "--yes")
	acceptDataLoss(t, r.Cluster, r.ListNames(config.RoleShard)...)
	r.WaitUntilReady()
	// The next CRL is the recovered sequencer's.
	certificate := obtainCertificate(t, r.verifiers[0], "recovered.test")
	runSequencerCommand(r.Cluster, "revoke", "--serial", formatSerial(certificate))
	r.requireRevocations(append(r.records, &accountRecord{certificate: certificate, isRevoked: true}))
}
