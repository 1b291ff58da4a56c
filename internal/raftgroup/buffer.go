package raftgroup

import (
	"github.com/cockroachdb/pebble/v2"

	"heliotrope.example/mtca/internal/writebuffer"
)

// BufferedMachine is a StateMachine whose writes go through a write buffer instead of Pebble's memtable, which suits
// keys that mostly ascend. Its Apply and ApplyOverride get a nil batch, and Replica.State is missing its recent writes.
type BufferedMachine interface {
	// SetBuffer precedes each Load. Only Apply and ApplyOverride may write to buffer.
	SetBuffer(buffer *writebuffer.Buffer)
}

// EntryFinisher is implemented by a BufferedMachine that combines the writes of the commands of one entry.
type EntryFinisher interface {
	// FinishEntry follows the last Apply of an entry, and may write to the buffer too.
	FinishEntry()
}

// Applying waits for the disk while the write buffer contains this multiple of its nominal size.
const maxBufferFactor = 4

// bufferFlush schedules the flushes of a write buffer.
type bufferFlush struct {
	isRunning bool
	// threshold is the size at which the next one starts, or 0 until it is selected. It is random, so that
	// replicas do not flush at the same time.
	threshold int
}

// BufferedState is State for a BufferedMachine.
func (r *Replica) BufferedState() writebuffer.Reader {
	if r.session == nil || !r.session.opened {
		return writebuffer.View{Flushed: unavailableReader{}}
	}
	return r.session.state.Buffer
}

// ReadBuffered is Read for a BufferedMachine. read may use only the buffer's views.
func (s SharedState) ReadBuffered(read func(*writebuffer.Buffer) error) error {
	return s.Read(func(pebble.Reader) error { return read(s.store.Buffer) })
}

// flushFullBuffer starts a flush in the background if one is due.
func (a *applier) flushFullBuffer() error {
	s := a.session
	state, flush := s.state, &a.bufferFlush
	if state.Buffer == nil {
		return nil
	}
	size, nominalSize := state.Buffer.Size(), state.GetNominalBytes()
	if flush.threshold == 0 {
		flush.threshold = nominalSize - s.config.Random.IntN(nominalSize/2)
	}
	switch {
	case size >= maxBufferFactor*nominalSize:
		return state.Flush()
	case size >= flush.threshold && !flush.isRunning:
		flush.isRunning = true
		s.runWork(state.flushUnlessClosed, func() { *flush = bufferFlush{} })
	}
	return nil
}
