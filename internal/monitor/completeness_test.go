package monitor

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/testlog"
	"heliotrope.example/mtca/internal/testutil"
	"heliotrope.example/mtca/mtc"
)

// setFilters makes every source return 404 for the paths that isMissing selects.
func (f *fixture) setFilters(isMissing func(path string) bool) {
	for _, server := range append(f.mirrors, f.reader) {
		server.SetFilter(func(path string, body []byte) []byte {
			if isMissing(path) {
				return nil
			}
			return body
		})
	}
}

func TestShorterForkIsProvenOnceTheLongerBranchReturns(t *testing.T) {
	f := newFixture(t)
	f.checkProblems()
	fork := f.log.Fork(700)
	fork.Grow(10, "fork.example", time.Now())
	f.publishEverywhere(fork)
	f.runOnce()
	f.publishEverywhere(f.log)
	forks := f.runOnce()[KindFork]
	if len(forks) == 0 {
		t.Fatal("no fork is reported")
	}
	testutil.RequireNoError(t, testutil.Must(ParseEvidence(testutil.Must(os.ReadFile(forks[0].EvidenceFile)))).Verify(f.ca.Signer.Verifier()))
	f.checkProblems()
}

func TestEverySpellingOfAnAddressIsWatched(t *testing.T) {
	for _, spelling := range []string{"2001:db8::1", "2001:0DB8:0:0:0:0:0:1", "[2001:db8::0001]"} {
		if list, err := newWatchlist([]string{spelling}); err != nil || !list.matchesName("2001:db8::1") {
			t.Errorf("%q does not match 2001:db8::1; error %v", spelling, err)
		}
	}
	for _, value := range []string{"bank.test:443", "a.test;b.test", "a..test", "fe80::1%eth0", "192.0.2.01", "https://bank.test"} {
		if _, err := newWatchlist([]string{value}); err == nil {
			t.Errorf("%q is accepted, although no certificate can match it", value)
		}
	}
}

func TestSkippedEntriesAreAuditedWithoutTheStartIndex(t *testing.T) {
	f := newFixture(t)
	f.config.StartIndex = 1005
	f.checkProblems("gap at ca") // The index is beyond the log.
	index := f.log.Append(f.ca.NewEntry("watched.example", time.Now()))
	f.publishEverywhere(f.log)
	f.config.StartIndex = 0
	if serials := listSerials(f.checkProblems()[KindCertificate]); !slices.Equal(serials, []mtc.Serial{mtc.NewSerial(1, index)}) {
		t.Errorf("the run without a start index reports %v, expected entry %d", serials, index)
	}
}

func TestLaterLogThatOnlyMirrorsServeIsAProblem(t *testing.T) {
	f := newFixture(t)
	next := f.ca.NewLog(2)
	next.Grow(1, "example", time.Now())
	f.publishEverywhere(next)
	// The mirrors respond only after the CA has been asked for the log after that one.
	caHasResponded := make(chan struct{})
	release := sync.OnceFunc(func() { close(caHasResponded) })
	proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if strings.HasPrefix(request.URL.Path, "/3/") {
			release()
		}
		if strings.HasPrefix(request.URL.Path, "/2/") {
			writer.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		f.reader.ServeHTTP(writer, request)
	}))
	defer proxy.Close()
	f.config.LogURL = proxy.URL + "/1"
	for _, mirror := range f.mirrors {
		mirror.SetFilter(func(_ string, body []byte) []byte {
			<-caHasResponded
			return body
		})
	}
	f.checkProblems("unavailable at ca")
}

func TestMirrorThatLostAuditedEntriesIsReportedAndAuditedAgain(t *testing.T) {
	f := newFixture(t)
	f.checkProblems()
	f.publishAtMirror(0, f.log, 300)
	f.checkProblems("lagging at mirror 32473.2.1")
	f.publishAtMirror(0, f.log, 0)
	f.mirrors[0].SetFilter(func(path string, body []byte) []byte {
		if path == "/tile/entries/002" {
			return nil
		}
		return body
	})
	f.checkProblems("withheld_tile at mirror 32473.2.1")
}

func TestDurationOfTheAuditIsNotLag(t *testing.T) {
	f := newFixture(t)
	f.publishAtMirror(0, f.log, 900)
	f.config.Report = func(Event) error { return nil }
	monitor := testutil.Must(New(f.config))
	mirror := monitor.sources[1][0]
	testutil.RequireNoError(t, errors.Join(monitor.sources[0][0].updateCheckpoint(t.Context()), mirror.updateCheckpoint(t.Context())))
	mirror.state.LagTarget, mirror.state.LagStart, monitor.config.MaxLag = 1000, time.Now(), 0
	testutil.RequireNoError(t, mirror.auditCopy(t.Context()))
}

func TestPrunedCheckpointIsReportedOnceAndKept(t *testing.T) {
	f := newFixture(t)
	f.checkProblems()
	f.log.Grow(1000, "example", time.Now())
	f.log.Grow(1, "watched.example", time.Now())
	f.publishEverywhere(f.log)
	f.setFilters(func(path string) bool { return strings.HasPrefix(path, "/tile/0/003") })
	f.config.StartIndex = 1024
	events := f.runOnce()
	if len(events[KindGap]) != 1 || len(events[KindCertificate]) != 1 || len(events[KindWithheldTile]) > 0 {
		t.Fatalf("events are %v, expected one gap and one certificate", events)
	}
	kept := testutil.Must(filepath.Glob(filepath.Join(f.config.StateDirectory, "unproven-*")))
	if len(kept) != 1 || testutil.Must(mtc.ParseSignedCheckpoint(testutil.Must(os.ReadFile(kept[0])))).Size != 1000 {
		t.Errorf("the kept files are %q, expected the checkpoint of size 1000", kept)
	}
	f.checkProblems()
}

func TestDeletionAfterTheAuditIsAProblemUnlessTheEntriesHaveExpired(t *testing.T) {
	f := newFixture(t)
	f.checkProblems()
	f.mirrors[0].SetFilter(func(path string, body []byte) []byte {
		if strings.HasPrefix(path, "/tile/entries/") {
			return nil
		}
		return body
	})
	f.checkProblems("withheld_tile at mirror 32473.2.1")
	f.log.AllocateLandmark(time.Now().AddDate(0, 0, -60))
	f.reader.Publish(f.log, testlog.View{})
	f.checkProblems()
}

func TestRateLimitOnlySlowsTheAudit(t *testing.T) {
	f := newFixture(t)
	var requestCount atomic.Int32
	proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if strings.HasSuffix(request.URL.Path, "/tile/entries/001") && requestCount.Add(1) <= 4 {
			writer.Header().Set("Retry-After", time.Now().UTC().Format(time.RFC1123)) // as Sunlight does
			writer.WriteHeader(http.StatusTooManyRequests)
			return
		}
		f.mirrors[0].ServeHTTP(writer, request)
	}))
	defer proxy.Close()
	f.config.MirrorURLs[f.ca.Mirrors[0].ID()] = proxy.URL
	if f.checkProblems(); requestCount.Load() != 5 {
		t.Errorf("the limited bundle was requested %d times, expected 5", requestCount.Load())
	}
}

func TestEventsAreFlushedBeforeTheStateIsSaved(t *testing.T) {
	f := newFixture(t)
	f.config.Report, f.config.Flush = func(Event) error { return nil }, func() error { return os.ErrClosed }
	_, err := testutil.Must(New(f.config)).RunOnce(t.Context())
	if saved := testutil.Must(os.ReadDir(f.config.StateDirectory)); !errors.Is(err, os.ErrClosed) || len(saved) > 0 {
		t.Errorf("RunOnce returns %v and saves %v, expected the error of Flush and no file", err, saved)
	}
}

// One of two readers behind the CA's URL lags, and happens to get three consecutive requests for the newest bundle.
func TestLaggingReaderDoesNotCountAsWithholding(t *testing.T) {
	f := newFixture(t)
	lagging := f.ca.NewServer()
	lagging.Publish(f.log, testlog.View{Size: 900})
	var requestCount atomic.Int32
	proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if strings.Contains(request.URL.Path, "/tile/entries/003.p/") && requestCount.Add(1) <= 3 {
			lagging.ServeHTTP(writer, request)
		} else {
			f.reader.ServeHTTP(writer, request)
		}
	}))
	defer proxy.Close()
	f.config.LogURL = proxy.URL + "/1"
	f.checkProblems()
}

// A load balancer keeps the first connection at a reader that lags.
func TestConnectionToALaggingReaderIsReplaced(t *testing.T) {
	f := newFixture(t)
	var firstAddress atomic.Value
	proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if firstAddress.CompareAndSwap(nil, request.RemoteAddr); firstAddress.Load() == request.RemoteAddr && strings.Contains(request.URL.Path, "/tile/") {
			writer.WriteHeader(http.StatusServiceUnavailable)
		} else {
			f.reader.ServeHTTP(writer, request)
		}
	}))
	defer proxy.Close()
	f.publishEverywhere(f.log.Fork(10)) // One tile gives the root, so one connection suffices.
	f.config.LogURL = proxy.URL + "/1"
	f.checkProblems()
}

func TestTileThatNoReaderServesIsAProblem(t *testing.T) {
	f := newFixture(t)
	for status, expected := range map[int]string{http.StatusNotFound: "withheld_tile at ca", http.StatusServiceUnavailable: "unavailable at ca"} {
		proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if strings.HasSuffix(request.URL.Path, "/tile/entries/001") {
				writer.WriteHeader(status)
			} else {
				f.reader.ServeHTTP(writer, request)
			}
		}))
		f.config.LogURL = proxy.URL + "/1"
		f.checkProblems(expected)
		proxy.Close()
	}
}

func TestShorterForkIsReportedAlthoughTheNextResponseIsConsistent(t *testing.T) {
	f := newFixture(t)
	f.checkProblems()
	fork := f.log.Fork(700)
	fork.Grow(10, "fork.example", time.Now())
	var requestCount atomic.Int32
	f.mirrors[0].SetFilter(func(path string, body []byte) []byte {
		if path == "/checkpoint" && requestCount.Add(1) == 1 {
			return fork.SignCheckpoint(710, f.ca.SelectSigners(0)).Marshal()
		}
		return body
	})
	f.checkProblems("fork at mirror 32473.2.1")
}

func TestFailedRequestForALaterLogIsAProblemWithoutMirrors(t *testing.T) {
	f := newFixture(t)
	proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if strings.HasPrefix(request.URL.Path, "/2/") {
			writer.WriteHeader(http.StatusBadGateway)
			return
		}
		f.reader.ServeHTTP(writer, request)
	}))
	defer proxy.Close()
	f.config.MirrorURLs = nil
	f.checkProblems()
	f.config.LogURL = proxy.URL + "/1"
	f.checkProblems("unavailable at ca")
}

func TestAddedDomainSkipsOnlyAuditedEntriesThatAreExpiredAndPruned(t *testing.T) {
	f := newFixture(t)
	f.checkProblems()
	f.config.MirrorURLs, f.config.WatchedDomains = nil, []string{"host-600.example"}
	pruneBefore := func(bundle string) {
		f.setFilters(func(path string) bool { return "/tile/entries/" < path && path < "/tile/entries/"+bundle })
	}
	pruneBefore("002")
	f.checkProblems("withheld_tile at ca") // The entries have not expired.
	f.log.AllocateLandmark(time.Now().AddDate(0, 0, -60))
	f.publishEverywhere(f.log)
	if serials := listSerials(f.checkProblems("gap at ca")[KindCertificate]); !slices.Equal(serials, []mtc.Serial{mtc.NewSerial(1, 600)}) {
		t.Errorf("the run reports %v, expected entry 600", serials)
	}
	f.checkProblems()

	f.log.Grow(1000, "example", time.Now())
	f.log.AllocateLandmark(time.Now().AddDate(0, 0, -59))
	f.publishEverywhere(f.log)
	f.config.WatchedDomains = []string{"host-601.example"}
	pruneBefore("005")
	f.checkProblems("gap at ca", "withheld_tile at ca") // The entries from index 1000 were never audited.
}

func TestPrunedSourceHidesNoCertificateThatAnotherServes(t *testing.T) {
	f := newFixture(t)
	f.log.AllocateLandmark(time.Now().AddDate(0, 0, -60))
	f.publishEverywhere(f.log)
	f.checkProblems()
	f.reader.SetFilter(func(path string, body []byte) []byte {
		if path == "/tile/entries/000" {
			return nil
		}
		return body
	})
	mirrorURLs := f.config.MirrorURLs
	f.config.MirrorURLs, f.config.WatchedDomains = nil, []string{"host-7.example"}
	f.checkProblems("gap at ca") // The pruned source finishes first.
	f.config.MirrorURLs = mirrorURLs
	for _, expected := range [][]mtc.Serial{{mtc.NewSerial(1, 7)}, nil} {
		if serials := listSerials(f.checkProblems()[KindCertificate]); !slices.Equal(serials, expected) {
			t.Errorf("the run reports %v, expected %v", serials, expected)
		}
	}
}

func TestFailedRequestForAnUnusedLogIsRepeatedAndItsProblemEnds(t *testing.T) {
	f := newFixture(t)
	var failureCount atomic.Int64
	proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path == "/2/checkpoint" && failureCount.Add(-1) >= 0 {
			writer.WriteHeader(http.StatusBadGateway)
			return
		}
		f.reader.ServeHTTP(writer, request)
	}))
	defer proxy.Close()
	f.config.MirrorURLs, f.config.LogURL = nil, proxy.URL+"/1"
	failureCount.Store(1)
	f.checkProblems()

	failureCount.Store(math.MaxInt64)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	var kinds []Kind
	f.config.Report = func(event Event) error {
		if event.LogNumber == 2 {
			kinds = append(kinds, event.Kind)
			failureCount.Store(0)
		}
		if event.Kind == KindRecovered {
			cancel()
		}
		return nil
	}
	err := testutil.Must(New(f.config)).Run(ctx, time.Millisecond)
	if expected := []Kind{KindUnavailable, KindRecovered}; !slices.Equal(kinds, expected) {
		t.Errorf("the events of log 2 are %q, expected %q; Run returns %v", kinds, expected, err)
	}
}

func TestReaderWithoutALaterLogCountsAsLagging(t *testing.T) {
	f := newFixture(t)
	next := f.ca.NewLog(2)
	next.Grow(1, "example", time.Now())
	for mirrorIndex := range f.mirrors {
		f.publishAtMirror(mirrorIndex, next, 0)
	}
	f.checkProblems()
	f.config.MaxLag = 0
	f.checkProblems("lagging at ca")
}

// pruneEntries makes all sources respond with status 410 for the tiles and bundles below bundleCount.
func (f *fixture) pruneEntries(bundleCount int) {
	startProxy := func(server *testlog.Server) string {
		proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			for index := range bundleCount {
				if strings.Contains(request.URL.Path, fmt.Sprintf("/tile/entries/%03d", index)) || strings.Contains(request.URL.Path, fmt.Sprintf("/tile/0/%03d", index)) {
					writer.WriteHeader(http.StatusGone)
					return
				}
			}
			server.ServeHTTP(writer, request)
		}))
		f.t.Cleanup(proxy.Close)
		return proxy.URL
	}
	f.config.LogURL = startProxy(f.reader) + "/1"
	for i, mirror := range f.mirrors {
		f.config.MirrorURLs[f.ca.Mirrors[i].ID()] = startProxy(mirror)
	}
}

func TestPrunedLogNeedsNoStartIndex(t *testing.T) {
	f := newFixture(t)
	mirrorURLs := maps.Clone(f.config.MirrorURLs)
	f.pruneEntries(2)
	f.config.MirrorURLs, f.config.WatchedDomains = nil, []string{"host-7.example", "host-600.example"}
	f.checkProblems("withheld_tile at ca") // The entries have not expired.
	f.log.AllocateLandmark(time.Now().AddDate(0, 0, -60))
	f.publishEverywhere(f.log)
	if serials := listSerials(f.checkProblems("gap at ca")[KindCertificate]); !slices.Equal(serials, listSerialsOfLog1(600)) {
		t.Errorf("the run reports %v, expected entry 600", serials)
	}
	f.config.MirrorURLs = mirrorURLs
	if serials := listSerials(f.checkProblems()[KindCertificate]); !slices.Equal(serials, listSerialsOfLog1(7)) {
		t.Errorf("the run with unpruned mirrors reports %v, expected entry 7", serials)
	}
}

func TestPrunedCheckpointNeedsNoStartIndex(t *testing.T) {
	f := newFixture(t)
	f.checkProblems()
	f.log.Grow(1000, "example", time.Now().AddDate(0, 0, -60))
	f.log.AllocateLandmark(time.Now().AddDate(0, 0, -60))
	f.log.Grow(1, "watched.example", time.Now())
	f.publishEverywhere(f.log)
	f.pruneEntries(5)
	if events := f.runOnce(); len(events[KindCertificate]) != 1 || len(events[KindWithheldTile]) > 0 {
		t.Fatalf("events are %v, expected one certificate and no withheld tile", events)
	}
	f.checkProblems()
}

func TestListedLogThatNoSourceServesIsAProblem(t *testing.T) {
	for _, hasLandmark := range []bool{false, true} {
		t.Run(fmt.Sprint("hasLandmark=", hasLandmark), func(t *testing.T) {
			f := newFixture(t)
			next := f.ca.NewLog(2)
			f.reader.Publish(next, testlog.View{})
			f.config.MirrorURLs, f.config.MaxLag = nil, time.Nanosecond
			f.checkProblems() // It is empty.
			next.Grow(1, "watched.example", time.Now())
			if hasLandmark {
				next.AllocateLandmark(time.Now())
			}
			f.reader.Publish(next, testlog.View{})
			proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
				if strings.HasPrefix(request.URL.Path, "/2/") {
					http.NotFound(writer, request)
				} else {
					f.reader.ServeHTTP(writer, request)
				}
			}))
			defer proxy.Close()
			f.config.LogURL = proxy.URL + "/1"
			f.checkProblems("lagging at ca")
		})
	}
}
