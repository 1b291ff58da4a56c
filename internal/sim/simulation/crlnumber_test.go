package simulation

import (
	"testing"
	"time"
)

func TestRestoresWithinOneSecondRepeatNoCRLNumber(t *testing.T) {
	s := startScenario(t)
	backups, previous := s.sequencers.cloneDisks(), uint64(0)
	s.sequencers.hasLostData = true
	s.run(time.Second)
	for range 10 {
		for _, n := range s.sequencers.nodes {
			n.restartWithDisk(backups[n].Clone(), false)
		}
		minNumber := uint64(s.Now().Unix()) * 1000
		var number uint64
		s.waitUntil("the leader has numbered a list", func() bool {
			if leader := s.sequencers.findLeader(); leader != nil {
				number = leader.sequencer.GetCRLNumber()
			}
			return number >= minNumber
		})
		if number <= previous {
			t.Fatalf("the CRL number is %d after a restore, expected more than %d", number, previous)
		}
		previous = number
	}
}

// A replica of the first release ignores the proposed number, and could lead next with a lower one.
func TestLeaderChangeProposesNoCRLNumber(t *testing.T) {
	s := startScenario(t)
	for range 5 {
		s.run(3210 * time.Millisecond)
		previous := s.sequencers.findLeader()
		previousNumber := previous.sequencer.GetCRLNumber()
		previous.Process().Post(previous.replica.TransferLeadership)
		s.waitUntil("the next leader has numbered a list", func() bool { return previous.sequencer.GetCRLNumber() > previousNumber })
		if number := previous.sequencer.GetCRLNumber(); number%1000 > 1 { // The list and the CRLs have one number each.
			t.Fatalf("the CRL number is %d, expected one of the first two of its second", number)
		}
	}
}
