package simulation

import (
	"flag"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/api/sequencerapi"
	"heliotrope.example/mtca/internal/api/shardapi"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/sim/simenv"
	"heliotrope.example/mtca/internal/walarchive"
)

var pauseStride = flag.Int("pause-stride", 9, "distance between the pause points that the tests of a paused leader use; 1 uses all")

// pauseRun pauses the leader of one group between two events, replaces the group, lets the replacement serve, and resumes
// the leader. The simulation is deterministic, so a first run tells between which events the leader writes and signs.
type pauseRun struct {
	*cluster
	group        *group
	role         rpc.Role
	startReplica func(*node, *simenv.Process) func()
	// countProgress increases with each acknowledgment to a client of the group that directClients has selected.
	countProgress func() int
	directClients func(*group)
	// recoverGroup acts as the operator after a loss of the archive.
	recoverGroup func()
	// sendStaleRequests precedes the resumption of leader.
	sendStaleRequests func(leader *node)
	finish            func()

	oldDisks map[*node]*simenv.Disk
}

// replacement is one way to continue without a paused leader. The result of start, unless it is nil, ends a copy of the group.
type replacement struct {
	name string
	// A group of 3 does not restart without its leader unless an operator overrides that.
	replicaCount int
	start        func(r *pauseRun, followers []*node) (stop func())
}

func listReplacements() []replacement {
	return []replacement{
		{"rollback", 5, func(r *pauseRun, followers []*node) func() {
			r.restoreDisks(followers)
			return nil
		}},
		{"recovery", 3, func(r *pauseRun, followers []*node) func() {
			r.restoreDisks(followers)
			r.overrideReplicas(followers)
			return nil
		}},
		{"recovery without the archive", 3, func(r *pauseRun, followers []*node) func() {
			r.archive.ReplaceStore(walarchive.NewMemoryStore())
			r.restoreDisks(followers)
			r.overrideReplicas(followers)
			r.recoverGroup()
			return nil
		}},
		{"clone", 3, (*pauseRun).startClone},
	}
}

// restoreDisks gives the first of replicas an empty disk, and the others old ones.
func (r *pauseRun) restoreDisks(replicas []*node) {
	restartWithDisks(replicas, func(n *node) *simenv.Disk {
		if n == replicas[0] {
			return simenv.NewDisk()
		}
		return r.oldDisks[n].Clone()
	})
}

func (r *pauseRun) overrideReplicas(replicas []*node) {
	r.Run(200 * time.Millisecond)
	for _, n := range replicas {
		n.Process().Post(n.replica.OverrideRestartRule)
	}
}

// startClone pauses the followers too, so that the leader resumes with its quorum, and only the archive can stop it.
func (r *pauseRun) startClone(followers []*node) (stop func()) {
	clone := r.addGroup("clone", r.role, len(r.group.nodes), r.startReplica)
	clone.name = r.group.name
	for i, n := range clone.nodes {
		n.Disk, n.key = r.group.nodes[i].Disk.Clone(), &recordingKey{cosigner: r.ca, node: n, audit: r.audit}
		n.Start()
	}
	for _, n := range followers {
		n.Pause()
	}
	r.directClients(clone)
	return func() {
		for _, n := range clone.nodes {
			n.Kill()
		}
		r.directClients(r.group)
	}
}

func (r *pauseRun) awaitProgress(count int) {
	target := r.countProgress() + count
	if !r.runUntil(recoveryTimeout, func() bool { return r.countProgress() >= target }) {
		r.report("liveness", "no progress\n%s", r.describeNodes())
	}
}

// prepare returns the leader once its followers' old disks are missing acknowledged commands.
func (r *pauseRun) prepare() (leader *node) {
	r.runUntil(recoveryTimeout, func() bool { return r.group.hasCompleteArchive() && r.group.hasConverged() }) // Each old disk has the setup.
	r.oldDisks = r.group.cloneDisks()
	r.awaitProgress(1)
	return r.group.findLeader()
}

// listPausePoints returns the numbers of events after which the leader is just before or after a write or a signature, until it
// has made two acknowledgments and a snapshot.
func (r *pauseRun) listPausePoints(counts map[string]int) (points []int) {
	leader, eventCount := r.prepare(), -1
	record := func(kind string) {
		counts[kind]++
		points = append(points, eventCount, eventCount+1)
	}
	leader.Disk.Intercept = func(simenv.Operation, string) (func(), error) {
		record("disk")
		return nil, nil
	}
	r.archive.InterceptCreate = func(from, name string, _ func()) bool {
		if from == leader.Name {
			record(strings.Split(name, "/")[1])
		}
		return false
	}
	if leader.key != nil {
		leader.key.intercept = func() func() {
			record("signature")
			return nil
		}
	}
	target := r.countProgress() + 2
	r.runUntil(recoveryTimeout, func() bool {
		eventCount++
		return r.countProgress() >= target && counts["manifest"] > 0
	})
	return slices.Compact(slices.Sorted(slices.Values(points)))
}

func (r *pauseRun) pauseAndReplace(point int, selected replacement) {
	leader, eventCount := r.prepare(), -1
	r.runUntil(recoveryTimeout, func() bool {
		eventCount++
		return eventCount == point
	})
	leader.Pause()
	stop := selected.start(r, slices.DeleteFunc(slices.Clone(r.group.nodes), func(n *node) bool { return n == leader }))
	r.awaitProgress(3)
	r.sendStaleRequests(leader)
	for _, n := range r.group.nodes {
		n.Resume()
	}
	if r.run(time.Second); stop != nil {
		stop()
	}
	r.awaitProgress(1)
	r.finish()
}

func checkEveryPausePoint(t *testing.T, expectedKinds []string, startRun func(*testing.T, *cluster, int) *pauseRun) {
	for _, selected := range listReplacements() {
		t.Run(selected.name, func(t *testing.T) {
			t.Parallel()
			first, counts := newCluster(1, nil), map[string]int{}
			points := startRun(t, first, selected.replicaCount).listPausePoints(counts)
			first.Close()
			t.Logf("%d pause points for the operations %v", len(points), counts)
			if slices.ContainsFunc(expectedKinds, func(kind string) bool { return counts[kind] == 0 }) {
				t.Fatalf("expected operations of the kinds %q", expectedKinds)
			}
			for index := len(points) % *pauseStride; index < len(points); index += *pauseStride {
				point := points[index]
				t.Run(fmt.Sprint(point), func(t *testing.T) {
					t.Parallel()
					c := newCluster(1, nil)
					defer c.Close()
					if startRun(t, c, selected.replicaCount).pauseAndReplace(point, selected); c.violation != nil {
						t.Error(c.violation)
					}
				})
			}
		})
	}
}

// The auditor compares each signature with all earlier ones, whether or not it is sent.
func TestPausedSequencerLeaderSignsNoSecondRoot(t *testing.T) {
	t.Parallel()
	checkEveryPausePoint(t, []string{"disk", "log", "blob", "manifest", "signature"}, func(t *testing.T, c *cluster, replicaCount int) *pauseRun {
		r := startShapedRollbackRun(c, shape{sequencerCount: replicaCount, hasArchive: true})
		return &pauseRun{
			cluster: c, group: c.sequencers, role: rpc.RoleSequencer, startReplica: c.startSequencer,
			countProgress: func() int { return len(r.sources[0].serials) / 3 }, // A run has up to 3 entries.
			// The other source stays with the paused leader, which would give its entries the same indexes.
			directClients: func(g *group) { r.sources[0].leader = r.sources[0].process.DialLeader(g.listNames()) },
			recoverGroup: func() {
				c.sequencers.hasLostData = true
				c.runUntil(recoveryTimeout, func() bool { return !c.sequencers.findLeader().Process().IsPaused() })
				if _, err := r.operator.Recover(t.Context(), new(sequencerapi.RecoveryRequest)); err != nil {
					c.report("liveness", "recover fails: %v", err)
				}
			},
			sendStaleRequests: func(*node) {},
			finish:            r.finish,
		}
	})
}

// accountWriter changes one account repeatedly.
type accountWriter struct {
	scenario
	account shardapi.Account
	// lastNumber numbers the changes, and acknowledgedNumber is the least that the account may have.
	lastNumber, acknowledgedNumber int
	changeCount                    int
	isStopped                      bool
}

// getChangeNumber returns 0 for an account without a contact.
func getChangeNumber(account *shardapi.Account) int {
	number, _ := strconv.Atoi(strings.Join(account.Contact, ""))
	return number
}

func (w *accountWriter) changeAccount() {
	w.lastNumber++
	changed := w.account
	changed.Contact = []string{strconv.Itoa(w.lastNumber)}
	callUntilResponse(w.client, shardapi.UpdateAccount, &changed, func(reply *shardapi.AccountReply) {
		if w.account = *reply.Account; getChangeNumber(reply.Account) == w.lastNumber {
			w.acknowledgedNumber = w.lastNumber
			w.changeCount++
		}
		if !w.isStopped {
			w.process.After(50*time.Millisecond, w.changeAccount)
		}
	})
}

// sendStaleRequests reads the account from leader, and changes it in each version that leader may have.
func (w *accountWriter) sendStaleRequests(leader *node) {
	minNumber, caller := w.acknowledgedNumber, w.process.Dial(leader.Name)
	check := func(reply *shardapi.AccountReply, err error) {
		if err == nil && (reply.Account == nil || getChangeNumber(reply.Account) < minNumber) {
			w.report("I7", "%s returns the stale account %+v after change %d", leader.Name, reply.Account, minNumber)
		}
	}
	shardapi.GetAccount.Go(caller, &shardapi.AccountRequest{ID: w.account.ID}, callTimeout, check)
	w.process.After(w.SampleDuration(50*time.Millisecond), func() {
		for version := range w.account.Version - 1 {
			shardapi.UpdateAccount.Go(caller, &shardapi.Account{ID: w.account.ID, Version: version}, callTimeout, check)
		}
	})
	w.Run(5 * time.Millisecond) // The read is waiting when leader resumes.
}

func TestPausedShardLeaderServesNoStaleAccount(t *testing.T) {
	t.Parallel()
	checkEveryPausePoint(t, []string{"disk", "log", "blob", "manifest"}, func(t *testing.T, c *cluster, replicaCount int) *pauseRun {
		c.build(shape{sequencerCount: 3, shardReplicaCount: replicaCount, hasArchive: true, trustsClocks: true})
		w := &accountWriter{scenario: scenario{newClient(c), t}}
		w.account = w.registerAccount(1)
		w.changeAccount()
		return &pauseRun{
			cluster: c, group: c.shard, role: rpc.RoleShard, startReplica: c.startShard,
			countProgress:     func() int { return w.changeCount },
			directClients:     func(g *group) { c.shard = g },
			recoverGroup:      func() {},
			sendStaleRequests: w.sendStaleRequests,
			finish: func() {
				w.isStopped = true
				w.waitUntil("the last change is acknowledged", w.isIdle)
				if account := w.getAccount(w.account.ID); getChangeNumber(account) != w.acknowledgedNumber {
					t.Errorf("the account has change %d, expected %d", getChangeNumber(account), w.acknowledgedNumber)
				}
				w.issue(1)
				w.finish()
			},
		}
	})
}
