package simulation

import (
	"slices"
	"strings"
	"time"

	"heliotrope.example/mtca/internal/sim/simenv"
	"heliotrope.example/mtca/internal/walarchive"
)

// FirstArchiveSeed is the first seed in which the groups have a WAL archive. Its remainder by 3 selects what fails: the
// archive beside the standard faults, any number of replicas' disks, or both, from which an operator recovers.
const FirstArchiveSeed = 2_000_000_000

// firstReadFaultSeed is the first archive seed in which a faulty archive also fails reads, while it lists and accepts objects.
const firstReadFaultSeed = 2_900_000_000

// archiveSnapshotBytes gives a snapshot after about 30 entries.
const archiveSnapshotBytes = 128 << 10

func listArchiveFaultKinds() []faultKind {
	return []faultKind{
		{"archive down", (*faultInjector).stopArchive},
		{"archive full", (*faultInjector).fillArchive},
		{"archive unreachable", (*faultInjector).isolateFromArchive},
		{"old archive", func(f *faultInjector, _ *node) { f.restoreOldArchive() }},
		{"corrupt archive", (*faultInjector).corruptArchive},
		{"late archive writes", (*faultInjector).delayArchiveWrites},
	}
}

// listRollbackFaultKinds leaves out slow disks, which also slow the calls to the archive and so cause a suspension.
func listRollbackFaultKinds() []faultKind {
	kinds := slices.DeleteFunc(listTransientFaultKinds(), func(kind faultKind) bool { return kind.name == "slow disk" })
	return append(kinds, faultKind{"late archive writes", (*faultInjector).delayArchiveWrites})
}

func (c *cluster) runArchiveSeed(seed uint64) {
	isAging := seed >= FirstAgingSeed
	if seed%3 == 2 && !isAging {
		c.runRecoveries()
		return
	}
	workload := startWorkload(c)
	var faults *faultInjector
	if seed%3 != 1 {
		startsSuspended := seed%18 == 0 // Few random faults last long enough for a suspension.
		if startsSuspended {
			c.awaitCompleteArchives()
			c.archive.IsDown = true
			c.run(3 * time.Second)
		}
		faults = startFaults(c, listFaultKinds())
		if startsSuspended {
			faults.after(2*maxFaultLength, func() { c.archive.IsDown = false })
		}
		faults.kinds = append(faults.kinds, listArchiveFaultKinds()...)
		if seed >= firstReadFaultSeed && !isAging {
			faults.kinds = append(faults.kinds, faultKind{"archive read faults", (*faultInjector).failArchiveReads})
			faults.failArchiveReads(nil)
		}
	} else {
		c.awaitCompleteArchives()
		faults = startFaults(c, listRollbackFaultKinds())
		faults.kinds = append(faults.kinds, slices.Repeat([]faultKind{{"rollback of a group", (*faultInjector).rollBackGroup}}, 1+len(faults.kinds)/4)...)
	}
	if isAging {
		faults.after(maxFaultLength, faults.advanceRunningTime)
	}
	c.run(minFaultDuration + c.SampleDuration(maxFaultDuration-minFaultDuration))
	faults.stop()
	workload.stop()
	c.checkRecovery(workload.isFinished)

	c.run(3 * time.Second) // The scrubbers make a pass.
	c.awaitCompleteArchives()
	c.logger.Info("erasing all replicas")
	for _, n := range slices.Concat(c.sequencers.nodes, c.shard.nodes) {
		n.restartWithDisk(simenv.NewDisk(), false)
	}
	workload.stop()
	c.checkRecovery(workload.isFinished)
}

func (c *cluster) awaitCompleteArchives() {
	if !c.runUntil(recoveryTimeout, func() bool { return c.shard.hasCompleteArchive() && c.sequencers.hasCompleteArchive() }) {
		c.report("liveness", "timeout until the archives are complete\n%s", c.describeNodes())
	}
}

func (g *group) hasCompleteArchive() bool {
	leader := g.findLeader()
	return leader != nil && leader.replica.Status().Archive.IsComplete
}

// rollBackGroup gives all or some replicas old or empty disks. The others keep running, paused or not.
func (f *faultInjector) rollBackGroup(target *node) {
	if target.group == nil {
		return
	}
	share := []float64{0.6, 1}[f.Random.IntN(2)]
	for _, n := range target.group.nodes {
		if !f.SampleChance(share) {
			continue
		}
		f.crash(n, n.Kill)
		if backups, index := f.backups[n], f.Random.IntN(len(f.backups[n])+1); index < len(backups) {
			n.Disk = backups[index].Clone()
		} else {
			n.Disk = simenv.NewDisk()
		}
	}
}

func (f *faultInjector) stopArchive(*node) {
	f.archive.IsDown = true
	f.archive.Store.Restart()
	f.after(2*maxFaultLength, func() { f.archive.IsDown = false })
}

// failArchiveReads makes the reads of some objects fail, or return wrong bytes.
func (f *faultInjector) failArchiveReads(*node) {
	substring := []string{"/", "/log/", "/blob/", "/manifest/"}[f.Random.IntN(4)]
	isAffected := func(name string) bool { return strings.Contains(name, substring) }
	if f.SampleChance(0.7) {
		f.archive.IsUnreadable = isAffected
	} else {
		f.archive.IsReadCorrupted = isAffected
	}
	f.after(2*maxFaultDuration, func() { f.archive.IsUnreadable, f.archive.IsReadCorrupted = nil, nil })
}

func (f *faultInjector) fillArchive(*node) {
	f.archive.IsFull = true
	f.after(2*maxFaultLength, func() { f.archive.IsFull = false })
}

func (f *faultInjector) isolateFromArchive(n *node) {
	f.Block(n.Name, simenv.ArchiveName)
	f.after(2*maxFaultLength, f.Heal)
}

// restoreOldArchive returns the index of the restored backup in archiveBackups, or -1 for an empty store.
func (c *cluster) restoreOldArchive() (backupIndex int) {
	stores := append([]*walarchive.MemoryStore{walarchive.NewMemoryStore()}, c.archiveBackups...)
	index := c.Random.IntN(len(stores))
	c.archive.ReplaceStore(stores[index])
	return index - 1
}

func (f *faultInjector) corruptArchive(*node) {
	if names := f.archive.Store.ListNames(); len(names) > 0 {
		f.archive.CorruptObject(names[f.Random.IntN(len(names))])
	}
}

// delayArchiveWrites fails some creates, which arrive later, even after the faults have stopped.
func (f *faultInjector) delayArchiveWrites(*node) {
	f.archive.InterceptCreate = func(_, _ string, deliver func()) bool {
		isLate := f.SampleChance(0.15)
		if isLate {
			f.After(f.SampleDuration(f.sampleLength()), deliver)
		}
		return isLate
	}
}
