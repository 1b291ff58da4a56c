package e2e

import (
	"io"
	"net/http"
	"os/exec"
	"path"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/acmeclient"
	"heliotrope.example/mtca/internal/config"
	"heliotrope.example/mtca/internal/testcluster"
	"heliotrope.example/mtca/internal/testutil"
)

const pauseAtOnceSettings = "[validation]\npause_after_days = 1\n"

// pauseName fails validations of name until it is paused, and returns the link of the rejection.
func pauseName(t *testing.T, owner *account, name string) (link string) {
	solver := owner.Solver
	defer func() { owner.Solver = solver }()
	owner.Solver = acmeclient.PersistSolver{} // There is no record.
	waitForCondition(t, name+" is paused", func() bool {
		_, err := owner.PrepareOrder(t.Context(), name)
		link = findResumeLink(err.Error())
		return link != ""
	})
	return link
}

func findResumeLink(text string) string {
	return regexp.MustCompile(`https://\S+/resume/\S+`).FindString(text)
}

// The test follows "Paused names" in docs/operation/rules.md.
func TestPausedNamesUnderLoad(t *testing.T) {
	t.Parallel()
	s := startACMEServer(t, testcluster.WithSettings(t, pauseAtOnceSettings))
	checkHistory, load, ctx := startRecordedLoad(t, s.Cluster), s.StartLoad(t, false), t.Context()
	owner := s.newAccount(t)
	runChange := func(expectedCode int, expectedText string, arguments ...string) {
		t.Helper()
		runRoutineChange(t, s.Cluster, "frontend-2", expectedCode, expectedText, arguments...)
	}
	byID, byURL := "--account="+path.Base(owner.url), "--account="+owner.url

	link := pauseName(t, owner, "xn--bcher-kva.test")
	pauseName(t, owner, "*.second.test")
	s.newAccount(t).obtain(t, "xn--bcher-kva.test")
	runChange(0, "paused_until", "list-failing-names", byURL, "--name=Bücher.test.", "--json")
	runChange(1, "is not a failing name", "resume-names", byID, "--name=*.second.test", "--name=other.test")
	runChange(1, "does not exist", "resume-names", "--account=AAAAAAAAAAAAAAAA")
	runChange(1, "neither an account URL", "list-failing-names", "--account=second.test")
	runChange(0, "*.second.test", "resume-names", byID, "--name=*.second.test")
	owner.obtain(t, "*.second.test")

	_, err := owner.PrepareOrder(ctx, "xn--bcher-kva.test")
	checkRejection(t, err, acme.RateLimited, link)
	browser := s.NewHTTPClient(t)
	for _, step := range []struct {
		method, expectedText string
		expectedStatus       int
	}{{http.MethodGet, "xn--bcher-kva.test", http.StatusOK}, {http.MethodPost, "are resumed", http.StatusOK}, {http.MethodGet, "used or outdated", http.StatusNotFound}} {
		response, err := browser.Do(testutil.Must(http.NewRequestWithContext(ctx, step.method, link, nil)))
		testutil.RequireNoError(t, err)
		if body := string(testutil.Must(io.ReadAll(response.Body))); response.StatusCode != step.expectedStatus || !strings.Contains(body, step.expectedText) {
			t.Errorf("%+v: status %d and body %s", step, response.StatusCode, body)
		}
		testutil.RequireNoError(t, response.Body.Close())
	}
	owner.obtain(t, "xn--bcher-kva.test")
	runChange(0, "has no failing names", "resume-names", byURL)
	a := auditor{t, s.GetNode("frontend-1").ConfigFile}
	a.waitForText([]string{"--name", "*.second.test", byURL, "--event", "admin"}, "action=resume-names")
	a.waitForText([]string{byURL, "--event", "names-resumed"}, "xn--bcher-kva.test")
	a.requireNoQueries("list-failing-names")

	arguments := []string{"request", "--endpoints", filepath.Join(s.Directory, "endpoints.json"), "--out", t.TempDir(), "--dns-persist", "request.test"}
	waitForCondition(t, "mtca request prints the link", func() bool {
		output, _ := exec.CommandContext(ctx, s.Program, arguments...).CombinedOutput()
		return findResumeLink(string(output)) != ""
	})
	certificates := load.Stop()
	checkHistory(nil)
	s.WaitUntilLogged(certificates)
}

func TestPausesAndResumptionsSurviveARestore(t *testing.T) {
	t.Parallel()
	s := startACMEServer(t, "--shards=1", testcluster.WithSettings(t, pauseAtOnceSettings))
	owner, frontends := s.newAccount(t), s.ListNames(config.RoleFrontend)
	pauseName(t, owner, "resumed.test")
	restore := s.backUpShard(t, false)
	runRoutineChange(t, s.Cluster, "frontend-1", 0, "resumed.test", "resume-names", "--account="+owner.url)
	link := pauseName(t, owner, "paused.test")
	restore()
	s.KillNodes(frontends...)
	s.StartNodes(frontends...)
	s.WaitUntilReady()

	owner.Client.Retry = true
	owner.obtain(t, "resumed.test")
	owner.Client.Retry = false // It would wait out a 429.
	_, err := owner.PrepareOrder(t.Context(), "paused.test")
	checkRejection(t, err, acme.RateLimited, link)
}
