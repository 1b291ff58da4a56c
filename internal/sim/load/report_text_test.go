package load

import (
	"regexp"
	"strings"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/testutil"
)

func TestReportHasALineForEachMinuteAfterTheWarmUp(t *testing.T) {
	report := newReport(time.Now())
	report.WarmUpSeconds, report.DurationSeconds = 10, 70
	report.findSecond(9).Orders.addOrder(OutcomeTimeout, time.Minute)
	report.findSecond(69).Orders.addOrder(OutcomeIssued, time.Second)
	report.findSecond(70).Orders.addOrder(OutcomeIssued, 11*time.Second)
	report.findSecond(71).Orders.addOrder(OutcomeRejected, time.Second)
	for range 2 {
		report.findSecond(79).Orders.addOrder(OutcomeIssued, time.Second)
	}
	var text strings.Builder
	testutil.RequireNoError(t, report.WriteText(&text))
	if expected := `minute 1 +100.000% within 10s; 1 issued;.*\n +minute 2 +50.000% within 10s; 3 issued, 1 refused;`; !regexp.MustCompile(expected).MatchString(text.String()) {
		t.Errorf("the report does not match %q:\n%s", expected, &text)
	}
}
