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
