package sequencer

import (
	"math"
	"time"
)

const (
	// standbyInterval is the least time between two rounds for a mirror that the quorum does not need.
	standbyInterval = 500 * time.Millisecond
	// minHedgeDelay is above the usual variation of a round on a local network.
	minHedgeDelay = 15 * time.Millisecond
)

// mirrorOffers decides when each mirror receives the newest round. Those of the last quorum get it at once, which
// makes them likely to be in the next. The others get it after standbyInterval, or as soon as the quorum is late.
// A round costs a mirror 2 signatures and 3 fsyncs, however few entries it has (journal/sequencer-rounds.md).
type mirrorOffers struct {
	mirrors    []mirrorOffer // parallel to config.Mirrors
	hedgeDelay time.Duration // the age of an incomplete round at which all mirrors get it
}

type mirrorOffer struct {
	isStandby bool
	round     *round // the last one offered
	time      time.Duration
}

func newMirrorOffers(mirrorCount int) mirrorOffers {
	return mirrorOffers{mirrors: make([]mirrorOffer, mirrorCount)}
}

// addCompletion records that the selected mirrors have completed a round within duration.
func (o *mirrorOffers) addCompletion(selected []bool, duration time.Duration) {
	wasHedged := false
	for i := range o.mirrors {
		wasHedged = wasHedged || selected[i] && o.mirrors[i].isStandby
		o.mirrors[i].isStandby = !selected[i]
	}
	if wasHedged && duration > o.hedgeDelay { // Otherwise each failed mirror would lengthen the wait for the next.
		duration -= o.hedgeDelay
	}
	o.hedgeDelay = duration + max(duration/2, minHedgeDelay)
}

func (l *leader) advanceOffers() {
	if len(l.rounds) == 0 {
		return
	}
	newest, now, standbyDeadline := l.rounds[len(l.rounds)-1], l.loop.Monotonic(), time.Duration(math.MaxInt64)
	if open := l.listOpenRounds(); len(open) > 0 && l.selectCosigners(open[0]) == nil {
		standbyDeadline = open[0].startTime + l.offers.hedgeDelay
	}
	for i, uploader := range l.uploaders {
		offer := &l.offers.mirrors[i]
		if uploader == nil || offer.round == newest {
			continue
		}
		if dueTime := min(standbyDeadline, offer.time+standbyInterval); offer.isStandby && now < dueTime {
			l.advanceAt(dueTime)
			continue
		}
		offer.round, offer.time = newest, now
		uploader.SetTarget(newest.getTarget())
	}
}
