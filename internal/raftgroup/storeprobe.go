package raftgroup

import "context"

// A store may probe its service before the first create of a process. Inside an append or a claim, those requests would use up its
// time, so two copies of the group could both take a working store for a failed one. The leader makes each a call of its own.

// needsProbe reports whether a step of the probe must precede the next create.
func (a *archiver) needsProbe() bool {
	if a.probeStep == nil {
		a.probeStep = a.archive.StartProbe()
	}
	return a.probeStep != nil
}

// takeProbeStep returns the call of the next step, and the function for its success. After a failure the probe starts again.
func (a *archiver) takeProbeStep() (call func(context.Context) error, succeed func()) {
	step := a.probeStep
	a.probeStep = nil
	call = func(ctx context.Context) (err error) {
		step, err = step(ctx)
		return err
	}
	return call, func() { a.probeStep = step }
}
