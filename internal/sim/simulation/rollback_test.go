package simulation

import (
	"context"
	"flag"
	"fmt"
	"log/slog"
	"maps"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/api/sequencerapi"
	"heliotrope.example/mtca/internal/raftgroup"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/sequencer"
	"heliotrope.example/mtca/internal/sequencer/sequenceradmin"
	"heliotrope.example/mtca/internal/sim/simenv"
	"heliotrope.example/mtca/mtc"
)

var (
	firstRollbackSeed = flag.Uint64("rollback-seed", 1, "the first seed of TestRollbackSeeds")
	rollbackSeedCount = flag.Uint64("rollback-count", 80, "the number of seeds of TestRollbackSeeds; a single one prints all logs")
)

const (
	episodeCount = 3
	// stableMirrorCount mirrors are never rolled back, so every quorum includes one.
	stableMirrorCount = 3
	// maxAbsence bounds the time for which a mirror or the reader is away after a rollback.
	maxAbsence = 12 * time.Second
	// maxMessageDelay has passed before a lost group is restored.
	maxMessageDelay = 200 * time.Millisecond
)

// TestRollbackSeeds loses the whole sequencer group repeatedly, without a WAL archive, and recovers it as docs/operation/recovery.md says.
func TestRollbackSeeds(t *testing.T) {
	runRollbackSeeds(t, false, "recover", "override")
}

// TestRollbackSeedsWithAnArchive has the same losses, from which the group returns without a halt.
func TestRollbackSeedsWithAnArchive(t *testing.T) { runRollbackSeeds(t, true) }

func runRollbackSeeds(t *testing.T, hasArchive bool, operatorEvents ...string) {
	var mutex sync.Mutex
	testName := t.Name()
	counts := make(map[string]int)
	t.Run("seed", func(t *testing.T) {
		for offset := range *rollbackSeedCount {
			seed := *firstRollbackSeed + offset
			t.Run(fmt.Sprint(seed), func(t *testing.T) {
				t.Parallel()
				var logHandler slog.Handler
				if *rollbackSeedCount == 1 {
					logHandler = slog.NewTextHandler(t.Output(), nil)
				}
				r := runRollbacks(seed, hasArchive, logHandler)
				if r.violation != nil {
					t.Errorf("%v\nreplay: go test ./internal/sim/simulation -run '%s$' -rollback-count 1 -rollback-seed %d", r.violation, testName, seed)
				}
				mutex.Lock()
				defer mutex.Unlock()
				for name, count := range r.counts {
					counts[name] += count
				}
			})
		}
	})
	expectedEvents := []string{
		"restore from one backup", "old disks everywhere", "loss of a majority", "next-log",
		"delayed message", "paused leader", "seal without a reader",
	}
	for _, event := range append(expectedEvents, operatorEvents...) {
		if t.Logf("%s: %d", event, counts[event]); counts[event] == 0 && *rollbackSeedCount > 1 {
			t.Errorf("no seed reached the event %q", event)
		}
	}
}

// The survivor has uncommitted runs in its Raft log, and other entries at their indexes in its store.
func TestMajorityIsLostWhileTheSurvivorCopiesASnapshot(t *testing.T) {
	loseMajorityDuringSnapshot(t, func(*node) {})
}

func TestSurvivorRestartsAfterAPartialSnapshot(t *testing.T) {
	loseMajorityDuringSnapshot(t, func(survivor *node) {
		if err := survivor.sequencer.Store().Sync(); err != nil {
			t.Fatal(err)
		}
		survivor.Kill()
		survivor.Start()
	})
}

// loseMajorityDuringSnapshot calls injectFault once the survivor has copied entries, and then empties the other replicas.
func loseMajorityDuringSnapshot(t *testing.T, injectFault func(survivor *node)) {
	for seed := range uint64(12) {
		c := newCluster(seed, nil)
		r := startRollbackRun(c, false)
		survivor, others := splitRoles(r.sequencers)
		for _, peer := range others {
			r.Block(survivor.Name, peer.Name)
		}
		r.runUntilViolation(10 * time.Second)
		size := survivor.sequencer.Status().Size
		r.Heal()
		r.RunUntil(recoveryTimeout, func() bool {
			store := survivor.sequencer.Store()
			return store != nil && store.GetLog(1).Tiles.Size() > size
		})
		injectFault(survivor)
		restartWithDisks(others, makeEmptyDisk)
		if r.recoverSequencer(); r.violation == nil {
			r.finish()
		}
		if c.Close(); r.violation != nil {
			t.Fatalf("seed %d: %v", seed, r.violation)
		}
	}
}

// rollbackRun injects the faults of one seed, and acts as its operator.
type rollbackRun struct {
	*rollbackAuditor
	operator *sequenceradmin.Service
	backups  []map[*node]*simenv.Disk
	// absentUntil is when the last stopped node returns.
	absentUntil time.Duration
	startTimes  map[*simenv.Machine]time.Duration // of the stopped machines
	httpMutex   sync.Mutex
	// losesSealRecords erases the reader's seal records with each loss. Only what a stable mirror stores then binds the CA.
	losesSealRecords bool
}

func startRollbackRun(c *cluster, hasArchive bool) *rollbackRun {
	selected := sampleShape(c.Random)
	selected.hasArchive = hasArchive
	return startShapedRollbackRun(c, selected)
}

func startShapedRollbackRun(c *cluster, selected shape) *rollbackRun {
	selected.shardReplicaCount, selected.trustsClocks = 0, true
	selected.laterLogCount, selected.readerNames = mtc.DefaultMaxLogNumber-1, []string{rollbackReaderName}
	r := &rollbackRun{rollbackAuditor: startRollbackAuditor(c, selected), startTimes: make(map[*simenv.Machine]time.Duration)}
	r.connectOperator()
	r.Network = simenv.NetworkConditions{Latency: r.Network.Latency, MaxDelay: maxMessageDelay, DelayProbability: 0.2 * r.Random.Float64()}
	r.recoverSequencer()
	return r
}

func runRollbacks(seed uint64, hasArchive bool, logHandler slog.Handler) *rollbackRun {
	c := newCluster(seed, logHandler)
	defer c.Close()
	r := startRollbackRun(c, hasArchive)
	r.losesSealRecords = seed%2 == 0
	for episode := 0; episode < episodeCount && r.violation == nil && r.highestLogNumber < mtc.DefaultMaxLogNumber-1; episode++ {
		r.runNormally()
		if hasArchive && !r.RunUntil(recoveryTimeout, r.sequencers.hasCompleteArchive) {
			r.report("liveness", "timeout until the archive is complete\n%s", r.describeNodes())
		}
		r.loseSequencer()
		r.recoverSequencer()
	}
	if r.violation == nil {
		r.finish()
	}
	return r
}

// blockingCaller runs the simulation until each call has its reply.
type blockingCaller struct {
	*rollbackRun
	process *simenv.Process
	target  rpc.Caller
}

func (b blockingCaller) Send(method uint16, request []byte, timeout time.Duration, done func([]byte, error)) {
	isDone := false
	b.process.Post(func() {
		b.target.Send(method, request, timeout, func(reply []byte, err error) {
			isDone = true
			done(reply, err)
		})
	})
	for !isDone {
		b.RunUntil(timeout, func() bool { return isDone })
	}
}

func (r *rollbackRun) connectOperator() {
	machine := r.AddMachine("operator", rpc.RoleSequencer, func(*simenv.Process) func() { return nil })
	machine.Start()
	process := machine.Process()
	r.operator = &sequenceradmin.Service{
		Sequencer:     blockingCaller{r, process, process.DialLeader(r.sequencers.listNames())},
		ListReaders:   func() []rpc.Caller { return []rpc.Caller{blockingCaller{r, process, process.Dial(rollbackReaderName)}} },
		GetShardCount: func() int { return len(r.sources) },
		MaxLogNumber:  mtc.DefaultMaxLogNumber, CASigner: requireValue(mtc.NewSigner(r.ca.verifier.ID(), r.ca.key)), HTTPClient: &http.Client{Transport: r}, Logger: r.logger,
	}
	for _, n := range r.mirrors {
		r.operator.Mirrors = append(r.operator.Mirrors, sequenceradmin.Mirror{Name: n.Name, ID: n.key.verifier.ID().String(), URL: "http://" + n.Name})
	}
}

// RoundTrip serves the operator's reads from a mirror, without advancing the time.
func (r *rollbackRun) RoundTrip(request *http.Request) (*http.Response, error) {
	r.httpMutex.Lock()
	defer r.httpMutex.Unlock()
	target := r.mirrors[slices.IndexFunc(r.mirrors, func(n *node) bool { return n.Name == request.URL.Host })]
	if target.Process() == nil {
		return nil, rpc.ErrUnavailable
	}
	recorder := httptest.NewRecorder()
	target.mirror.ServeHTTP(recorder, request)
	response := recorder.Result()
	response.Request = request
	return response, nil
}

// stopFor starts machine again after a random part of limit. Of overlapping stops, the one that ends last counts.
func (r *rollbackRun) stopFor(machine *simenv.Machine, limit time.Duration) {
	machine.Kill()
	absence := r.SampleDuration(limit)
	r.absentUntil = max(r.absentUntil, r.Elapsed()+absence)
	r.startTimes[machine] = max(r.startTimes[machine], r.Elapsed()+absence)
	r.After(absence, func() {
		if r.Elapsed() >= r.startTimes[machine] {
			machine.Start()
		}
	})
}

// runNormally takes backups between ordinary faults and moves to the next log.
func (r *rollbackRun) runNormally() {
	for range 2 + r.Random.IntN(3) {
		leader := r.sequencers.findLeader()
		switch choice := r.Random.IntN(10); {
		case choice < 3 && leader != nil: // Its disk gets commands that are never committed.
			for _, peer := range r.sequencers.nodes {
				r.Block(leader.Name, peer.Name)
			}
		case choice < 6:
			r.stopFor(r.mirrors[r.Random.IntN(mirrorCount)].Machine, 2*time.Second)
		case choice == 6 && leader != nil && r.highestLogNumber < mtc.DefaultMaxLogNumber-2:
			r.counts["next-log"]++
			request := &sequencerapi.NextLogRequest{LogNumber: leader.sequencer.Status().LogNumber}
			_, _ = sequencerapi.MoveToNextLog.Call(r.operator.Sequencer, request, 30*time.Second) // It may time out.
		}
		r.runUntilViolation(r.SampleDuration(2 * time.Second))
		r.backups = append(r.backups, r.takeBackup())
		if r.SampleChance(0.5) {
			r.runUntilViolation(r.SampleDuration(2 * time.Second))
		}
		r.Heal()
	}
	r.runUntilViolation(r.SampleDuration(time.Second))
}

func (r *rollbackRun) takeBackup() map[*node]*simenv.Disk {
	backup := r.sequencers.cloneDisks()
	for _, n := range r.mirrors[stableMirrorCount:] {
		backup[n] = n.Disk.Clone()
	}
	return backup
}

// backUpBetweenRounds returns a backup that no mirror is ahead of, so that only a seal record may show the loss.
func (r *rollbackRun) backUpBetweenRounds() map[*node]*simenv.Disk {
	r.RunUntil(time.Second, func() bool {
		leader := r.sequencers.findLeader()
		if leader == nil {
			return false
		}
		sealedSize, _, _ := leader.sequencer.GetSeal()
		return sealedSize == leader.sequencer.Status().CertifiedSize
	})
	return r.takeBackup()
}

// signForOneMirror lets a single stable mirror receive the next checkpoint, and perhaps its entries.
func (r *rollbackRun) signForOneMirror() (witness *node) {
	witness = r.mirrors[r.Random.IntN(stableMirrorCount)]
	for _, n := range r.mirrors {
		if n != witness {
			r.Isolate(n.Name)
		}
	}
	r.runUntilViolation(r.SampleDuration(maxMessageDelay))
	logIndex := max(r.highestLogNumber, 1) - 1
	size := witness.mirror.Status().Logs[logIndex].PendingSize
	r.RunUntil(time.Second, func() bool { return witness.mirror.Status().Logs[logIndex].PendingSize > size })
	if r.SampleChance(0.5) {
		r.runUntilViolation(maxMessageDelay)
	}
	return witness
}

// delayMessages delays what the replicas send to mirrors, and perhaps to the reader, until the returned function is called.
// Each message then arrives at a random time during or after the recovery.
func (r *rollbackRun) delayMessages() (release func()) {
	var held []func()
	isReaderDelayed := r.SampleChance(0.3)
	r.Network.Intercept = func(from, to string, deliver func()) bool {
		isHeld := strings.HasPrefix(from, r.sequencers.name) && (strings.HasPrefix(to, "mirror") || isReaderDelayed && to == rollbackReaderName)
		if isHeld {
			held = append(held, deliver)
		}
		return isHeld
	}
	r.runUntilViolation(r.SampleDuration(time.Second))
	return func() {
		r.Network.Intercept = nil
		for _, deliver := range held {
			r.counts["delayed message"]++
			r.After(r.SampleDuration(maxAbsence), deliver)
		}
	}
}

// overrideDuringPause overrides the wait of the peers of leader, which resumes during or after the recovery.
func (r *rollbackRun) overrideDuringPause(leader *node) {
	r.counts["paused leader"]++
	leader.Pause()
	r.After(operatorInterval, func() {
		for _, n := range r.sequencers.nodes {
			if n != leader && n.Process() != nil {
				n.Process().Post(n.replica.OverrideRestartRule)
			}
		}
	})
	absence := 2*operatorInterval + r.SampleDuration(maxAbsence/2)
	r.absentUntil = max(r.absentUntil, r.Elapsed()+absence)
	r.After(absence, leader.Resume)
}

// loseSequencer rolls back at least a majority of the replicas, and perhaps mirrors too.
func (r *rollbackRun) loseSequencer() {
	backup := r.backups[len(r.backups)-1-r.Random.IntN(1+r.Random.IntN(len(r.backups)))]
	replicas := slices.Clone(r.sequencers.nodes)
	r.Random.Shuffle(len(replicas), func(i, j int) { replicas[i], replicas[j] = replicas[j], replicas[i] })
	kind := []string{"restore from one backup", "old disks everywhere", "loss of a majority"}[r.Random.IntN(3)]
	r.logger.Info(kind)
	if kind == "loss of a majority" {
		survivors := replicas[:len(replicas)/2]
		for _, n := range survivors {
			r.Isolate(n.Name)
		}
		r.runUntilViolation(r.SampleDuration(3 * time.Second))
		replicas = replicas[len(survivors):]
	}
	if r.SampleChance(0.15) {
		r.counts["seal without a reader"]++
		r.stopFor(r.readerMachine, maxAbsence)
	}
	var witness *node
	releaseMessages := func() {}
	if r.SampleChance(0.5) {
		witness = r.signForOneMirror()
		r.Isolate(witness.Name)
	} else if !r.losesSealRecords {
		if r.SampleChance(0.5) {
			backup = r.backUpBetweenRounds()
		}
		releaseMessages = r.delayMessages()
	}
	if leader := r.sequencers.findLeader(); kind == "loss of a majority" && slices.Contains(replicas, leader) && !r.losesSealRecords && r.SampleChance(0.5) {
		replicas = slices.DeleteFunc(replicas, func(n *node) bool { return n == leader })
		r.overrideDuringPause(leader)
	}
	for _, n := range replicas {
		n.Kill()
	}
	releaseMessages()
	r.runUntilViolation(2 * maxMessageDelay)
	if r.losesSealRecords {
		r.stopFor(r.readerMachine, time.Second)
		r.observeMirrors()
		r.readerMachine.Disk = simenv.NewDisk()
		if !r.shape.hasArchive {
			r.signedLeaves = maps.Clone(r.witnessed)
		}
	}
	r.Heal()
	for index, n := range r.mirrors {
		if index >= stableMirrorCount && r.SampleChance(0.4) {
			r.stopFor(n.Machine, time.Second)
			n.Disk = backup[n].Clone()
		} else if n == witness && r.SampleChance(0.7) || r.SampleChance(0.15) {
			r.stopFor(n.Machine, maxAbsence)
		}
	}
	if r.SampleChance(0.3) {
		r.stopFor(r.readerMachine, maxAbsence)
	}
	for index, n := range replicas {
		if n.Disk = simenv.NewDisk(); kind == "old disks everywhere" || kind == "restore from one backup" && index == 0 {
			n.Disk = backup[n].Clone()
		}
		n.Start()
	}
}

// recoverSequencer follows docs/operation/recovery.md until a leader has stayed ready for a second.
func (r *rollbackRun) recoverSequencer() {
	var history []string
	for deadline, readyCount := r.Elapsed()+3*recoveryTimeout, 0; readyCount < 3 && r.violation == nil; r.runUntilViolation(500 * time.Millisecond) {
		if r.Elapsed() > deadline {
			r.report("liveness", "no recovery after %q\n%s", history, r.describeNodes())
		}
		var status sequencer.Status
		if leader := r.sequencers.findLeader(); leader != nil && !leader.Process().IsPaused() {
			status = leader.sequencer.Status()
		}
		if readyCount++; !status.Ready {
			readyCount = 0
		}
		for _, n := range r.sequencers.nodes {
			if n.Process() != nil && strings.Contains(n.replica.Status().Reason, raftgroup.OverrideAdvice) {
				r.counts["override"]++
				n.Process().Post(n.replica.OverrideRestartRule)
				break
			}
		}
		if status.Halted && r.shape.hasArchive {
			r.report("I7", "the sequencer has halted despite its archive: %s", status.Reason)
		} else if status.Halted {
			history = append(history, fmt.Sprint(status.Reason, ": ", r.endHalt(status.LogNumber)))
		}
	}
}

// endHalt names no node to omit: the operator waits until every node has started.
func (r *rollbackRun) endHalt(haltedLog uint16) error {
	// A backup of an earlier history may contain a seal of which no other node knows. Only then may entries be lost.
	r.hadLostSeal = r.hadLostSeal || r.hasLostSeal()
	if r.SampleChance(0.2) { // The command is interrupted.
		if leader := r.sequencers.findLeader(); leader != nil {
			r.After(r.SampleDuration(30*time.Millisecond), func() { r.stopFor(leader.Machine, time.Second) })
		}
	}
	r.logger.Info("recover")
	request := new(sequencerapi.RecoveryRequest)
	_, err := r.operator.PlanRecovery(context.Background(), request, false)
	if err == nil {
		var results []string
		results, err = r.operator.Recover(context.Background(), request)
		r.logger.Info("the command has ended", "results", results, "error", err)
	}
	if r.hasAcceptedLoss() && !r.hadLostSeal {
		r.report("restore", "the recovery gave up entries of log %d, although no seal conflicts with them", haltedLog)
	}
	return err
}

func (r *rollbackRun) finish() {
	r.isStopping = true
	for deadline := r.Elapsed() + maxAbsence + recoveryTimeout; r.violation == nil && (r.Elapsed() <= r.absentUntil || !r.isIdle()); r.runUntilViolation(monitorInterval) {
		if r.Elapsed() > deadline {
			r.report("liveness", "the work is unfinished\n%s", r.describeNodes())
		}
	}
	if r.violation == nil {
		r.checkFinalLogs()
	}
}
