package raftgroup

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/clock"
	"heliotrope.example/mtca/internal/sim/simenv"
	"heliotrope.example/mtca/internal/walarchive"
)

// GetCheckedHistoryID stands for a comparison with another node, which knows of witnessCount commands.
func (c checkedMachine) GetCheckedHistoryID() (id uint64) {
	if c.CheckServing() == "" {
		id, _ = c.member.replica.GetHistory()
	}
	return id
}

func (c checkedMachine) CheckServing() string {
	if _, isOverridden := c.member.replica.GetHistory(); len(c.commands) < c.model.witnessCount && !isOverridden {
		return "another node is ahead, so " + OverrideAdvice
	}
	return ""
}

// stopWithFlushedDisks returns backups whose states have every applied entry.
func (m *archiveModel) stopWithFlushedDisks() []*simenv.Disk {
	for _, member := range m.members {
		if err := member.replica.ShareState().Flush(); err != nil {
			m.t.Fatal(err)
		}
		member.Kill()
	}
	return m.cloneDisks()
}

// recoverOn gives the override to member once it asks for one, and waits until the group has applied it.
func (m *archiveModel) recoverOn(member *testMember) {
	m.waitUntil(time.Minute, "the replica names the command", func() bool { return strings.Contains(member.replica.Status().Reason, "admin recover") })
	m.logFault("override", member)
	m.isLossPossible = true
	member.Process().Post(member.replica.OverrideRestartRule)
	m.checkRepair()
}

func (m *archiveModel) checkCommandsAreKept(expected []string) {
	if len(m.history) < len(expected) || !slices.Equal(m.history[:len(expected)], expected) {
		m.t.Fatalf("the group has %q, but acknowledged %q", m.history, expected)
	}
}

func (m *archiveModel) waitForFailedCheck() {
	m.waitUntil(time.Minute, "a leader has failed its check", func() bool {
		return slices.ContainsFunc(m.members, func(member *testMember) bool {
			return strings.HasPrefix(member.replica.Status().Reason, "another node")
		})
	})
}

// runStartWithoutData starts the group on empty or old disks, beside an empty store. Then its disks, its archive or one backup return.
func (m *archiveModel) runStartWithoutData() {
	var wrongDisks []*simenv.Disk
	if m.SampleChance(0.3) {
		wrongDisks = m.cloneDisks()
	}
	m.checkRepair()
	expected, disks, store := slices.Clone(m.history), m.stopWithFlushedDisks(), m.archive.Store
	m.witnessCount, m.lateCreates = len(expected), nil
	m.archive.ReplaceStore(walarchive.NewMemoryStore())
	m.logFault("start without data", m.members[0])
	m.restoreDisks(wrongDisks...)
	m.Run(m.SampleDuration(8 * time.Second))
	for range m.Random.IntN(3) {
		m.restoreDisks(m.cloneDisks()...)
		m.Run(m.SampleDuration(3 * time.Second))
	}
	m.waitForFailedCheck()
	switch m.Random.IntN(3) {
	case 0:
		m.logFault("the disks return", m.members[0])
		m.restoreDisks(disks...)
		m.checkRepair()
	case 1:
		m.logFault("the archive returns", m.members[0])
		m.archive.ReplaceStore(store)
		m.RunUntil(time.Minute, func() bool { return m.findLeader() != nil })
		m.checkRepair()
	default:
		index := m.Random.IntN(3)
		m.logFault("a backup returns", m.members[index])
		m.members[index].restartWithDisk(disks[index])
		m.recoverOn(m.members[index])
	}
	m.checkCommandsAreKept(expected)
}

// runRecoveryAfterWrongClock restarts the group while clocks are wrong or unconfirmed. An operator later restores a backup
// without the archive, and then the lost archive or a lost disk returns.
func (m *archiveModel) runRecoveryAfterWrongClock() {
	m.recoverAfterWrongClock(m.SampleChance(0.3), m.SampleChance(0.5))
}

func TestOverrideOutranksTheTermsOfWrongClocks(t *testing.T) {
	for _, returnsArchive := range []bool{false, true} {
		startArchiveModel(t, 1).recoverAfterWrongClock(true, returnsArchive)
	}
}

// With areAllAhead, the clocks confirm each other.
func (m *archiveModel) recoverAfterWrongClock(areAllAhead, returnsArchive bool) {
	backup := m.stopWithFlushedDisks()[0]
	wrongMember := sampleElement(m, m.members)
	for _, member := range m.members {
		member.ClockError = clock.ErrUnconfirmed
		if member != wrongMember {
			m.After(m.SampleDuration(4*time.Second), func() { member.ClockError = nil })
		}
		m.After(m.SampleDuration(time.Second), member.Start)
	}
	wrongMember.ClockOffset = m.SampleDuration(48*time.Hour) - 12*time.Hour
	m.logFault("clock offset "+wrongMember.ClockOffset.String(), wrongMember)
	for _, member := range m.members {
		if areAllAhead {
			member.ClockOffset, member.ClockError = time.Hour, nil
		}
	}
	m.Run(5 * time.Second)
	for _, member := range m.members {
		member.ClockOffset, member.ClockError = 0, nil
	}
	m.archive.ReplaceStore(walarchive.NewMemoryStore())
	m.checkRepair()

	lostDisks, lostStore := m.stopWithFlushedDisks(), m.archive.Store
	m.archive.ReplaceStore(walarchive.NewMemoryStore())
	m.isLossPossible = true
	m.restoreDisks(backup)
	m.recoverOn(m.members[0])
	expected := slices.Clone(m.history)
	m.hasRecovered, m.isArchiveFaulty = true, true
	if disks := m.cloneDisks(); returnsArchive {
		m.logFault("the lost archive returns", m.members[0])
		if m.archive.ReplaceStore(lostStore); areAllAhead {
			m.Run(10 * time.Second)
			m.recoverOn(m.members[0])
		}
	} else {
		m.logFault("a lost disk returns", m.members[1])
		disks[1] = lostDisks[1]
		m.restoreDisks(disks...)
	}
	m.checkRepair()
	m.isArchiveFaulty = false
	m.checkCommandsAreKept(expected)
}

// The old disks are from before the check of their history, which the backup continues.
func TestOverrideKeepsABackupOfAHistoryThatOldDisksHaveNotChecked(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			m := startArchiveModel(t, seed)
			m.checkRepair()
			m.witnessCount = len(m.history) + 1
			m.restoreDisks(m.stopWithFlushedDisks()...)
			m.waitForFailedCheck()
			oldDisks := m.stopWithFlushedDisks()
			m.witnessCount = 0
			m.restoreDisks(oldDisks...)
			m.checkRepair()

			expected, backup := slices.Clone(m.history), m.stopWithFlushedDisks()[0]
			m.witnessCount = len(expected)
			m.archive.ReplaceStore(walarchive.NewMemoryStore())
			m.restoreDisks(oldDisks...)
			m.waitForFailedCheck()
			m.members[0].restartWithDisk(backup)
			m.recoverOn(m.members[0])
			m.checkCommandsAreKept(expected)
		})
	}
}

// In this seed, only one of the old disks is from before that check.
func TestOverrideKeepsANewerBackup(t *testing.T) {
	startArchiveModel(t, 50).runEpisodes()
}
