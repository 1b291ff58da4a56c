package simulation

import (
	"cmp"
	"slices"
	"strings"
	"syscall"
	"time"

	"heliotrope.example/mtca/internal/durablefile"
	"heliotrope.example/mtca/internal/sim/simenv"
)

const (
	maxFaultLength = 3 * time.Second
	backupInterval = 700 * time.Millisecond
	// A fault at a disk operation or signature occurs within this many of them.
	maxDiskCountdown      = 30
	maxSignatureCountdown = 6
)

type faultKind struct {
	name   string
	inject func(*faultInjector, *node)
}

func listFaultKinds() []faultKind {
	return []faultKind{
		{"kill", func(f *faultInjector, n *node) { f.crash(n, n.Kill) }},
		{"power loss", func(f *faultInjector, n *node) { f.crash(n, n.CutPower) }},
		{"power loss everywhere", (*faultInjector).cutAllPower},
		{"loss of all unsynchronized writes", (*faultInjector).dropUnsynchronizedWrites},
		{"pause", (*faultInjector).pause},
		{"partition", (*faultInjector).partition},
		{"loss of the mirror quorum", (*faultInjector).isolateMirrors},
		{"failed sign-subtree requests", (*faultInjector).failSubtreeRequests},
		{"loss of readers", (*faultInjector).stopReaders},
		{"loss of the only quorum", (*faultInjector).loseOnlyQuorum},
		{"bad network", (*faultInjector).degradeNetwork},
		{"clock step", (*faultInjector).stepClock},
		{"clock step of a frontend", (*faultInjector).stepFrontendClock},
		{"long outage", (*faultInjector).startLongOutage},
		{"slow disk", (*faultInjector).slowDisk},
		{"full disk", (*faultInjector).fillDisk},
		{"crash at a disk operation", (*faultInjector).scheduleDiskCrash},
		{"failed disk operation", (*faultInjector).scheduleDiskError},
		{"crash at a signature", (*faultInjector).scheduleSignatureCrash},
		{"old disk", (*faultInjector).restoreOldDisk},
		{"empty disk", func(f *faultInjector, n *node) { f.replaceDisk(n, simenv.NewDisk) }},
		{"flipped bit", (*faultInjector).flipBit},
		{"damage to the only quorum", (*faultInjector).corruptOnlyQuorum},
		{"leadership transfer", (*faultInjector).transferLeadership},
	}
}

// listTransientFaultKinds leaves out the faults that lose data or concern time.
func listTransientFaultKinds() []faultKind {
	lasting := []string{
		"loss of the only quorum", "damage to the only quorum", "old disk", "empty disk", "flipped bit", "clock step", "clock step of a frontend", "long outage",
	}
	return slices.DeleteFunc(listFaultKinds(), func(kind faultKind) bool { return slices.Contains(lasting, kind.name) })
}

// faultInjector samples faults until stop. Each seed uses its own subset of the kinds and its own
// rate, which finds rare combinations sooner than one fixed mix does.
type faultInjector struct {
	*cluster
	kinds       []faultKind
	maxInterval time.Duration
	backups     map[*node][]*simenv.Disk
	stopped     bool

	clockOffsets []time.Duration // all that were sampled
	lastStepped  *node           // its clock stays wrong after the faults stop
}

func startFaults(c *cluster, kinds []faultKind) *faultInjector {
	f := &faultInjector{cluster: c, maxInterval: 200 * time.Millisecond << c.Random.IntN(4), backups: make(map[*node][]*simenv.Disk)}
	c.Random.Shuffle(len(kinds), func(i, j int) { kinds[i], kinds[j] = kinds[j], kinds[i] })
	f.kinds = kinds[:1+c.Random.IntN(len(kinds))]
	f.after(time.Second, f.injectNext)
	f.after(backupInterval, f.takeBackups)
	return f
}

// after calls callback within limit, unless the faults have stopped.
func (f *faultInjector) after(limit time.Duration, callback func()) {
	f.After(f.SampleDuration(limit), func() {
		if !f.stopped {
			callback()
		}
	})
}

func (f *faultInjector) injectNext() {
	f.after(f.maxInterval, f.injectNext)
	kind, target := f.kinds[f.Random.IntN(len(f.kinds))], f.sampleNode()
	f.logger.Info("fault: "+kind.name, "machine", target.Name)
	kind.inject(f, target)
}

// sampleNode prefers leaders.
func (f *faultInjector) sampleNode() *node {
	g := []*group{f.sequencers, f.shard}[f.Random.IntN(2)]
	if leader := g.findLeader(); leader != nil && f.SampleChance(0.3) {
		return leader
	}
	nodes := f.listNodes()
	return nodes[f.Random.IntN(len(nodes))]
}

// sampleLength makes short faults as likely as long ones.
func (f *faultInjector) sampleLength() time.Duration { return maxFaultLength >> (3 * f.Random.IntN(3)) }

func (f *faultInjector) stop() {
	f.stopped = true
	f.logger.Info("faults stop")
	f.Heal()
	f.archive.IsDown, f.archive.IsFull, f.archive.InterceptCreate = false, false, nil
	f.archive.IsUnreadable, f.archive.IsReadCorrupted = nil, nil
	f.Network = simenv.NetworkConditions{Latency: f.Network.Latency}
	for _, n := range f.listNodes() {
		n.Disk.Intercept, n.WorkLatency = nil, time.Millisecond
		n.subtreeFault = subtreesSigned
		if n.key != nil {
			n.key.intercept = nil
		}
		if n != f.lastStepped && n.ClockOffset.Abs() > maxClockDrift/2 {
			n.ClockOffset = 0
		}
		n.Resume()
		n.Start()
	}
	for _, machine := range f.recordingReaders {
		machine.Resume()
		machine.Start()
	}
}

func (f *faultInjector) crash(n *node, end func()) {
	end()
	f.after(f.sampleLength(), n.Start)
}

func (f *faultInjector) crashEitherWay(n *node, event string) {
	f.logger.Info("crashed "+event, "machine", n.Name)
	f.crash(n, []func(){n.Kill, n.CutPower}[f.Random.IntN(2)])
}

func (f *faultInjector) cutAllPower(target *node) {
	for _, n := range f.listNodes() {
		if n.group == target.group {
			f.crash(n, n.CutPower)
		}
	}
}

// dropUnsynchronizedWrites is a power loss that leaves no torn record, which would reveal a missing fsync to the node itself.
func (f *faultInjector) dropUnsynchronizedWrites(target *node) {
	for _, n := range f.listNodes() {
		if n.group == target.group {
			f.crash(n, n.Kill)
			n.Disk = n.Disk.CloneDurable()
		}
	}
}

func (f *faultInjector) pause(n *node) {
	n.Pause()
	f.after(f.sampleLength(), n.Resume)
}

// partition cuts a random set of links to the target, in one or both directions.
func (f *faultInjector) partition(target *node) {
	share := []float64{0.5, 1}[f.Random.IntN(2)]
	outgoing, incoming := f.SampleChance(0.8), f.SampleChance(0.8)
	for _, other := range f.listNodes() {
		if !f.SampleChance(share) {
			continue
		}
		if outgoing {
			f.Block(target.Name, other.Name)
		}
		if incoming {
			f.Block(other.Name, target.Name)
		}
	}
	f.after(2*maxFaultLength, f.Heal)
}

func (f *faultInjector) isolateMirrors(*node) {
	for _, index := range f.Random.Perm(mirrorCount)[:mirrorQuorum] {
		f.Isolate(f.mirrors[index].Name)
	}
	f.after(2*maxFaultLength, f.Heal)
}

// loseOnlyQuorum lets a bare majority commit, rolls one of its members back, and cuts the others
// off. Independent faults would rarely line up like this.
func (f *faultInjector) loseOnlyQuorum(target *node) {
	if target.group == nil {
		return
	}
	others := slices.DeleteFunc(slices.Clone(target.group.nodes), func(n *node) bool { return n == target })
	f.Random.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
	isolate := func(nodes []*node) {
		for _, n := range nodes {
			f.Isolate(n.Name)
		}
	}
	backup := target.Disk.Clone()
	isolate(others[:len(others)/2])
	f.after(maxFaultLength, func() {
		f.replaceDisk(target, backup.Clone)
		f.Heal()
		f.after(f.sampleLength(), func() { isolate(others[len(others)/2:]) })
		f.after(2*maxFaultLength, f.Heal)
	})
}

func (f *faultInjector) degradeNetwork(*node) {
	sampleProbability := func() float64 { return f.Random.Float64() * f.Random.Float64() * 0.3 }
	f.Network = simenv.NetworkConditions{
		Latency: f.Network.Latency, MaxDelay: f.sampleLength(),
		DelayProbability: sampleProbability(), LossProbability: sampleProbability(), DuplicateProbability: sampleProbability(),
	}
}

func (f *faultInjector) slowDisk(n *node) {
	n.WorkLatency = f.SampleDuration(f.sampleLength() / 2)
	f.after(maxFaultLength, func() { n.WorkLatency = time.Millisecond })
}

func (f *faultInjector) fillDisk(n *node) {
	n.Disk.Intercept = simenv.FailWhenFull
	f.after(maxFaultLength, func() { n.Disk.Intercept = nil })
}

// scheduleDiskFault calls inject at one of the next operations on the disk of n.
func (f *faultInjector) scheduleDiskFault(n *node, inject func(simenv.Operation) (after func(), err error)) {
	disk, countdown := n.Disk, f.Random.IntN(1+f.Random.IntN(maxDiskCountdown))
	disk.Intercept = func(operation simenv.Operation, _ string) (func(), error) {
		if countdown--; countdown >= 0 {
			return nil, nil
		}
		disk.Intercept = nil
		return inject(operation)
	}
}

// crashBeforeOrAfter crashes n now, or returns a function that does.
func (f *faultInjector) crashBeforeOrAfter(n *node, event string) (after func()) {
	if f.SampleChance(0.5) {
		return func() { f.crashEitherWay(n, "after "+event) }
	}
	f.crashEitherWay(n, "before "+event)
	return nil
}

func (f *faultInjector) scheduleDiskCrash(n *node) {
	f.scheduleDiskFault(n, func(operation simenv.Operation) (func(), error) {
		if f.SampleChance(0.3) {
			f.scheduleDiskCrash(n) // A second crash, during recovery.
		}
		return f.crashBeforeOrAfter(n, string(operation)), nil
	})
}

func (f *faultInjector) scheduleDiskError(n *node) {
	f.scheduleDiskFault(n, func(operation simenv.Operation) (func(), error) {
		f.logger.Info("failed "+string(operation), "machine", n.Name)
		switch f.Random.IntN(4) {
		case 0:
			f.scheduleDiskError(n) // A second error, during recovery.
		case 1:
			f.after(maxFaultLength, func() { f.crash(n, n.CutPower) }) // Exposes data that the error dropped.
		}
		return nil, syscall.EIO
	})
}

func (f *faultInjector) scheduleSignatureCrash(n *node) {
	if n.key == nil {
		n = cmp.Or(f.sequencers.findLeader(), f.mirrors[0])
	}
	countdown := f.Random.IntN(maxSignatureCountdown)
	n.key.intercept = func() func() {
		if countdown--; countdown >= 0 {
			return nil
		}
		n.key.intercept = nil
		return f.crashBeforeOrAfter(n, "a signature")
	}
}

func (f *faultInjector) takeBackups() {
	f.after(2*backupInterval, f.takeBackups)
	f.archiveBackups = append(f.archiveBackups, f.archive.Store.Clone())
	for _, n := range f.listNodes() {
		if f.SampleChance(0.5) {
			f.backups[n] = append(f.backups[n], n.Disk.Clone())
		}
	}
}

func (f *faultInjector) restoreOldDisk(n *node) {
	if backups := f.backups[n]; len(backups) > 0 {
		f.replaceDisk(n, backups[f.Random.IntN(len(backups))].Clone)
	}
}

// replaceDisk does nothing while another replica of the group has not caught up from the same fault.
func (f *faultInjector) replaceDisk(n *node, makeDisk func() *simenv.Disk) {
	if g := n.group; g != nil {
		if other := g.corrupted; other != nil && other != n && (g.hasLatentCorruption || other.Process() == nil || other.isCorrupt()) {
			return
		}
		// A replica that has noticed its corruption may be discarding its disk, which is an ordinary fault until it is ready.
		if other := g.withCorruptTable; other != nil && other != n && g.tableCorruptionTime != f.Elapsed() && !other.isReady() {
			return
		}
		g.corrupted = n
	} else {
		n.key.durableSize = 0
	}
	f.logger.Info("replaced a disk", "machine", n.Name)
	f.crash(n, n.Kill)
	n.Disk = makeDisk()
}

// flipBit corrupts a stopped replica's Raft log, state database or log store. It leaves out the
// files that Pebble deletes in the background, whose presence is not deterministic.
func (f *faultInjector) flipBit(n *node) {
	f.flipBitInFile(n, func(name string) bool { return !strings.Contains(name, "/state-") || isTable(name) })
}

func isTable(name string) bool { return strings.HasSuffix(name, ".sst") }

// corruptOnlyQuorum lets a bare majority commit, corrupts a table of one member, and rolls another one back.
func (f *faultInjector) corruptOnlyQuorum(target *node) {
	if target.group == nil || !f.shape.keepsWholeLog() {
		return
	}
	others := slices.DeleteFunc(f.shuffleNodes(target.group), func(n *node) bool { return n == target })
	rolledBack := others[len(others)-1]
	backup := rolledBack.Disk.Clone()
	for _, n := range others[:len(others)/2] {
		f.Isolate(n.Name)
	}
	f.after(maxFaultLength, func() {
		f.flipBitInFile(target, isTable)
		f.replaceDisk(rolledBack, []func() *simenv.Disk{backup.Clone, simenv.NewDisk}[f.Random.IntN(2)])
		f.Heal()
	})
}

func (f *faultInjector) flipBitInFile(n *node, isEligible func(name string) bool) {
	if n.group == nil {
		return
	}
	g := n.group
	wasCorrupted := g.corrupted == n || g.withCorruptTable == n && !n.isReady()
	f.replaceDisk(n, func() *simenv.Disk {
		names := slices.DeleteFunc(n.Disk.ListFiles(), func(name string) bool {
			return !isEligible(name) || strings.Contains(name, durablefile.SupersededInfix)
		})
		if len(names) > 0 {
			name := names[f.Random.IntN(len(names))]
			f.logger.Info("flipped a bit", "machine", n.Name, "file", name)
			n.Disk.FlipBit(name, f.Random.Int())
			switch {
			case !isTable(name):
			case f.shape.keepsWholeLog() && !wasCorrupted && (g.withCorruptTable == nil || g.withCorruptTable == n):
				f.logger.Info("allowed another disk fault beside a damaged table")
				g.withCorruptTable, g.tableCorruptionTime, g.corrupted = n, f.Elapsed(), nil
			default:
				g.hasLatentCorruption = true
			}
		}
		return n.Disk
	})
}

func (f *faultInjector) transferLeadership(n *node) {
	if p := n.Process(); p != nil && n.replica != nil {
		p.Post(n.replica.TransferLeadership)
	}
}
