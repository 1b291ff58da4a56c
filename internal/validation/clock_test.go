package validation

import (
	"errors"
	"testing"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/eventloop"
)

// failingClock is wrong after rightCount calls of CheckClock.
type failingClock struct {
	eventloop.SystemClock
	rightCount int
}

func (c *failingClock) CheckClock() error {
	if c.rightCount--; c.rightCount < 0 {
		return errors.New("the clock stepped")
	}
	return nil
}

func TestWrongClockBeforeOrDuringACheckDecidesNothing(t *testing.T) {
	for rightCount := range 2 {
		clock := new(failingClock)
		f := newFixture(t, Config{Clock: clock})
		f.addRecords("_acme-challenge.a.test TXT " + computeTXTValue())
		for _, name := range []string{"a.test", "without-record.test"} {
			clock.rightCount = rightCount
			_, problem := f.validate(acme.ChallengeDNS01, name)
			checkProblem(t, problem, acme.ServerInternal, "the clock stepped")
		}
	}
}
