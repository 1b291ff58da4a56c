package raftgroup

import (
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"heliotrope.example/mtca/internal/writebuffer"
)

// Applying waits for the disk while the write buffer holds this multiple of its nominal size.
const maxBufferFactor = 4

// bufferFlush schedules the flushes of a write buffer.
type bufferFlush struct {
	isRunning bool
	// threshold is the size at which the next one starts, or 0 until it is drawn. It is random, so that
	// replicas do not flush, and then compact, at the same time.
	threshold int
}

// Buffer returns the buffer of a replica with Config.BufferWrites. It may be called only by the state
// machine's methods Load, Apply and ApplyOverride, and only the last two may write.
func (r *Replica) Buffer() *writebuffer.Buffer { return r.session.state.buffer }

// BufferedState is State for a replica with Config.BufferWrites.
func (r *Replica) BufferedState() writebuffer.Reader {
	if r.session == nil || !r.session.opened {
		return writebuffer.View{Flushed: unavailableReader{}}
	}
	return r.Buffer()
}

// ReadBuffered is Read for a replica with Config.BufferWrites. read may use only the buffer's views.
func (s SharedState) ReadBuffered(read func(*writebuffer.Buffer) error) error {
	return s.Read(func(pebble.Reader) error { return read(s.store.buffer) })
}

// flushFullBuffer starts a flush in the background if one is due.
func (s *session) flushFullBuffer() {
	state, flush := s.state, &s.bufferFlush
	if state.buffer == nil || s.detached {
		return
	}
	size, nominalSize := state.buffer.Size(), int(state.options.MemTableSize)
	if flush.threshold == 0 {
		flush.threshold = nominalSize - s.config.Random.IntN(nominalSize/2)
	}
	switch {
	case size >= maxBufferFactor*nominalSize:
		if err := state.flush(); err != nil {
			s.fail(err)
		}
	case size >= flush.threshold && !flush.isRunning:
		flush.isRunning = true
		s.runWork(func() error {
			if err := state.flush(); !errors.Is(err, errNotOpen) { // A snapshot may have replaced the state.
				return err
			}
			return nil
		}, func() { *flush = bufferFlush{} })
	}
}
