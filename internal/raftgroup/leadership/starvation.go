package leadership

import "time"

const (
	// maxDelaySample keeps one long pause from counting as a lasting one.
	maxDelaySample = 400 * time.Millisecond
	// The time constants of the means. A host that has withheld CPU time often does so again, so its peak decays slowly.
	delaySmoothingTime = time.Second
	stealSmoothingTime = 2 * time.Second
	stealDecayTime     = time.Minute
)

// Starvation separates a replica's shortage of CPU time from its load (journal/starved-leaders.md).
type Starvation struct {
	// PauseDelay is the mean time by which ticks are late although the process does not run. LoopDelay is the mean of the rest.
	PauseDelay, LoopDelay time.Duration

	stealShare, peakStealShare float64
}

func getWeight(elapsed, smoothingTime time.Duration) float64 {
	return float64(elapsed) / float64(elapsed+smoothingTime)
}

// AddTick takes a tick that has come delay later than interval after the previous one, while the process has used cpuTime.
// It returns the duration of the pause. A loop that is busy uses at least its delay in CPU time, so it has none.
func (s *Starvation) AddTick(interval, delay, cpuTime time.Duration) (pause time.Duration) {
	pause = min(max(delay-cpuTime, 0), maxDelaySample)
	s.peakStealShare *= 1 - getWeight(interval+delay, stealDecayTime)
	delay = min(delay, maxDelaySample)
	weight := getWeight(interval+delay, delaySmoothingTime)
	s.PauseDelay += time.Duration(weight * float64(pause-s.PauseDelay))
	s.LoopDelay += time.Duration(weight * float64(delay-pause-s.LoopDelay))
	return pause
}

// AddMachineTimes takes the time that all CPUs of the machine have computed, and that its host has withheld from them, in elapsed.
func (s *Starvation) AddMachineTimes(elapsed, busyTime, stealTime time.Duration) {
	// Waking an idle CPU counts as steal time too, so a machine is taken to need at least one CPU.
	share := float64(stealTime) / float64(max(busyTime+stealTime, elapsed))
	s.stealShare += getWeight(elapsed, stealSmoothingTime) * (min(max(share, 0), 1) - s.stealShare)
	s.peakStealShare = max(s.peakStealShare, s.stealShare)
}

// GetStealPercent returns Eligibility.StealPercent.
func (s *Starvation) GetStealPercent() int { return int(100 * s.peakStealShare) }
