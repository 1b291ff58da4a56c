package raftgroup

import (
	"flag"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"heliotrope.example/mtca/internal/sim/simenv"
	"heliotrope.example/mtca/internal/walarchive"
)

var (
	firstArchiveSeed = flag.Uint64("archive-seed", 1, "first seed of TestArchiveSeeds")
	archiveSeedCount = flag.Uint64("archive-count", 40, "number of seeds of TestArchiveSeeds; a single one logs")
)

// TestArchiveSeeds is the model of the archive's protocol, on the real code with a trivial state machine. A seed runs
// episodes of three kinds, and repairs the group in between. No two replicas may ever apply different commands at one
// position, no read may miss an acknowledged command, and only a recovery may need an operator.
func TestArchiveSeeds(t *testing.T) {
	for seed := *firstArchiveSeed; seed < *firstArchiveSeed+*archiveSeedCount; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			startArchiveModel(t, seed).runEpisodes()
		})
	}
}

func (m *archiveModel) runEpisodes() {
	for range 4 {
		[]func(){m.runRollbacks, m.runRollbacks, m.runArchiveFaults, m.runArchiveFaults, m.runRecovery}[m.Random.IntN(5)]()
	}
	[]func(){m.runResumedCopies, m.runResumedCopies, m.runStartWithoutData, m.runStartWithoutData, m.runRecoveryAfterWrongClock}[m.Random.IntN(5)]()
	m.checkArchiveHasEverything()
}

type archiveModel struct {
	*testGroup
	clone *testGroup
	// history has the command that any replica has applied at each position, of which acknowledgedCount are acknowledged.
	history           []string
	acknowledgedCount int
	// isLossPossible turns the checks off.
	isLossPossible                bool
	hasRecovered, isArchiveFaulty bool
	// witnessCount is the number of commands that a history needs to pass its check.
	witnessCount int

	// file lists 5 replicas if the voters change in this seed, and is otherwise zero.
	file groupFile

	diskBackups  [][]*simenv.Disk
	storeBackups []*walarchive.MemoryStore
	// lateCreates may arrive in any later episode.
	lateCreates []func()
	// oldMember is the one replica that has not caught up from a rollback while the archive may be faulty.
	oldMember *testMember
}

// checkedMachine compares each command with those of all other replicas.
type checkedMachine struct {
	*listMachine
	model  *archiveModel
	member *testMember
}

func (c checkedMachine) Apply(batch *pebble.Batch, command []byte) (any, error) {
	switch m, index := c.model, len(c.commands); {
	case m.isLossPossible:
	case m.hasRecovered && m.isArchiveFaulty && !c.member.replica.session.restart.hasMinimumPosition:
		// An old archive may have a history that the operator gave up. The reports keep this replica from joining with it.
	case index == len(m.history):
		m.history = append(m.history, string(command))
	case index > len(m.history) || m.history[index] != string(command):
		m.t.Errorf("fork at %v: a replica applies %q at position %d of %q", m.Elapsed(), command, index, m.history)
		m.isLossPossible = true
	}
	return c.listMachine.Apply(batch, command)
}

// panicHandler fails the test at a panic that a replica survives.
type panicHandler struct{ t *testing.T }

func (h panicHandler) Write(line []byte) (int, error) {
	if strings.Contains(string(line), "recovered from a panic") {
		h.t.Errorf("%s", line)
	} else if *archiveSeedCount == 1 {
		return h.t.Output().Write(line)
	}
	return len(line), nil
}

func startArchiveModel(t *testing.T, seed uint64) *archiveModel {
	var environment *simenv.Environment
	environment = simenv.NewEnvironment(seed, slog.NewTextHandler(panicHandler{t}, &slog.HandlerOptions{
		ReplaceAttr: func(_ []string, attribute slog.Attr) slog.Attr {
			if attribute.Key == slog.TimeKey {
				return slog.Duration(slog.TimeKey, environment.Elapsed())
			}
			return attribute
		},
	}))
	t.Cleanup(environment.Close)
	replicaCount, archive := 3+2*environment.Random.IntN(2), simenv.NewArchiveServer()
	m := &archiveModel{testGroup: addTestGroup(t, environment, "replica-", replicaCount), clone: addTestGroup(t, environment, "clone-", replicaCount)}
	retainedLogBytes, defersNotices := int64(1<<10)<<environment.Random.IntN(6), environment.SampleChance(0.5)
	if replicaCount == 5 && environment.SampleChance(0.6) {
		m.file = groupFile{5, 3 + 2*environment.Random.IntN(2)}
	}
	for _, g := range []*testGroup{m.testGroup, m.clone} {
		g.archive, g.retainedLogBytes = archive, retainedLogBytes
		for _, member := range g.members {
			member.file = m.file
			member.wrap = func(*simenv.Process) StateMachine { return checkedMachine{member.list, m, member} }
			member.configure = func(config *Config) {
				config.DeferCommitNotices, config.DeferSpareFollowers = defersNotices, defersNotices
			}
		}
	}
	m.diskBackups, m.storeBackups = [][]*simenv.Disk{m.cloneDisks()}, []*walarchive.MemoryStore{archive.Store.Clone()}
	m.startAll()
	m.awaitCompleteArchive()
	return m
}

func sampleElement[T any](m *archiveModel, elements []T) T {
	return elements[m.Random.IntN(len(elements))]
}

func (m *archiveModel) logFault(name string, member *testMember) {
	if *archiveSeedCount == 1 {
		m.t.Logf("%v fault: %s %s", m.Elapsed(), name, member.Name)
	}
}

// sendRequests gives a command and a read to every replica that believes that it leads.
func (m *archiveModel) sendRequests() {
	for _, member := range slices.Concat(m.members, m.clone.members) {
		p, replica, list := member.Process(), member.replica, member.list
		if p == nil || !list.leader {
			continue
		}
		command, minimumCount := fmt.Sprint(member.Name, " at ", m.Elapsed()), m.acknowledgedCount
		if m.SampleChance(0.5) {
			p.Post(func() {
				replica.Propose([]byte(command), func(result any, err error) {
					if err == nil && !m.isLossPossible {
						m.acknowledgedCount = max(m.acknowledgedCount, result.(int)+1)
					}
				})
			})
			continue
		}
		p.Post(func() {
			replica.Read(func(err error) {
				if err == nil && !m.isLossPossible && len(list.commands) < minimumCount {
					m.t.Errorf("stale read at %v: %s has %d of %d acknowledged commands", m.Elapsed(), member.Name, len(list.commands), minimumCount)
				}
			})
		})
	}
}

// runFaults samples faults of processes and the network, and those of inject, and then ends them.
func (m *archiveModel) runFaults(inject func(*testMember)) {
	lateProbability, faultProbability := m.Random.Float64()*0.2, 0.01+m.Random.Float64()*0.08
	m.archive.InterceptCreate = func(_, _ string, deliver func()) bool {
		isLate := m.SampleChance(lateProbability)
		if isLate {
			m.lateCreates = append(m.lateCreates, deliver)
		}
		return isLate
	}
	for endTime := m.Elapsed() + m.SampleDuration(15*time.Second); m.Elapsed() < endTime; m.Run(m.SampleDuration(60 * time.Millisecond)) {
		m.sendRequests()
		if len(m.lateCreates) > 0 && m.SampleChance(0.1) {
			index := len(m.lateCreates) - 1 - m.Random.IntN(1+m.Random.IntN(len(m.lateCreates)))
			m.lateCreates[index]()
			m.lateCreates = slices.Delete(m.lateCreates, index, index+1)
		}
		if m.SampleChance(0.02) {
			m.diskBackups, m.storeBackups = append(m.diskBackups, m.cloneDisks()), append(m.storeBackups, m.archive.Store.Clone())
		}
		if m.file.listedCount != 0 && m.SampleChance(0.02) {
			m.changeFile()
		}
		if !m.SampleChance(faultProbability) {
			continue
		}
		member := sampleElement(m, m.members)
		if leader := m.findLeader(); leader != nil && m.SampleChance(0.4) {
			member = leader
		}
		if m.SampleChance(0.4) {
			inject(member)
		} else {
			m.injectTransientFault(member)
		}
	}
	m.Heal()
	m.Network = simenv.NetworkConditions{Latency: m.Network.Latency}
	m.archive.InterceptCreate, m.archive.IsDown, m.archive.IsFull = nil, false, false
	for i, member := range m.members {
		m.clone.members[i].Kill()
		if m.file.listedCount != 0 {
			m.loadFile(member, m.file)
		}
		member.Resume()
		member.Start()
	}
	m.logFault("end", m.members[0])
}

// changeFile also starts a change before the last has ended. Each replica loads the file at another time.
func (m *archiveModel) changeFile() {
	m.file.voterCount = 8 - m.file.voterCount
	m.logFault(fmt.Sprint(m.file.voterCount, " voters"), m.members[0])
	for _, member := range m.members {
		m.After(m.SampleDuration(500*time.Millisecond), func() { m.loadFile(member, m.file) })
	}
}

// restoreDisk sometimes restores the other configuration too, until the next change or the end of the faults.
func (m *archiveModel) restoreDisk(member *testMember, disk *simenv.Disk) {
	m.logFault("old disk", member)
	if member.file.listedCount != 0 && m.SampleChance(0.2) {
		member.file.voterCount = 8 - member.file.voterCount
	}
	member.restartWithDisk(disk.Clone())
}

func (m *archiveModel) injectTransientFault(member *testMember) {
	length := m.SampleDuration(4 * time.Second >> (2 * m.Random.IntN(3)))
	switch m.Random.IntN(5) {
	case 0:
		m.logFault("power loss", member)
		member.CutPower()
		m.After(length, member.Start)
	case 1:
		m.logFault("power loss everywhere", member)
		for _, member := range m.members {
			member.CutPower()
			m.After(m.SampleDuration(length), member.Start)
		}
	case 2:
		m.logFault("pause", member)
		member.Pause()
		m.After(length, member.Resume)
	case 3:
		m.logFault("partition", member)
		m.Isolate(member.Name)
		m.After(length, m.Heal)
	default:
		m.logFault("bad network", member)
		m.Network.MaxDelay, m.Network.DelayProbability = length, 0.2*m.Random.Float64()
		m.Network.LossProbability, m.Network.DuplicateProbability = 0.1*m.Random.Float64(), 0.1*m.Random.Float64()
	}
}

// rollBackDisks gives each member of g a backup, with the given probability. They are of one age in half of the calls.
func (m *archiveModel) rollBackDisks(g *testGroup, probability float64) {
	disks, isMixed := sampleElement(m, m.diskBackups), m.SampleChance(0.5)
	for i, member := range g.members {
		if isMixed {
			disks = sampleElement(m, m.diskBackups)
		}
		if m.SampleChance(probability) {
			m.restoreDisk(member, disks[i])
		}
	}
}

// checkRepair waits until the group serves with a complete archive.
func (m *archiveModel) checkRepair() {
	m.t.Helper()
	m.acknowledged = nil
	m.commit(1)
	if m.file.listedCount != 0 {
		m.waitForVoters(m.file.voterCount)
	}
	m.Run(5 * time.Second) // The scrubber has made a pass.
	m.awaitCompleteArchive()
	m.commit(1)
	m.checkConvergence()
	if commands := m.findLeader().list.commands; m.isLossPossible {
		m.history, m.acknowledgedCount, m.isLossPossible = slices.Clone(commands), 0, false
	} else if !slices.Equal(commands, m.history) {
		m.t.Fatalf("the group has %q, but %q were applied", commands, m.history)
	}
	if m.t.Failed() {
		m.t.FailNow()
	}
	m.acknowledged, m.oldMember = slices.Clone(m.history), nil
}

// runRollbacks rolls any replicas back, and starts copies of the group, while the archive works.
func (m *archiveModel) runRollbacks() {
	m.runFaults(func(*testMember) {
		if m.SampleChance(0.25) {
			m.rollBackDisks(m.clone, 1)
		} else {
			m.rollBackDisks(m.testGroup, sampleElement(m, []float64{0.5, 1}))
		}
	})
	m.checkRepair()
}

// runArchiveFaults adds any fault of the archive to the rollback of one replica at a time.
func (m *archiveModel) runArchiveFaults() {
	m.isArchiveFaulty = true
	defer func() { m.isArchiveFaulty = false }()
	m.runFaults(func(member *testMember) {
		if m.SampleChance(0.75) {
			m.injectArchiveFault(member)
		} else if old := m.oldMember; old == nil || old == member || old.Process() != nil && old.replica.Status().Ready {
			m.oldMember = member
			m.restoreDisk(member, sampleElement(m, m.diskBackups)[slices.Index(m.members, member)])
		}
	})
	m.checkRepair()
}

func (m *archiveModel) injectArchiveFault(member *testMember) {
	length := m.SampleDuration(8 * time.Second)
	switch m.Random.IntN(5) {
	case 0:
		m.logFault("archive down", member)
		m.archive.IsDown = true
		m.archive.Store.Restart()
		m.After(length, func() { m.archive.IsDown = false })
	case 1:
		m.logFault("archive full", member)
		m.archive.IsFull = true
		m.After(length, func() { m.archive.IsFull = false })
	case 2:
		m.logFault("archive unreachable", member)
		m.Block(member.Name, simenv.ArchiveName)
		m.After(length, m.Heal)
	case 3:
		m.logFault("old archive", member)
		m.archive.ReplaceStore(sampleElement(m, m.storeBackups))
	default:
		if count := len(m.archive.Store.ListNames()); count > 0 {
			m.logFault("corrupt archive", member)
			m.corruptObject("", m.Random.IntN(count))
		}
	}
}

// runRecovery rolls back the group together with its archive. An operator then overrides until the group serves.
func (m *archiveModel) runRecovery() {
	m.isLossPossible, m.hasRecovered = true, true
	m.runFaults(func(member *testMember) {
		m.injectArchiveFault(member)
		m.rollBackDisks(m.testGroup, sampleElement(m, []float64{0.5, 1}))
	})
	for attempt := 1; ; attempt++ {
		m.Run(6 * time.Second)
		member := sampleElement(m, m.members)
		if index := slices.IndexFunc(m.members, func(member *testMember) bool {
			return strings.HasSuffix(member.replica.Status().Reason, OverrideAdvice)
		}); index >= 0 {
			member = m.members[index]
		} else if attempt > 1 && m.findLeader() != nil || attempt > 5 {
			break
		}
		m.logFault("override", member)
		member.Process().Post(member.replica.OverrideRestartRule)
		if attempt > 8 {
			break
		}
	}
	m.checkRepair()
}
