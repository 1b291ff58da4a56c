package mirror

import (
	"errors"
	"testing"

	"heliotrope.example/mtca/mtc"
)

func TestFailedSubtreeSignatureIsNotKept(t *testing.T) {
	checkpoint, callCount := newCosignedCheckpoint(new(mtc.SignedCheckpoint)), 0
	sign := func() ([]byte, error) {
		if callCount++; callCount == 1 {
			return nil, errors.New("the token fails")
		}
		return []byte("signature"), nil
	}
	for attempt := range 3 {
		if _, err := checkpoint.memoize(mtc.Subtree{End: 1}, sign)(); (err != nil) != (attempt == 0) {
			t.Errorf("attempt %d has the error %v, expected one only in the first", attempt, err)
		}
	}
	if callCount != 2 {
		t.Errorf("the key was used %d times, expected 2", callCount)
	}
}
