package testutil

import (
	"cmp"
	"testing"
)

type outcomeRecorder struct {
	testing.TB
	outcome string // of the first call, which would have ended a real test
}

func (r *outcomeRecorder) Fatalf(string, ...any) { r.outcome = cmp.Or(r.outcome, "failed") }
func (r *outcomeRecorder) Skipf(string, ...any)  { r.outcome = cmp.Or(r.outcome, "skipped") }

func TestMissingVectorFailsInCIAndSkipsElsewhere(t *testing.T) {
	for value, expected := range map[string]string{"true": "failed", "": "skipped"} {
		t.Setenv("CI", value)
		recorder := &outcomeRecorder{TB: t}
		if FindVector(recorder, "absent-vector"); recorder.outcome != expected {
			t.Errorf("with CI=%q the outcome is %q, expected %q", value, recorder.outcome, expected)
		}
	}
}
