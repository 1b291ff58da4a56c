package simenv

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"heliotrope.example/mtca/internal/rpc"
)

// NetworkConditions apply to every message.
type NetworkConditions struct {
	Latency time.Duration
	// DelayProbability is the share of messages that take up to MaxDelay longer, and so are reordered.
	DelayProbability     float64
	MaxDelay             time.Duration
	LossProbability      float64
	DuplicateProbability float64
	// Intercept, unless it is nil, sees each message that is not lost when it is sent. If it returns
	// true, the message arrives only when deliver is called.
	Intercept func(from, to string, deliver func()) bool
}

type link struct{ from, to string }

// Block drops the messages that one machine sends to another from now on.
func (w *Environment) Block(from, to string) { w.blocked[link{from, to}] = true }

// Isolate blocks all messages from and to a machine.
func (w *Environment) Isolate(name string) {
	for _, other := range w.machines {
		w.Block(name, other.Name)
		w.Block(other.Name, name)
	}
}

// Heal ends every Block.
func (w *Environment) Heal() { clear(w.blocked) }

func (w *Environment) findMachine(name string) *Machine {
	return w.machines[slices.IndexFunc(w.machines, func(m *Machine) bool { return m.Name == name })]
}

// transmit calls arrive for each copy of a message that gets through.
func (p *Process) transmit(to string, payload []byte, arrive func()) {
	w, from := p.machine.environment, p.machine.Name
	if !p.IsAlive() || w.blocked[link{from, to}] || w.SampleChance(w.Network.LossProbability) {
		return
	}
	w.Trace(payload)
	if w.Network.Intercept != nil && w.Network.Intercept(from, to, arrive) {
		return
	}
	for first := true; first || w.SampleChance(w.Network.DuplicateProbability); first = false {
		delay := w.Network.Latency
		if w.SampleChance(w.Network.DelayProbability) {
			delay += w.SampleDuration(w.Network.MaxDelay)
		}
		w.After(delay, arrive)
	}
}

// Exchange sends a request to whichever process runs on the machine named to when it arrives, and
// calls serve there. Unless done is nil, it is called once on p, with the first reply or with
// rpc.ErrUnavailable.
func (p *Process) Exchange(to string, request []byte, timeout time.Duration,
	serve func(server *Process, reply func([]byte, error)), done func([]byte, error),
) {
	finished := done == nil
	finish := func(payload []byte, err error) {
		if !finished {
			finished = true
			done(payload, err)
		}
	}
	if done != nil {
		p.After(timeout, func() { finish(nil, fmt.Errorf("%w: no reply from %s in %v", rpc.ErrUnavailable, to, timeout)) })
	}
	target := p.machine.environment.findMachine(to)
	p.transmit(to, request, func() {
		server := target.Process()
		if server == nil {
			if !finished {
				p.Post(func() { finish(nil, fmt.Errorf("%w: %s refused the connection", rpc.ErrUnavailable, to)) })
			}
			return
		}
		server.Post(func() {
			serve(server, func(payload []byte, err error) {
				server.transmit(p.machine.Name, payload, func() { p.Post(func() { finish(payload, err) }) })
			})
		})
	})
}

// Dial returns a caller for the Mux of the machine named to.
func (p *Process) Dial(to string) rpc.Caller { return caller{p, to} }

// DialGroup returns callers by replica number: names[0] is replica 1.
func (p *Process) DialGroup(names []string) map[uint64]rpc.Caller {
	callers := make(map[uint64]rpc.Caller)
	for i, name := range names {
		callers[uint64(i+1)] = p.Dial(name)
	}
	return callers
}

// DialLeader returns a caller that finds the leader of a group.
func (p *Process) DialLeader(names []string) rpc.Caller {
	var members []rpc.Caller
	for _, name := range names {
		members = append(members, p.Dial(name))
	}
	return rpc.NewGroupCaller(p, members)
}

type caller struct {
	process *Process
	to      string
}

func (c caller) Send(method uint16, request []byte, timeout time.Duration, done func([]byte, error)) {
	c.process.Exchange(c.to, request, timeout, func(server *Process, reply func([]byte, error)) {
		server.Mux.DispatchFrom(c.process.machine.role, "", timeout, method, slices.Clone(request), func(payload []byte, err error) {
			reply(payload, reduceToClass(err))
		})
	}, done)
}

// reduceToClass keeps what the real transport keeps of an error.
func reduceToClass(err error) error {
	if err == nil {
		return nil
	}
	if errors.Is(err, rpc.ErrNotLeader) {
		hint, _ := errors.AsType[rpc.NotLeaderError](err)
		return hint
	}
	for _, class := range []error{rpc.ErrUnavailable, rpc.ErrOverloaded} {
		if errors.Is(err, class) {
			return fmt.Errorf("%w: %s", class, err.Error())
		}
	}
	return fmt.Errorf("%w: %s", rpc.ErrRejected, err.Error())
}
