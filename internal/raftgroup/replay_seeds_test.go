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
			}
		})
	}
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
