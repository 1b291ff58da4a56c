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

func TestExpectFailurePassesOnlyForTheStatedSymptom(t *testing.T) {
	for _, test := range []struct {
		violation      error
		symptom        string
		expectedToFail bool
	}{
		{errors.New("the order was lost"), "was lost", false},
		{nil, "was lost", true},
		{errors.New("address already in use"), "was lost", true},
		{errors.New("the order was lost"), "", true},
	} {
		recorder := &failureRecorder{TB: t}
		if ExpectFailure(recorder, test.violation, test.symptom); recorder.hasFailed != test.expectedToFail {
			t.Errorf("ExpectFailure(%v, %q): failed = %v, expected %v", test.violation, test.symptom, recorder.hasFailed, test.expectedToFail)
		}
	}
}
