package testutil

import (
	"errors"
	"testing"
)

type failureRecorder struct {
	testing.TB
	hasFailed bool
}

func (r *failureRecorder) Errorf(string, ...any) { r.hasFailed = true }

func TestExpectFailurePassesOnlyForTheExactErrorAndSeverity(t *testing.T) {
	const latePattern = `([\d.]+)% finished within 10 s`
	nearlyAll := []Severity{{Min: 95, Max: 99}}
	for _, test := range []struct {
		violation      error
		pattern        string
		severities     []Severity
		expectedToFail bool
	}{
		{errors.New("the order was lost"), "the order was lost", nil, false},
		{nil, "the order was lost", nil, true},
		{errors.New("address already in use"), "the order was lost", nil, true},
		{errors.New("the order was lost\nand the log has forked"), "the order was lost", nil, true},
		{errors.New("the order was lost"), "the order|a log", nil, true},
		{errors.New("the order was lost"), "was lost", nil, true},
		{errors.New("the order was lost"), "", nil, true},
		{errors.New("98.2% finished within 10 s"), latePattern, nearlyAll, false},
		{errors.New("0% finished within 10 s"), latePattern, nearlyAll, true},
		{errors.New("99.5% finished within 10 s"), latePattern, nearlyAll, true},
		{errors.New("98.2% finished within 10 s"), latePattern, nil, true},
	} {
		recorder := &failureRecorder{TB: t}
		ExpectFailure(recorder, test.violation, test.pattern, test.severities...)
		if recorder.hasFailed != test.expectedToFail {
			t.Errorf("ExpectFailure(%v, %q, %v): failed = %v, expected %v", test.violation, test.pattern, test.severities, recorder.hasFailed, test.expectedToFail)
		}
	}
}
