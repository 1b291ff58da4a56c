package walarchive

import (
	"testing"

	"heliotrope.example/mtca/internal/testutil"
)

func TestScrubberOutrunsABusyLog(t *testing.T) {
	store := createCompleteArchive(t)
	archive := newTestArchive(t, store, 1)
	appendObjects(t, archive, 1, 10*scrubStepObjects)
	scrubber := archive.NewScrubber(0)
	testutil.RequireNoError(t, scrubber.Step(t.Context()))
	names := listNames(store, "log")
	store.Corrupt(names[len(names)-scrubStepObjects/2]) // The cursor has passed it.
	var err error
	for step := 0; err == nil && step < 10; step++ {
		appendObjects(t, archive, 1, 2*scrubStepObjects)
		err = scrubber.Step(t.Context())
	}
	requireErrorIs(t, err, ErrCorrupt)
}
