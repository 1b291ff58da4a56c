package raftgroup

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/sim/simenv"
)

// TestReplaySeeds rolls the whole group back, and lets reads of its complete archive fail at any step of the replay. An
// operator follows every advice at once. The group must return with all acknowledged commands, and without an override.
func TestReplaySeeds(t *testing.T) {
	for seed := *firstArchiveSeed; seed < *firstArchiveSeed+*archiveSeedCount; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			m := startArchiveModel(t, seed)
			for range 2 {
				m.runArchiveFaults() // It leaves backups from within suspensions and from earlier generations.
				m.runInterruptedReplay()
				m.runNeedlessRecoveries()
			}
		})
	}
}

// runNeedlessRecoveries does what `mtca admin recover` does, at any time after a restart, while the archive may be slow.
func (m *archiveModel) runNeedlessRecoveries() {
	m.rollBackDisks(m.testGroup, sampleElement(m, []float64{0.3, 1}))
	m.archive.Latency = m.SampleDuration(200 * time.Millisecond)
	m.Run(m.SampleDuration(3 * time.Second >> m.Random.IntN(8)))
	member := sampleElement(m, m.members)
	if diagnosis := m.awaitDiagnosis(member); !diagnosis.IsServing && diagnosis.Progress == "" {
		m.t.Fatalf("%s has accepted a needless override: %+v", member.Name, member.replica.Status())
	}
	m.archive.Latency = 0
	if m.file.listedCount != 0 {
		m.distributeFile(m.file)
	}
	// A simulated call keeps the latency that it had at its start, for each of its objects.
	m.waitUntil(5*time.Minute, "all replicas are ready", func() bool {
		return !slices.ContainsFunc(m.members, func(member *testMember) bool { return !member.replica.Status().Ready })
	})
	m.checkRepair()
}

func (m *archiveModel) runInterruptedReplay() {
	m.commit(1 + m.Random.IntN(80))
	m.checkRepair()
	m.rollBackDisks(m.testGroup, 1)
	for _, member := range m.members {
		if m.SampleChance(0.2) {
			member.restartWithDisk(simenv.NewDisk())
		}
	}
	// An outage starts only once each replica has seen the head, because a group starts without an archive that it cannot reach.
	failureProbability, remainingReadCount, outageEnd := 0.25*m.Random.Float64(), m.Random.IntN(1<<m.Random.IntN(9)), time.Duration(0)
	hasSeenHead := map[string]bool{}
	m.archive.InterceptRead = func(from, _ string) error {
		for _, member := range m.members {
			if s := member.replica.session; member.Name == from && s != nil && (s.replay.result != nil || s.replay.run != nil && !s.writes.isBusy) {
				hasSeenHead[from] = true
			}
		}
		if len(hasSeenHead) == len(m.members) && outageEnd == 0 {
			if remainingReadCount--; remainingReadCount < 0 {
				outageEnd = m.Elapsed() + m.SampleDuration(20*time.Second)
				m.logFault(fmt.Sprint("archive down until ", outageEnd), m.members[0])
			}
		}
		if m.Elapsed() < outageEnd || m.SampleChance(failureProbability) {
			return errReadFailed
		}
		return nil
	}
	for endTime := m.Elapsed() + 6*time.Second; m.Elapsed() < max(endTime, outageEnd+time.Second); m.Run(m.SampleDuration(100 * time.Millisecond)) {
		m.sendRequests()
		if m.Elapsed() < outageEnd && m.SampleChance(0.02) {
			m.injectTransientFault(sampleElement(m, m.members))
		}
		if member := m.findAdvisingMember(); member != nil {
			m.logFault("override", member)
			member.Process().Post(member.replica.OverrideRestartRule)
		}
	}
	m.archive.InterceptRead = nil
	m.runFaults(func(*testMember) {})
	if m.checkRepair(); slices.Contains(m.history, "override") {
		m.t.Fatal("a replica has advised an override, although the archive has everything")
	}
}
