package simulation

import (
	"errors"
	"slices"
	"strings"
	"time"

	"heliotrope.example/mtca/internal/api/shardapi"
	"heliotrope.example/mtca/internal/raftgroup"
	"heliotrope.example/mtca/internal/sim/simenv"
)

// FirstRecoverySeed is the first seed in which groups lose committed data, and an operator recovers them.
const FirstRecoverySeed = 1_000_000_000

const (
	maxLossCount = 3
	// operatorInterval separates two looks of the operator at a group.
	operatorInterval = 1500 * time.Millisecond
	// overrideDelay follows an override instead. It outlasts an election, which each override starts again.
	overrideDelay = 6 * time.Second
)

// lossKind replaces disks of a group beyond its fault model.
type lossKind struct {
	name   string
	inject func(*recovery, *group)
}

func listLossKinds() []lossKind {
	return []lossKind{
		{"restore of one backup", (*recovery).restoreOneBackup},
		{"restore of all replicas", (*recovery).restoreAllReplicas},
		{"loss of a majority", (*recovery).loseMajority},
	}
}

// recovery takes the cluster through losses of data. From a loss until its operator is done, any order may be lost or fail.
// Later orders must survive faults, and the return of disks from before the loss.
type recovery struct {
	*workload
	backups map[*node][]*simenv.Disk // of all earlier histories
	// deactivatedIDs contains the accounts whose deactivation was acknowledged after the shard's last loss.
	deactivatedIDs []shardapi.AccountID
}

func (c *cluster) runRecoveries() {
	r := &recovery{workload: &workload{client: newClient(c)}, backups: make(map[*node][]*simenv.Disk)}
	for _, n := range c.listNodes() {
		r.backups[n] = []*simenv.Disk{simenv.NewDisk()}
	}
	for range subscriberCount {
		r.runSubscriber(nil)
	}
	r.runAccountChanges(1)
	r.injectFaults(func() {})
	for count := 1 + c.Random.IntN(maxLossCount); count > 0 && c.violation == nil; count-- {
		if r.recoverFromLoss([]*group{c.shard, c.shard, c.sequencers}[c.Random.IntN(3)]); c.isHalted() {
			c.checkHalt()
			return
		}
	}
	r.stop()
	for _, id := range r.deactivatedIDs {
		r.rereadAccount(id)
	}
	c.checkRecovery(r.isFinished)
}

// injectFaults runs transient faults, and calls event among them.
func (r *recovery) injectFaults(event func()) {
	faults := startFaults(r.cluster, listTransientFaultKinds())
	faults.backups = r.backups
	r.run(r.SampleDuration(maxFaultLength))
	event()
	r.run(r.SampleDuration(maxFaultLength))
	faults.stop()
}

func (r *recovery) recoverFromLoss(g *group) {
	r.eventCount = 0 // The limit applies to each loss.
	var earlierDisks map[*node]*simenv.Disk
	stableCount := 0
	for _, o := range r.orders {
		if o.progress == orderValidated && r.SampleChance(0.5) {
			r.finalizeOrder(o, func() {}) // The backups have this order as ready.
		}
	}
	r.injectFaults(func() {
		earlierDisks = g.cloneDisks()
		kinds := listLossKinds()
		kind := kinds[r.Random.IntN(len(kinds))]
		r.logger.Info("loss: "+kind.name, "group", g.name)
		g.hasLostData, g.isRecovering = true, true
		r.putOrdersAtRisk()
		if kind.inject(r, g); r.shape.hasArchive {
			other, backupIndex := r.getOtherGroup(g), r.restoreOldArchive()
			g.hasLostArchive = false
			other.hasLostArchive = other.hasLostArchive || backupIndex >= 0 && backupIndex < other.lostArchiveBackupCount
		}
		r.After(operatorInterval, func() { r.operate(g, &stableCount) })
	})
	stableCount = 0 // A shard may notice its loss only once it reaches the sequencer.
	r.waitForGroup(g, "serves again", func() bool { return stableCount > 2 && r.isSequencerResponding() })
	stableCount = 0
	r.waitForGroup(g, "keeps serving", func() bool { return stableCount > 1 })
	g.isRecovering, g.lostArchiveBackupCount = false, len(r.archiveBackups)
	r.logger.Info("recovered from a loss", "group", g.name)
	for _, o := range r.orders {
		if o.isAtRisk && o.progress >= orderValidated && r.SampleChance(0.5) {
			r.finalizeOrder(o, func() {}) // A client that finds its order ready again.
		}
	}

	isUnchecked := g == r.sequencers && r.isHalted() || r.awaitsHaltedSequencer(g)
	r.injectFaults(func() { r.returnDisks(g, earlierDisks) })
	hasCaughtUp := func() bool { return g.isReady() && r.isSequencerResponding() }
	hasGivenWay := func() bool { return isUnchecked && g.reportsLostData() }
	if isUnchecked {
		r.runUntil(operatorInterval, hasGivenWay) // The group may still look ready.
	}
	if r.waitForGroup(g, "has caught up", func() bool { return hasGivenWay() || hasCaughtUp() }); hasGivenWay() {
		r.recoverFromReturnedDisk(g)
		r.waitForGroup(g, "has caught up", hasCaughtUp)
	}
	if !r.isHalted() {
		for _, o := range r.orders {
			r.rereadOrder(o)
		}
	}
}

func (g *group) reportsLostData() bool {
	return slices.ContainsFunc(g.nodes, func(n *node) bool { return strings.Contains(n.replica.Status().Reason, "have lost their data") })
}

// recoverFromReturnedDisk follows the advice of a group that has failed its check, and has given way to a disk with more data.
func (r *recovery) recoverFromReturnedDisk(g *group) {
	r.logger.Info("the group has given way to a returned disk", "group", g.name)
	stableCount := 0
	g.isRecovering, r.eventCount = true, 0
	r.putOrdersAtRisk()
	r.operate(g, &stableCount)
	r.waitForGroup(g, "serves again", func() bool { return stableCount > 2 && r.isSequencerResponding() })
	g.isRecovering, g.lostArchiveBackupCount = false, len(r.archiveBackups)
}

func (r *recovery) putOrdersAtRisk() {
	if r.shard.isRecovering {
		r.deactivatedIDs = nil
	}
	for _, o := range r.orders {
		o.isAtRisk = o.isAtRisk || r.shard.isRecovering
	}
}

func (r *recovery) waitForGroup(g *group, description string, condition func() bool) {
	if !r.runUntil(recoveryTimeout, condition) && !r.awaitsHaltedSequencer(g) {
		r.report("liveness", "timeout until the %s group %s\n%s", g.name, description, r.describeNodes())
	}
}

// awaitsHaltedSequencer reports whether g is a shard that nothing can confirm: its archive has lost data too, and the sequencer has
// halted on a loss of its own. Only "mtca admin recover" ends that, which is not simulated; checkHalt follows instead.
func (r *recovery) awaitsHaltedSequencer(g *group) bool {
	return g == r.shard && r.isHalted() && slices.ContainsFunc(g.nodes, func(n *node) bool {
		return strings.HasPrefix(n.replica.Status().Reason, "waiting for the sequencer or the WAL archive")
	})
}

// operate follows the runbook until g has recovered. stableCount is the number of consecutive looks that found it ready.
func (r *recovery) operate(g *group, stableCount *int) {
	if !g.isRecovering {
		return
	}
	delay := operatorInterval
	if *stableCount++; !g.isReady() {
		if *stableCount = 0; r.overrideWaits(g) {
			delay = overrideDelay
		}
	}
	if other := r.getOtherGroup(g); other.hasLostArchive && r.overrideArchiveConflict(other) {
		*stableCount, delay = 0, overrideDelay
	}
	r.After(delay, func() { r.operate(g, stableCount) })
}

func (c *cluster) getOtherGroup(g *group) *group {
	if g == c.shard {
		return c.sequencers
	}
	return c.shard
}

// overrideArchiveConflict follows the advice of a group that shares the old store. After an earlier loss that the group
// could not notice, that store may contain the history that it has lost.
func (r *recovery) overrideArchiveConflict(g *group) (hasOverridden bool) {
	for _, n := range g.nodes {
		// A leader has the advice in its archive's problem, and a replica that has restarted since in its reason.
		status := n.replica.Status()
		isAdvised := strings.HasSuffix(status.Archive.Problem, raftgroup.OverrideAdvice) ||
			strings.Contains(status.Reason, "cannot be replayed: the local data belongs to another history") && strings.HasSuffix(status.Reason, raftgroup.OverrideAdvice)
		if p := n.Process(); p != nil && isAdvised {
			for _, o := range r.orders {
				o.isAtRisk = o.isAtRisk || g == r.shard
			}
			p.Post(n.replica.OverrideRestartRule)
			return true
		}
	}
	return false
}

// overrideWaits overrides on one or more replicas that ask for it, or on all that may wait for an absent one.
func (r *recovery) overrideWaits(g *group) (hasOverridden bool) {
	hasAbsentNode := slices.ContainsFunc(g.nodes, func(n *node) bool { return n.isAbsent })
	for _, n := range r.shuffleNodes(g) {
		reason := n.replica.Status().Reason
		isWaiting := strings.Contains(reason, "to report their logs") || strings.Contains(reason, "to the floor")
		if p := n.Process(); p != nil && !n.isAbsent && (strings.Contains(reason, raftgroup.OverrideAdvice) || hasAbsentNode && isWaiting) {
			p.Post(n.replica.OverrideRestartRule)
			if hasOverridden = true; !hasAbsentNode && r.SampleChance(0.6) {
				break
			}
		}
	}
	return hasOverridden
}

func (g *group) cloneDisks() map[*node]*simenv.Disk {
	disks := make(map[*node]*simenv.Disk)
	for _, n := range g.nodes {
		disks[n] = n.Disk.Clone()
	}
	return disks
}

func (g *group) isReady() bool {
	return g.findLeader() != nil && !slices.ContainsFunc(g.nodes, func(n *node) bool {
		return !n.isAbsent && !n.isReady()
	})
}

func (c *cluster) isSequencerResponding() bool {
	leader := c.sequencers.findLeader()
	return leader != nil && (leader.sequencer.Status().Ready || c.isHalted())
}

func (c *cluster) isHalted() bool {
	leader := c.sequencers.findLeader()
	return leader != nil && leader.sequencer.Status().Halted
}

func (n *node) restartWithDisk(disk *simenv.Disk, isAbsent bool) {
	n.Kill()
	n.Disk, n.isAbsent = disk, isAbsent
	n.Start()
}

func (r *recovery) sampleBackup(n *node) *simenv.Disk {
	return r.backups[n][r.Random.IntN(len(r.backups[n]))].Clone()
}

func (c *cluster) shuffleNodes(g *group) []*node {
	nodes := slices.Clone(g.nodes)
	c.Random.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	return nodes
}

// restoreOneBackup sometimes starts the restored replica alone at first, as the runbook does.
func (r *recovery) restoreOneBackup(g *group) {
	nodes, isAlone := r.shuffleNodes(g), r.SampleChance(0.5)
	nodes[0].restartWithDisk(r.sampleBackup(nodes[0]), false)
	for _, n := range nodes[1:] {
		if n.restartWithDisk(simenv.NewDisk(), isAlone); isAlone {
			r.After(operatorInterval+r.SampleDuration(operatorInterval), func() { n.restartWithDisk(n.Disk, false) })
		}
	}
}

func (r *recovery) restoreAllReplicas(g *group) {
	for _, n := range g.nodes {
		n.restartWithDisk(r.sampleBackup(n), false)
	}
}

// loseMajority stops a minority until returnDisks, and erases disks so that at most a minority is left.
func (r *recovery) loseMajority(g *group) {
	nodes, minorityCount := r.shuffleNodes(g), len(g.nodes)/2
	absentCount := r.Random.IntN(minorityCount + 1)
	for i, n := range nodes[:minorityCount+1] {
		if i < absentCount {
			n.restartWithDisk(n.Disk, true)
		} else {
			n.restartWithDisk(simenv.NewDisk(), false)
		}
	}
}

// returnDisks starts the absent replicas, or else gives one replica its disk from before the loss.
func (r *recovery) returnDisks(g *group, earlierDisks map[*node]*simenv.Disk) {
	nodes := slices.DeleteFunc(slices.Clone(g.nodes), func(n *node) bool { return !n.isAbsent })
	if len(nodes) == 0 {
		nodes = r.shuffleNodes(g)[:1]
	}
	for _, n := range nodes {
		r.logger.Info("a disk from before the loss returns", "machine", n.Name)
		n.restartWithDisk(earlierDisks[n], false)
	}
}

// checkHalt ends a seed whose sequencer has noticed its loss. The way out of a halt is not simulated.
func (c *cluster) checkHalt() {
	c.logger.Info("the sequencer stays halted")
	if !c.sequencers.hasLostData {
		c.report("liveness", "the sequencer has halted without a loss\n%s", c.describeNodes())
	}
	if !c.runUntil(recoveryTimeout, c.sequencers.hasConverged) {
		c.report("liveness", "the halted replicas differ\n%s", c.describeNodes())
		return
	}
	c.checkReplicasEqual(c.sequencers)
	var longest [][]byte
	for _, n := range c.mirrors {
		var entries [][]byte
		store, err := c.openDurableStore(n)
		if err == nil {
			entries, err = readAllEntries(store)
			err = errors.Join(err, store.Close())
		}
		if err != nil {
			c.report("I3", "reading the log from %s: %v", n.Name, err)
		} else if len(entries) > len(longest) {
			longest = entries
		}
	}
	c.checkSignedStatements(longest)
}
