package monitor

import (
	"encoding/json/v2"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/testlog"
	"heliotrope.example/mtca/internal/testutil"
	"heliotrope.example/mtca/mtc"
)

func TestReserveCAIsFollowedFromItsFirstCheckpoint(t *testing.T) {
	f := newFixture(t)
	further, server := f.ca.AddFurtherCA(true)
	f.config.Policy = f.ca.Policy
	countReports := func() (certificateCount, problemCount int) {
		config := f.config
		config.Report = func(event Event) error {
			if event.Kind == KindCertificate && (event.CAID == further.Signer.ID() || config.Policy == further.Policy) {
				certificateCount++
			}
			return nil
		}
		problemCount = testutil.Must(testutil.Must(NewGroup(config)).RunOnce(t.Context()))
		return certificateCount, problemCount
	}
	if _, problemCount := countReports(); problemCount != 0 {
		t.Fatalf("an unused reserve causes %d problems", problemCount)
	}
	log := further.NewLog(1)
	log.Grow(3, "watched.example", time.Now())
	f.mirrors[0].Publish(log, testlog.View{}) // The CA hides the log.
	if certificateCount, problemCount := countReports(); certificateCount != 3 || problemCount == 0 {
		t.Fatalf("%d certificates and %d problems were reported, expected 3 certificates and the missing log", certificateCount, problemCount)
	}
	f.config.Policy, f.config.LogURL = further.Policy, server.Publish(log, testlog.View{}) // The first CA is retired.
	if certificateCount, _ := countReports(); certificateCount != 0 {
		t.Errorf("%d certificates were reported again, expected the second CA's saved state", certificateCount)
	}
}

func TestOptionsMayNameAMirrorThatWasReplaced(t *testing.T) {
	f := newFixture(t)
	replacedID := testutil.Must(mtc.ParseTrustAnchorID("32473.99"))
	f.runGroupOnce()
	f.config.MirrorURLs[replacedID] = f.mirrors[0].URL
	if _, err := NewGroup(f.config); err == nil {
		t.Fatal("a mirror that was never trusted is accepted")
	}
	stored := testutil.Must(loadState(f.config.StateDirectory, f.config.Policy))
	stored.getSource(1, formatMirrorName(replacedID))
	testutil.RequireNoError(t, os.WriteFile(filepath.Join(f.config.StateDirectory, stateFileName), testutil.Must(json.Marshal(stored)), 0o644))
	if _, err := NewGroup(f.config); err != nil {
		t.Errorf("the options of the last run are rejected: %v", err)
	}
}

// runGroupOnce returns the number of reported certificates, and fails the test after a problem.
func (f *fixture) runGroupOnce() (certificateCount int) {
	config := f.config
	config.Report = func(event Event) error {
		if event.Kind == KindCertificate {
			certificateCount++
		} else if event.Kind.IsProblem() {
			f.t.Errorf("unexpected problem: %+v", event)
		}
		return nil
	}
	testutil.Must(testutil.Must(NewGroup(config)).RunOnce(f.t.Context()))
	return certificateCount
}

// removeStoredOptions converts the first CA's state to the format of earlier releases.
func (f *fixture) removeStoredOptions() {
	stored := testutil.Must(loadState(f.config.StateDirectory, f.config.Policy))
	stored.CAID, stored.LogURLHash, stored.StartIndex = "", mtc.Hash{}, 0
	testutil.RequireNoError(f.t, os.WriteFile(filepath.Join(f.config.StateDirectory, stateFileName), testutil.Must(json.Marshal(stored)), 0o644))
}

func TestLogURLOfAnEarlierReleasePassesOnlyToACAThatItServes(t *testing.T) {
	f := newFixture(t)
	further, server := f.ca.AddFurtherCA(true)
	f.config.MirrorURLs = nil
	f.runGroupOnce()
	f.removeStoredOptions()
	log := further.NewLog(1)
	log.Grow(3, "watched.example", time.Now())
	defaultURL := server.Publish(log, testlog.View{})
	f.config.Policy = further.Policy
	if count := f.runGroupOnce(); count != 3 {
		t.Errorf("%d certificates of the successor were reported, expected 3", count)
	}

	var isAvailable atomic.Bool
	target := testutil.Must(url.Parse(strings.TrimSuffix(defaultURL, "/1")))
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !isAvailable.Load() {
			http.NotFound(w, r)
			return
		}
		httputil.NewSingleHostReverseProxy(target).ServeHTTP(w, r)
	}))
	defer proxy.Close()
	f.config.LogURL = proxy.URL + "/1"
	checkURL := func(expected string) {
		t.Helper()
		if actual := testutil.Must(NewGroup(f.config))[0].config.LogURL; actual != expected {
			t.Errorf("the successor is followed at %s, expected %s", actual, expected)
		}
		f.runGroupOnce()
	}
	checkURL(defaultURL)
	isAvailable.Store(true)
	checkURL(f.config.LogURL)
}

func TestOptionsAndStateStayWithARetiredCA(t *testing.T) {
	for _, name := range []string{"known reserve", "unknown successor", "state without an ID"} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			further, server := f.ca.AddFurtherCA(true)
			if name == "known reserve" {
				f.config.Policy = f.ca.Policy
			}
			f.config.MirrorURLs, f.config.StartIndex = nil, 512
			f.runGroupOnce()
			log := further.NewLog(1)
			log.Grow(3, "watched.example", time.Now())
			log.Grow(600, "example", time.Now())
			logURL := server.Publish(log, testlog.View{})
			if name == "state without an ID" {
				f.removeStoredOptions()
				f.config.LogURL = logURL
			}
			f.config.Policy = further.Policy
			for _, expected := range []int{3, 0} {
				if count := f.runGroupOnce(); count != expected {
					t.Errorf("%d certificates of the successor were reported, expected %d", count, expected)
				}
			}
		})
	}
}

func TestRunReportsAnUnusableTrustFileAndEndsAtAChange(t *testing.T) {
	f, path := newFixture(t), filepath.Join(t.TempDir(), "trust.json")
	current := *f.ca.Trust
	f.ca.AddFurtherCA(true)
	f.config.Report = func(Event) error { return nil }
	var kinds []Kind
	changed, err := testutil.Must(NewGroup(f.config)).RunUntilTrustChanges(t.Context(), time.Hour, path, &current, func(event Event) error {
		kinds = append(kinds, event.Kind)
		return os.WriteFile(path, testutil.Must(f.ca.Trust.Marshal()), 0o644)
	})
	if expected := []Kind{KindInvalidTrust, KindRecovered}; err != nil || len(changed.FurtherCAs) != 1 || !slices.Equal(kinds, expected) {
		t.Errorf("the result is %+v, error %v, after the events %q; expected the reserve after %q", changed, err, kinds, expected)
	}
}
