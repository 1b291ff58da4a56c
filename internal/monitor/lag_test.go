package monitor

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/testlog"
)

func TestLagCountsFromTheFirstLandmarkThatASourceLacks(t *testing.T) {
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
