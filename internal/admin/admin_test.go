package admin

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
)

const double Operation[int, int] = "double"

const testToken = "test-token"

func newTestServer(callCount *int) *Server {
	server := NewServer(testToken, slog.New(slog.DiscardHandler))
	double.Handle(server, func(_ context.Context, value *int) (*int, error) {
		*callCount++
		if *value < 0 {
			return nil, errors.New("the value is negative")
		}
		return new(2 * *value), nil
	})
	return server
}

func TestCall(t *testing.T) {
	var callCount int
	server := httptest.NewServer(newTestServer(&callCount))
	defer server.Close()
	if reply, err := double.Call(t.Context(), &Client{server.URL, testToken}, new(21)); err != nil || *reply != 42 {
		t.Fatalf("the reply is %v with the error %v, expected 42", reply, err)
	}
	for _, test := range []struct {
		operation       Operation[int, int]
		token, expected string
	}{
		{double, testToken, "double: the value is negative"},
		{double, "other-token", "belongs to another node"},
		{double, "", "token is missing"},
		{"triple", testToken, `no operation "triple"`},
	} {
		if _, err := test.operation.Call(t.Context(), &Client{server.URL, test.token}, new(-1)); err == nil || !strings.Contains(err.Error(), test.expected) {
			t.Errorf("the error is %v, expected it to contain %q", err, test.expected)
		}
	}
	if callCount != 2 {
		t.Errorf("the handler ran %d times, expected 2", callCount)
	}
}

func TestOnlyTheOwnMachineIsAccepted(t *testing.T) {
	local := &net.TCPAddr{IP: net.ParseIP("192.0.2.1"), Port: 8400}
	for remote, expected := range map[string]int{
		"127.0.0.1:5000": http.StatusOK, "192.0.2.1:5000": http.StatusOK, "192.0.2.2:5000": http.StatusForbidden,
	} {
		ctx := context.WithValue(t.Context(), http.LocalAddrContextKey, local)
		request := httptest.NewRequestWithContext(ctx, http.MethodPost, PathPrefix+"double", strings.NewReader("1"))
		request.RemoteAddr = remote
		request.Header.Set("Authorization", "Bearer "+testToken)
		response := httptest.NewRecorder()
		newTestServer(new(int)).ServeHTTP(response, request)
		if response.Code != expected {
			t.Errorf("a request from %s got status %d, expected %d", remote, response.Code, expected)
		}
	}
}

// Linux would choose the subnet's primary address, here 127.0.0.1.
func TestClientConnectsFromTheServersAddress(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.2:0")
	if err != nil {
		t.Skipf("no secondary loopback address: %v", err)
	}
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		http.Error(writer, "source "+request.RemoteAddr, http.StatusConflict)
	}))
	defer server.Listener.Close()
	server.Listener = listener
	server.Start()
	defer server.Close()
	if _, err := double.Call(t.Context(), &Client{server.URL, testToken}, new(1)); err == nil || !strings.Contains(err.Error(), "source 127.0.0.2:") {
		t.Errorf("the error is %v, expected the source 127.0.0.2", err)
	}
}

func TestOperationRunsOnlyAfterItsRecord(t *testing.T) {
	var callCount int
	var events []Event
	operations := newTestServer(&callCount)
	operations.SetRecorder(func(event *Event) error {
		if events = append(events, *event); len(events) == 1 {
			return errors.New("the disk is full")
		}
		return nil
	})
	server := httptest.NewServer(operations)
	defer server.Close()
	client := &Client{server.URL, testToken}
	if _, err := double.Call(t.Context(), client, new(1)); err == nil || !strings.Contains(err.Error(), "nothing was changed") || callCount != 0 {
		t.Fatalf("an operation without a record ran %d times, with the error %v", callCount, err)
	}
	if _, err := double.Call(t.Context(), client, new(21)); err != nil || len(events) != 3 {
		t.Fatalf("the events are %+v with the error %v, expected 3", events, err)
	}
	if started, finished := events[1], events[2]; *started.Message.(*int) != 21 || *finished.Message.(*int) != 42 || finished.Operator != describeOperator() {
		t.Errorf("the events are %+v and %+v, expected the request, the reply and the operator", started, finished)
	}
}
