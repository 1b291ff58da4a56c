package socketloop

import "time"

const (
	// A connection counts once per slot, so a few clients that wait for each response never cause a delay.
	slotDuration = 10 * time.Millisecond
	meterWindow  = 100 * time.Millisecond
	// minBusyRate is the number of events per second from which a tick contains enough of them to save CPU time.
	minBusyRate = 1500
)

// loadMeter decides whether the loop ticks.
type loadMeter struct {
	isBusy      bool // according to the last complete window
	windowStart time.Time
	eventCount  int
	slot        int64
}

// advance sets the time of the events that follow.
func (m *loadMeter) advance(now time.Time) {
	m.slot = now.UnixNano() / int64(slotDuration)
	if elapsed := now.Sub(m.windowStart); elapsed >= meterWindow {
		m.isBusy = float64(m.eventCount) >= minBusyRate*elapsed.Seconds()
		m.windowStart, m.eventCount = now, 0
	}
}

// countEvent counts an event of the connection whose previous one was in lastSlot.
func (m *loadMeter) countEvent(lastSlot *int64) {
	if *lastSlot != m.slot {
		*lastSlot = m.slot
		m.eventCount++
	}
}
