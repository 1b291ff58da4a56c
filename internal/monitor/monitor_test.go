package monitor

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/testlog"
	"heliotrope.example/mtca/internal/testutil"
	"heliotrope.example/mtca/mtc"
)

// fixture is a CA and its five mirrors, each with its own server.
type fixture struct {
	t       *testing.T
	ca      *testlog.CA
	log     *testlog.Log
	reader  *testlog.Server
	mirrors []*testlog.Server
	config  Config
}

func newFixture(t *testing.T) *fixture {
	t.Parallel()
	ca := testlog.NewCA(t, mtc.SchemeEd25519Padded)
	f := &fixture{t: t, ca: ca, log: ca.NewLog(1), reader: ca.NewServer()}
	f.config = Config{
		Policy: ca.Policy, LogURL: f.reader.URL + "/1", MirrorURLs: map[mtc.TrustAnchorID]string{},
		StateDirectory: t.TempDir(), WatchedDomains: []string{"Watched.Example."}, MaxLag: time.Hour, Concurrency: 4,
	}
	for _, mirror := range ca.Mirrors {
		f.mirrors = append(f.mirrors, ca.NewServer())
		f.config.MirrorURLs[mirror.ID()] = f.mirrors[len(f.mirrors)-1].URL
	}
	f.log.Grow(1000, "example", time.Now().Add(-3*time.Hour))
	f.publishEverywhere(f.log)
	return f
}

func (f *fixture) publishAtMirror(mirrorIndex int, log *testlog.Log, size uint64) {
	f.mirrors[mirrorIndex].Publish(log, testlog.View{Size: size, Signers: f.ca.SelectSigners(mirrorIndex)})
}

func (f *fixture) publishEverywhere(log *testlog.Log) {
	f.reader.Publish(log, testlog.View{})
	for i := range f.mirrors {
		f.publishAtMirror(i, log, 0)
	}
}

// runOnce starts a monitor from the saved state, and returns its events by kind.
func (f *fixture) runOnce() map[Kind][]Event {
	f.t.Helper()
	events, config, expectedCount := map[Kind][]Event{}, f.config, 0
	config.Report = func(event Event) error {
		if events[event.Kind] = append(events[event.Kind], event); event.Kind.IsProblem() {
			expectedCount++
		}
		return nil
	}
	if problemCount, err := testutil.Must(New(config)).RunOnce(f.t.Context()); err != nil || problemCount != expectedCount {
		f.t.Fatalf("%d problems in %v, error %v", problemCount, events, err)
	}
	return events
}

// checkProblems runs the monitor and compares its problems with strings of the form "<kind> at <source>".
func (f *fixture) checkProblems(expected ...string) map[Kind][]Event {
	f.t.Helper()
	events := f.runOnce()
	var actual []string
	for kind, list := range events {
		for _, event := range list {
			if kind.IsProblem() {
				actual = append(actual, fmt.Sprint(kind, " at ", event.Source))
			}
		}
	}
	if slices.Sort(actual); !slices.Equal(actual, expected) {
		f.t.Fatalf("problems are %q, expected %q; events: %v", actual, expected, events)
	}
	return events
}

func listSerials(events []Event) (serials []mtc.Serial) {
	for _, event := range events {
		serials = append(serials, mtc.NewSerial(event.LogNumber, event.Certificate.Index))
	}
	slices.Sort(serials)
	return serials
}

func TestWatchedCertificatesAreReportedOnceAcrossRestarts(t *testing.T) {
	f := newFixture(t)
	now := time.Now()
	first := f.log.Append(f.ca.NewEntry("watched.example", now), f.ca.NewEntry("unwatched.example", now), mtc.NullEntry(), f.ca.NewEntry("a.b.WATCHED.example", now))
	f.publishEverywhere(f.log)
	if serials := listSerials(f.checkProblems()[KindCertificate]); !slices.Equal(serials, []mtc.Serial{mtc.NewSerial(1, first), mtc.NewSerial(1, first+3)}) {
		t.Errorf("the first run reports %v", serials)
	}

	second, next := f.log.Append(f.ca.NewEntry("*.example", now)), f.ca.NewLog(2)
	next.Append(f.ca.NewEntry("*.watched.example", now))
	f.publishEverywhere(f.log)
	f.publishEverywhere(next)
	var repeatedCount atomic.Int32
	f.mirrors[0].SetFilter(func(path string, body []byte) []byte {
		if "/tile/entries/000" <= path && path <= "/tile/entries/002" && !strings.Contains(path, ".p/") && repeatedCount.Add(1) > 1 {
			t.Errorf("%s is fetched again after a restart, in addition to the sample", path)
		}
		return body
	})
	if serials := listSerials(f.checkProblems()[KindCertificate]); !slices.Equal(serials, []mtc.Serial{mtc.NewSerial(1, second), mtc.NewSerial(2, 0)}) {
		t.Errorf("the second run reports %v", serials)
	}
}

func TestAddedDomainIsSearchedInEarlierEntries(t *testing.T) {
	f := newFixture(t)
	f.checkProblems()
	f.config.WatchedDomains = append(f.config.WatchedDomains, "host-7.example")
	if serials := listSerials(f.checkProblems()[KindCertificate]); !slices.Equal(serials, []mtc.Serial{mtc.NewSerial(1, 7)}) {
		t.Errorf("the run with the added domain reports %v", serials)
	}
	f.config.WatchedDomains = f.config.WatchedDomains[1:]
	if serials := listSerials(f.checkProblems()[KindCertificate]); len(serials) > 0 {
		t.Errorf("the run with fewer domains reports %v again", serials)
	}
}

func TestForkLeavesVerifiableEvidence(t *testing.T) {
	for name, forkGrowth := range map[string]int{"smaller": 10, "same size": 300, "larger": 2000} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.checkProblems()
			fork := f.log.Fork(700)
			fork.Grow(forkGrowth, "fork.example", time.Now())
			f.publishAtMirror(2, fork, 0)
			path := f.checkProblems("fork at mirror 32473.2.3")[KindFork][0].EvidenceFile

			evidence := testutil.Must(ParseEvidence(testutil.Must(os.ReadFile(path))))
			if err := evidence.Verify(f.ca.Signer.Verifier()); err != nil {
				t.Error(err)
			}
			if evidence.Verify(f.ca.Mirrors[4].Verifier()) == nil {
				t.Error("the evidence accuses a mirror that did not sign the fork")
			}
			fork.Grow(1, "fork.example", time.Now())
			f.publishAtMirror(2, fork, 0)
			if again := f.checkProblems("fork at mirror 32473.2.3")[KindFork][0].EvidenceFile; again != path {
				t.Errorf("the same fork gives the evidence files %s and %s", path, again)
			}
		})
	}
}

func TestSplitViewIsFoundWithoutEarlierState(t *testing.T) {
	f := newFixture(t)
	fork := f.log.Fork(700)
	fork.Grow(500, "fork.example", time.Now())
	f.publishAtMirror(0, fork, 0)
	if events := f.runOnce(); len(events[KindFork]) == 0 {
		t.Errorf("events are %v", events)
	}
}

func TestForkOfEverySourceIsFoundFromSavedState(t *testing.T) {
	f := newFixture(t)
	f.checkProblems()
	fork := f.log.Fork(999)
	fork.Grow(500, "fork.example", time.Now())
	f.publishEverywhere(fork)
	if events := f.runOnce(); len(events[KindFork]) != 6 {
		t.Errorf("events are %v", events)
	}
}

func TestEvidenceOfConsistentCheckpointsIsRejected(t *testing.T) {
	f := newFixture(t)
	signers := f.ca.SelectSigners()
	smaller, larger := f.log.SignCheckpoint(700, signers), f.log.SignCheckpoint(1000, signers)
	proof := testutil.Must(f.log.Store.ProveConsistency(mtc.Subtree{End: 700}, 1000))
	otherLog := f.ca.NewLog(2)
	otherLog.Grow(700, "other.example", time.Now())
	for name, evidence := range map[string]Evidence{
		"true prefix root":     {1, string(smaller.Marshal()), string(larger.Marshal()), smaller.Root, proof},
		"invented prefix root": {1, string(smaller.Marshal()), string(larger.Marshal()), larger.Root, proof},
		"same checkpoint":      {1, string(smaller.Marshal()), string(smaller.Marshal()), larger.Root, nil},
		"different logs":       {1, string(otherLog.SignCheckpoint(700, signers).Marshal()), string(larger.Marshal()), smaller.Root, proof},
	} {
		if evidence.Verify(f.ca.Signer.Verifier()) == nil {
			t.Errorf("%s: the evidence is accepted", name)
		}
	}
}

func TestChangedAndWithheldDataIsAttributedToItsSource(t *testing.T) {
	f := newFixture(t)
	f.log.Grow(1, "watched.example", time.Now())
	f.publishEverywhere(f.log)
	replaceResource := func(resourcePath string, replace func([]byte) []byte) testlog.Filter {
		return func(path string, body []byte) []byte {
			if path == resourcePath {
				return replace(body)
			}
			return body
		}
	}
	f.reader.SetFilter(replaceResource("/tile/entries/002", func([]byte) []byte { return nil }))
	f.mirrors[0].SetFilter(replaceResource("/tile/entries/001", func(body []byte) []byte { return bytes.Replace(body, []byte("host-300."), []byte("evil-300."), 1) }))
	f.mirrors[1].SetFilter(replaceResource("/tile/0/001", func(body []byte) []byte { return append(body[1:], 0) }))
	f.mirrors[2].SetFilter(replaceResource("/tile/0/000", func([]byte) []byte { return nil }))
	expected := []string{"corrupt_data at mirror 32473.2.1", "corrupt_data at mirror 32473.2.2", "withheld_tile at ca", "withheld_tile at mirror 32473.2.3"}
	events := f.checkProblems(expected...)
	if !slices.ContainsFunc(events[KindCorruptData], func(event Event) bool { return strings.Contains(event.Message, "entry 300 in") }) || len(events[KindCertificate]) != 1 {
		t.Errorf("events are %v", events)
	}
	f.checkProblems(expected...) // the audit does not skip what failed

	for _, server := range append(f.mirrors, f.reader) {
		server.SetFilter(nil)
	}
	for _, event := range f.checkProblems()[KindProgress] {
		if event.Progress.AuditedSize != 1001 {
			t.Errorf("%s is audited up to %d", event.Source, event.Progress.AuditedSize)
		}
	}
}

func TestInvalidCheckpointsAndEntries(t *testing.T) {
	f := newFixture(t)
	f.log.Append([]byte{0, 0, 0, 9})
	f.publishEverywhere(f.log)
	f.reader.Publish(f.log, testlog.View{Signers: f.ca.SelectSigners(0, 1)})
	f.mirrors[0].Publish(f.log, testlog.View{Signers: f.ca.SelectSigners(1)})
	f.mirrors[1].Publish(f.log, testlog.View{Signers: f.ca.Mirrors})
	f.mirrors[2].SetFilter(func(string, []byte) []byte { return []byte("maintenance") })
	delete(f.config.MirrorURLs, f.ca.Mirrors[3].ID())
	f.checkProblems("invalid_checkpoint at ca", "invalid_checkpoint at mirror 32473.2.1", "invalid_checkpoint at mirror 32473.2.2",
		"invalid_entry at mirror 32473.2.5", "unavailable at mirror 32473.2.3")
}

func TestWrongLogURLIsNotTakenForAnEmptyLog(t *testing.T) {
	f := newFixture(t)
	f.config.LogURL = f.reader.URL + "/wrong/1"
	f.checkProblems("unavailable at ca")
}

func TestLagIsReportedOnceAndEnds(t *testing.T) {
	f := newFixture(t)
	f.publishAtMirror(3, f.log, 900)
	f.checkProblems()

	events := make(chan Event, 100)
	f.config.MaxLag = 0
	f.config.Report = func(event Event) error {
		if event.Kind != KindProgress {
			events <- event
		}
		return nil
	}
	ctx, cancel := context.WithCancel(t.Context())
	result := make(chan error)
	go func() { result <- testutil.Must(New(f.config)).Run(ctx, time.Millisecond) }()
	lagging := <-events
	f.publishAtMirror(3, f.log, 0)
	if recovered := <-events; lagging.Kind != KindLagging || lagging.Source != "mirror 32473.2.4" || recovered.Kind != KindRecovered {
		t.Errorf("events are %+v and %+v", lagging, recovered)
	}
	cancel()
	if err := <-result; !errors.Is(err, context.Canceled) {
		t.Errorf("Run returns %v", err)
	}
}

func TestLaggingMirrorIsAuditedWhileTheCAHangs(t *testing.T) {
	f := newFixture(t)
	f.checkProblems()
	f.publishAtMirror(3, f.log, 900)
	f.reader.SetFilter(func(_ string, body []byte) []byte {
		<-t.Context().Done()
		return body
	})
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	f.config.Report = func(event Event) error {
		if event.Source == "mirror 32473.2.4" && event.Kind == KindProgress {
			cancel()
		} else if event.Kind.IsProblem() {
			return fmt.Errorf("before the mirror's audit: %+v", event)
		}
		return nil
	}
	if err := testutil.Must(New(f.config)).Run(ctx, time.Hour); !errors.Is(err, context.Canceled) {
		t.Error(err)
	}
}

func TestFailedReportIsRepeatedAfterARestart(t *testing.T) {
	f := newFixture(t)
	f.log.Grow(1, "watched.example", time.Now())
	f.publishEverywhere(f.log)
	f.config.Report = func(Event) error { return os.ErrClosed }
	if _, err := testutil.Must(New(f.config)).RunOnce(t.Context()); !errors.Is(err, os.ErrClosed) {
		t.Fatalf("RunOnce returns %v", err)
	}
	if events := f.checkProblems(); len(events[KindCertificate]) != 1 {
		t.Errorf("events are %v", events)
	}
}

func TestStateOfAnotherCAIsRejected(t *testing.T) {
	f := newFixture(t)
	f.checkProblems()
	f.config.Policy = testlog.NewCA(t, mtc.SchemeEd25519Padded).Policy
	if _, err := New(f.config); err == nil || !strings.Contains(err.Error(), "another CA") {
		t.Errorf("error is %v", err)
	}
}

func FuzzParseFiles(f *testing.F) {
	ca := testlog.NewCA(f, mtc.SchemeEd25519Padded)
	f.Add([]byte(`{"version":1,"logs":{"1":{"reported_size":5,"sources":{"ca":{"audited_size":5},"b":null}}}}`))
	f.Add([]byte(`{"version":1,"smaller_checkpoint":"a","larger_checkpoint":"b","consistency_proof":[]}`))
	f.Fuzz(func(t *testing.T, data []byte) {
		if parsed, err := parseState(data, ca.Policy); err == nil {
			if log, source := parsed.getSource(1, "b"); log == nil || source == nil {
				t.Error("an accepted state is unusable")
			}
		}
		if evidence, err := ParseEvidence(data); err == nil && evidence.Verify(ca.Signer.Verifier()) == nil {
			t.Error("evidence without the CA's signatures is accepted")
		}
	})
}
