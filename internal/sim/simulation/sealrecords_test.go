package simulation

import (
	"slices"
	"strings"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/sim/simenv"
)

func TestMirrorMinimumSizesFollowARestoredSequencer(t *testing.T) {
	s := startScenario(t)
	s.run(5 * time.Second)
	backups, restarted := s.sequencers.cloneDisks(), s.mirrors[:mirrorQuorum]
	holders := slices.Clone(s.recordingReaders)
	for _, n := range s.mirrors {
		holders = append(holders, n.Machine)
	}
	for _, machine := range holders { // The next seal gets no record.
		machine.Disk.Intercept = simenv.FailWhenFull
	}
	s.startOrder()
	s.run(5 * time.Second)
	for _, n := range restarted {
		n.restartWithDisk(n.Disk, false)
	}
	s.run(5 * time.Second)
	s.sequencers.hasLostData = true
	for _, n := range s.sequencers.nodes {
		n.Kill()
	}
	s.run(time.Second)
	for _, machine := range holders {
		machine.Disk.Intercept = nil
	}
	for _, n := range restarted {
		s.waitUntil(n.Name+" waits for the lost seal", func() bool { return strings.Contains(n.mirror.Status().Reason, "size 2, below its floor of 3") })
	}
	for _, n := range s.sequencers.nodes {
		n.restartWithDisk(backups[n], false)
	}
	s.finish()
}

// The record arrives after the loss, when a rollback check may have missed it. Only the linearizable read stops the signature.
func TestLeaderOfALostGroupSignsNothingAfterALateRecord(t *testing.T) {
	s := startScenario(t)
	s.run(5 * time.Second)
	backups := s.sequencers.cloneDisks()
	leader, followers := splitRoles(s.sequencers)
	var held []func()
	s.Network.Intercept = func(from, to string, deliver func()) bool {
		isRecord := from == leader.Name && slices.Contains(s.shape.readerNames, to)
		if isRecord {
			held = append(held, deliver)
			leader.Pause()
		}
		return isRecord
	}
	s.startOrder()
	s.waitUntil("the record is sent", func() bool { return len(held) > 0 })
	s.sequencers.hasLostData, s.Network.Intercept = true, nil
	for _, n := range followers {
		s.Block(n.Name, leader.Name)
		s.Block(leader.Name, n.Name)
		n.restartWithDisk(backups[n], false)
	}
	signedSize := len(s.audit.signingTimes)
	for _, deliver := range held {
		deliver()
	}
	leader.Resume()
	if s.run(10 * time.Second); len(s.audit.signingTimes) != signedSize {
		t.Fatalf("%s signed size %d without its group", leader.Name, len(s.audit.signingTimes))
	}
	s.Heal()
	s.finish()
}
