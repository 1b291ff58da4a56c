package logclient

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

// scriptedServer responds with its statuses in turn, and then always with the last.
type scriptedServer struct {
	statuses     []int
	retryAfter   string
	requestTimes []time.Time
}

func (s *scriptedServer) RoundTrip(request *http.Request) (*http.Response, error) {
	recorder := httptest.NewRecorder()
	recorder.Header().Set("Retry-After", s.retryAfter)
	recorder.WriteHeader(s.statuses[min(len(s.requestTimes), len(s.statuses)-1)])
	s.requestTimes = append(s.requestTimes, time.Now())
	response := recorder.Result()
	response.Request = request
	return response, nil
}

func (s *scriptedServer) newClient(t *testing.T) *Client {
	client, err := New("http://log.test/1", &http.Client{Transport: s})
	if err != nil {
		t.Fatal(err)
	}
	return client
}

func TestNoRequestPrecedesRetryAfter(t *testing.T) {
	for _, test := range []struct {
		status     int
		retryAfter string
		expected   time.Duration
	}{
		{http.StatusTooManyRequests, "7", 7 * time.Second},
		{http.StatusTooManyRequests, "Sat, 01 Jan 2000 00:00:09 GMT", 9 * time.Second}, // Virtual time starts at midnight.
		{http.StatusTooManyRequests, "Sat, 01 Jan 2000 00:00:09 UTC", 9 * time.Second},
		{http.StatusTooManyRequests, "soon", minRetryDelay},
		{http.StatusServiceUnavailable, "2", 2 * time.Second},
		{http.StatusServiceUnavailable, "", 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			server := &scriptedServer{statuses: []int{test.status, http.StatusOK}, retryAfter: test.retryAfter}
			client := server.newClient(t)
			_, firstErr := client.fetch(t.Context(), "/a", 1, nil)
			_, err := client.WithLogNumber(2).fetch(t.Context(), "/b", 1, nil)
			delay := server.requestTimes[1].Sub(server.requestTimes[0])
			if (firstErr == nil) != (test.status == http.StatusTooManyRequests) || err != nil || delay != test.expected {
				t.Errorf("%+v: errors are %v and %v, and the delay is %v", test, firstErr, err, delay)
			}
		})
	}
}

func TestEndlessRejectionsFailAndRecover(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server := &scriptedServer{statuses: []int{http.StatusTooManyRequests}}
		client, start := server.newClient(t), time.Now()
		_, err := client.fetch(t.Context(), "/a", 1, nil)
		if elapsed := time.Since(start); !errors.Is(err, ErrRateLimited) || elapsed > maxRejectionTime || elapsed < maxRejectionTime-maxRetryDelay {
			t.Fatalf("error is %v after %v, expected ErrRateLimited after %v", err, elapsed, maxRejectionTime)
		}
		time.Sleep(maxRetryDelay)
		server.statuses = append(slices.Repeat([]int{0}, len(server.requestTimes)), http.StatusOK, http.StatusTooManyRequests, http.StatusOK)
		for range 2 {
			if _, err := client.fetch(t.Context(), "/a", 1, nil); err != nil {
				t.Fatal(err)
			}
		}
	})
}

func TestStatus503WithRetryAfterIsUnavailable(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server := &scriptedServer{statuses: []int{http.StatusServiceUnavailable}, retryAfter: "1"}
		client := server.newClient(t)
		client.HasReplicas = true
		if _, err := client.fetchFromReplicas(t.Context(), "checkpoint", 1, nil); !errors.Is(err, ErrUnavailable) || len(server.requestTimes) != 1 {
			t.Errorf("the error is %v after %d requests, expected ErrUnavailable after 1", err, len(server.requestTimes))
		}
	})
}
