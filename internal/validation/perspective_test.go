package validation

import (
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/rpc"
)

// stubCaller fails every call with err or, if err is nil, never replies.
type stubCaller struct{ err error }

func (c stubCaller) Send(_ uint16, _ []byte, _ time.Duration, done func([]byte, error)) {
	if c.err != nil {
		done(nil, c.err)
	}
}

// newPerspective returns a perspective with its own DNS server, which behaves as state says.
func newPerspective(t *testing.T, name, registry, state string) Perspective {
	switch state {
	case "unresponsive":
		return Perspective{name, registry, stubCaller{}}
	case "down":
		return Perspective{name, registry, stubCaller{rpc.ErrUnavailable}}
	}
	remote, mux := newFixture(t, Config{}), rpc.NewMux()
	remote.ServePerspective(mux)
	switch state {
	case "agrees":
		remote.addRecords("_acme-challenge.a.test TXT " + computeTXTValue())
	case "rejects":
		remote.addRecords(`a.test CAA 0 issue ";"`)
	case "noresolver":
		remote.Close()
	default:
		t.Fatalf("unknown state %q", state)
	}
	return Perspective{name, registry, rpc.LocalCaller{Mux: mux, Role: rpc.RoleFrontend}}
}

// checkDissents requires one result for each perspective, which matches its state unless the check has ended before it.
func checkDissents(t *testing.T, evidence *Evidence, states []string) {
	t.Helper()
	expectedResults := map[string]string{"rejects": ResultRejected, "down": ResultUnavailable, "noresolver": ResultUnavailable}
	for _, dissent := range evidence.Dissents {
		if state := states[dissent.Name[0]-'a']; dissent.Result != ResultNotAwaited && dissent.Result != expectedResults[state] {
			t.Errorf("a perspective in the state %q has the result %+v", state, dissent)
		}
	}
	if len(evidence.Perspectives)+len(evidence.Dissents) != len(states) {
		t.Errorf("evidence %+v, expected %d results", evidence, len(states))
	}
}

func TestPerspectiveQuorum(t *testing.T) {
	const passes, fails, unavailable = "passes", "fails", "unavailable"
	// The first two perspectives are in one region and all others in a second one.
	for states, expected := range map[string]string{
		"agrees agrees agrees agrees agrees":                     passes,
		"rejects agrees agrees agrees agrees":                    passes,
		"agrees agrees agrees agrees unresponsive":               passes,
		"agrees rejects agrees agrees down agrees":               passes,
		"rejects agrees rejects agrees agrees":                   fails,
		"rejects rejects unresponsive unresponsive unresponsive": fails,
		"rejects agrees rejects rejects agrees agrees":           fails,
		"rejects rejects agrees agrees agrees agrees":            fails, // The rest are in one region.
		"agrees agrees rejects":                                  fails,
		"agrees agrees down":                                     unavailable,
		"down agrees down agrees agrees":                         unavailable,
		"rejects agrees down agrees agrees":                      unavailable,
		"noresolver agrees noresolver agrees agrees":             unavailable,
		"down agrees down down agrees agrees agrees":             unavailable,
		"agrees unresponsive agrees unresponsive agrees agrees":  passes,
		"down down down down down down down down down ":          unavailable,
	} {
		t.Run(states, func(t *testing.T) {
			var perspectives []Perspective
			for index, state := range strings.Fields(states) {
				perspectives = append(perspectives, newPerspective(t, string(rune('a'+index)), []string{"ARIN", "RIPE"}[min(index/2, 1)], state))
			}
			primary := newFixture(t, Config{Perspectives: perspectives})
			primary.addRecords("_acme-challenge.a.test TXT " + computeTXTValue())
			check := func(encoded []byte, problem *acme.Problem, rejection acme.ProblemType) {
				checkDissents(t, mustDecodeEvidence(t, encoded), strings.Fields(states))
				switch expected {
				case fails:
					checkProblem(t, problem, rejection, "from the remote network perspective")
				case unavailable:
					checkProblem(t, problem, acme.ServerInternal, "no quorum")
				default:
					checkProblem(t, problem, "", "")
					if evidence := mustDecodeEvidence(t, encoded); len(evidence.Perspectives) != 4 || evidence.PerspectiveCount != len(perspectives) {
						t.Errorf("evidence %+v, expected a quorum of 4 of %d", evidence, len(perspectives))
					}
				}
			}
			encoded, problem := primary.validate(acme.ChallengeDNS01, "a.test")
			check(encoded, problem, acme.Unauthorized)
			encoded, problem = primary.checkCAA("a.test")
			check(encoded, problem, acme.CAA)
		})
	}
}

// restartingCaller fails its first call, as a perspective that restarts during a check does.
type restartingCaller struct {
	rpc.Caller
	hasRestarted atomic.Bool
}

func (c *restartingCaller) Send(method uint16, request []byte, timeout time.Duration, done func([]byte, error)) {
	if c.hasRestarted.Swap(true) {
		c.Caller.Send(method, request, timeout, done)
	} else {
		done(nil, rpc.ErrUnavailable)
	}
}

func TestCheckSurvivesARollingRestartOfThePerspectives(t *testing.T) {
	var perspectives []Perspective
	for _, registry := range []string{"ARIN", "RIPE", "APNIC"} {
		perspective := newPerspective(t, registry, registry, "agrees")
		perspective.Caller = &restartingCaller{Caller: perspective.Caller}
		perspectives = append(perspectives, perspective)
	}
	_, problem := newFixture(t, Config{Perspectives: perspectives, RetryPeriod: time.Minute}).checkCAA("a.test")
	checkProblem(t, problem, "", "")
}

func TestPerspectivesCannotOverruleThePrimary(t *testing.T) {
	primary := newFixture(t, Config{Perspectives: []Perspective{newPerspective(t, "a", "ARIN", "agrees"), newPerspective(t, "b", "RIPE", "agrees")}})
	primary.addRecords(`a.test CAA 0 issue ";"`)
	_, problem := primary.validate(acme.ChallengeDNS01, "a.test")
	checkProblem(t, problem, acme.Unauthorized, "no TXT record")
	_, problem = primary.checkCAA("a.test")
	checkProblem(t, problem, acme.CAA, "forbid")
}

// reconnectingCaller fails all calls for the time that an rpc.Client takes to reconnect after the first.
type reconnectingCaller struct {
	rpc.Caller
	getFailureTime func() time.Time
}

func (c reconnectingCaller) Send(method uint16, request []byte, timeout time.Duration, done func([]byte, error)) {
	if time.Since(c.getFailureTime()) < 200*time.Millisecond {
		done(nil, rpc.ErrUnavailable)
	} else {
		c.Caller.Send(method, request, timeout, done)
	}
}

func TestCheckSurvivesTheLossOfAllConnections(t *testing.T) {
	var perspectives []Perspective
	for _, registry := range []string{"ARIN", "RIPE", "APNIC"} {
		perspective := newPerspective(t, registry, registry, "agrees")
		perspective.Caller = reconnectingCaller{perspective.Caller, sync.OnceValue(time.Now)}
		perspectives = append(perspectives, perspective)
	}
	_, problem := newFixture(t, Config{Perspectives: perspectives, RetryPeriod: time.Minute}).checkCAA("a.test")
	checkProblem(t, problem, "", "")
}
