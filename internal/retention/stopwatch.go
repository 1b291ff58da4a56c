package retention

import (
	"errors"
	"time"

	"github.com/cockroachdb/pebble/v2"
)

// ReadTimeline returns the timeline at key in the state of a replica. It is empty in the state of an earlier release.
func ReadTimeline(state pebble.Reader, key []byte) (Timeline, error) {
	data, closer, err := state.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return Timeline{}, nil
	} else if err != nil {
		return Timeline{}, err
	}
	defer closer.Close()
	return ParseTimeline(data)
}

// Stopwatch extends the running time of a replicated Timeline by the monotonic clock of one replica. Every replica runs
// one, so a change of leader loses no time. It restarts whenever the committed time changes, so no interval counts twice.
type Stopwatch struct {
	isStarted bool
	committed time.Duration // the running time at the start
	startTime time.Duration // monotonic
}

// Observe follows each load of the timeline and each applied command.
func (s *Stopwatch) Observe(timeline *Timeline, readMonotonic func() time.Duration) {
	if !s.isStarted || s.committed != timeline.now {
		*s = Stopwatch{isStarted: true, committed: timeline.now, startTime: readMonotonic()}
	}
}

// Read returns the running time to propose. It is never 0, which marks a command of an earlier release.
func (s *Stopwatch) Read(monotonic time.Duration) time.Duration {
	return max(s.committed+monotonic-s.startTime, 1)
}
