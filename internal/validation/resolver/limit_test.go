package resolver

import (
	"fmt"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/testutil"
)

func TestKnownIssueBriefBacklogAfterAPathChangeStartsTheLimit(t *testing.T) {
	var controller limitController
	sample := limitSample{delay: 350 * time.Millisecond, pendingCount: 600, hasAnswer: true}
	for range 3 * time.Second / minProbeInterval {
		controller.detectOverload(sample)
	}
	sample.pendingCount *= 2
	controller.detectOverload(sample)
	var violation error
	if controller.maxCount > 0 {
		violation = fmt.Errorf("one sample of a backlog starts a limit of %d lookups", controller.maxCount)
	}
	testutil.ExpectFailure(t, violation, `one sample of a backlog starts a limit of (\d+) lookups`, testutil.Severity{Min: 400, Max: 400})
}
