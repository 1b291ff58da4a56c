package monitor

import (
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/testlog"
	"heliotrope.example/mtca/internal/testutil"
)

func TestLagCountsFromTheFirstLandmarkThatASourceIsMissing(t *testing.T) {
	f := newFixture(t)
	f.log.AllocateLandmark(time.Now().Add(-2 * time.Hour))
	f.log.Grow(1, "example", time.Now())
	f.reader.Publish(f.log, testlog.View{})
	f.mirrors[0].SetFilter(func(string, []byte) []byte { return nil })
	f.checkProblems("lagging at mirror 32473.2.1")
}

func TestClockThatIsAheadIsNotLag(t *testing.T) {
	f, caTime := newFixture(t), time.Now().Add(-2*time.Hour)
	f.log.Grow(1, "example", caTime)
	f.log.AllocateLandmark(caTime)
	f.reader.Publish(f.log, testlog.View{})
	proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("Date", caTime.UTC().Format(http.TimeFormat))
		f.reader.ServeHTTP(writer, request)
	}))
	defer proxy.Close()
	f.config.LogURL = proxy.URL + "/1"
	f.checkProblems()
}

func TestSingleRunWaitsForASourceWithAnOldCheckpoint(t *testing.T) {
	for name, test := range map[string]struct {
		staleCount int32
		maxLag     time.Duration
		expected   []string
	}{"stalled": {1000, 2 * time.Second, []string{"lagging at ca"}}, "idle until now": {1, time.Hour, nil}} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			old := f.log.SignCheckpoint(900, f.ca.SelectSigners(0, 1, 2))
			old.Signatures[0] = testutil.Must(f.ca.Signer.SignCheckpoint(old.Checkpoint, uint64(time.Now().Add(-2*time.Hour).Unix())))
			var requestCount atomic.Int32
			f.reader.SetFilter(func(path string, body []byte) []byte {
				if path == "/checkpoint" && requestCount.Add(1) <= test.staleCount {
					return old.Marshal()
				}
				return body
			})
			f.config.MaxLag = test.maxLag
			f.checkProblems(test.expected...)
		})
	}
}

func TestOnlyTheLocalClockDecidesWhetherTheListIsCurrent(t *testing.T) {
	for name, offset := range map[string]time.Duration{"old": -3 * time.Hour, "future": 3 * time.Hour} {
		t.Run(name, func(t *testing.T) {
			f, caTime := newFixture(t), time.Now().Add(offset)
			f.reader.Publish(f.log, testlog.View{Time: caTime})
			cache := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
				writer.Header().Set("Date", caTime.UTC().Format(http.TimeFormat))
				f.reader.ServeHTTP(writer, request)
			}))
			defer cache.Close()
			f.config.LogURL = cache.URL + "/1"
			f.checkStatementProblem(KindLagging, "so relying parties reject it")
		})
	}
}
