package admin

import (
	"context"
	"errors"
	"fmt"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
)

func TestChangesAreRecordedBeforeAndAfterTheyRun(t *testing.T) {
	t.Setenv("SUDO_USER", "operator")
	const read Operation[int, int] = "read"
	var callCount int
	var recorded []string
	var recordError error
	handler := newTestServer(&callCount)
	read.HandleQuery(handler, func(_ context.Context, value *int) (*int, error) { return value, nil })
	handler.SetRecorder(func(event *Event) error {
		if !strings.HasPrefix(event.Operator, "operator as ") {
			t.Errorf("the operator is %q, expected the user of sudo", event.Operator)
		}
		recorded = append(recorded, fmt.Sprintln(event.Operation, event.Stage, callCount, event.Err != nil))
		return recordError
	})
	server := httptest.NewServer(handler)
	defer server.Close()
	client := &Client{server.URL, testToken}
	_, _ = read.Call(t.Context(), client, new(1))
	_, _ = double.Call(t.Context(), client, new(-1))
	_, _ = double.Call(t.Context(), &Client{server.URL, "other-token"}, new(1))
	if expected := []string{"double 1 0 false\n", "double 2 1 true\n", "double 0 1 true\n"}; !slices.Equal(recorded, expected) {
		t.Errorf("the events are %q, expected %q", recorded, expected)
	}
	recordError = errors.New("disk full")
	if _, err := double.Call(t.Context(), client, new(1)); err == nil || callCount != 1 {
		t.Errorf("an operation that was not recorded ended with %v after %d calls", err, callCount)
	}
}
