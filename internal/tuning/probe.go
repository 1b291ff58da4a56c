package tuning

import (
	"errors"
	"os"
)

// Probe passes a byte through a pipe. The byte takes the path of a request through the kernel's
// list of ready sockets and the scheduler's queues; a timer alone would miss the former.
type Probe struct {
	reader, writer *os.File
	received       chan struct{}
}

// NewProbe starts a probe.
func NewProbe() (*Probe, error) {
	reader, writer, err := os.Pipe()
	if err != nil {
		return nil, err
	}
	p := &Probe{reader: reader, writer: writer, received: make(chan struct{}, 1)}
	go func() {
		defer close(p.received)
		for buffer := make([]byte, 1); ; p.received <- struct{}{} {
			if _, err := reader.Read(buffer); err != nil {
				return
			}
		}
	}()
	return p, nil
}

// WaitForCPU returns when a byte written now has been read, or the probe is closed.
func (p *Probe) WaitForCPU() {
	if _, err := p.writer.Write([]byte{0}); err == nil {
		<-p.received
	}
}

// Close releases the pipe.
func (p *Probe) Close() error { return errors.Join(p.writer.Close(), p.reader.Close()) }
