package frontend

import (
	"errors"
	"fmt"
	"net/http"
	"net/netip"
	"regexp"
	"strings"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/acmeclient"
	"heliotrope.example/mtca/internal/api/shardapi"
	"heliotrope.example/mtca/internal/frontend/call"
	"heliotrope.example/mtca/internal/frontend/httpsserver"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/testutil"
	"heliotrope.example/mtca/internal/validation"
)

func withPauseAfterDays(dayCount int) func(*Settings) {
	return func(settings *Settings) { settings.PauseAfterDays = dayCount }
}

// listFailingNames also renews the node's lease on owner.
func (n *testNode) listFailingNames(owner *acmeclient.Account) []FailingName {
	n.t.Helper()
	list, _, err := n.operator.fetchFailingNames(&NameSelection{Account: owner.URL})
	testutil.RequireNoError(n.t, err)
	return list.Names
}

// startStreak fails a validation of name, and waits until the node knows that.
func (n *testNode) startStreak(owner *acmeclient.Account, name string) {
	n.t.Helper()
	n.failChallenge(owner, n.createOrder(owner, newOrderRequest(name)))
	testutil.WaitUntil(n.t, time.Minute, func() error {
		_, _, err := n.operator.fetchFailingNames(&NameSelection{Account: owner.URL, Names: []string{name}})
		return err
	})
	n.listFailingNames(owner)
}

func (n *testNode) requestPage(method, url string) (status int, body string) {
	var response httpsserver.Response
	n.Serve(&httpsserver.Request{Method: method, Path: strings.TrimPrefix(url, testBaseURL), Address: netip.IPv6Loopback()}, &response)
	return response.Status, string(response.Body)
}

func TestNameIsPausedOnlyForItsAccountUntilTheLinkIsUsed(t *testing.T) {
	node, other := startNodes(t, 2, withPauseAfterDays(1))
	owner := node.registerAccount(generateKey())
	node.startStreak(owner, "a.test")
	node.startStreak(owner, "b.test")
	node.obtain(node.registerAccount(generateKey()), "a.test")
	node.obtain(owner, "www.a.test")

	err := node.postOrder(owner, newOrderRequest("a.test", "b.test", "c.test"))
	checkProblem(t, err, acme.RateLimited)
	problem, _ := errors.AsType[*acme.Problem](err)
	link := regexp.MustCompile(`https://\S+`).FindString(problem.Detail)
	if len(problem.Subproblems) != 2 || link == "" {
		t.Fatalf("the problem is %+v, expected a link and two subproblems", problem)
	}
	for _, wrong := range []string{link[:len(link)-2], link[:len(link)-32] + strings.Repeat("0", 32), link + "/", testBaseURL + pathResume + "/" + strings.Repeat("_", 16) + link[len(link)-41:]} {
		if status, body := other.requestPage(http.MethodPost, wrong); status != http.StatusNotFound {
			t.Errorf("%s: status %d, expected 404: %s", wrong, status, body)
		}
	}
	if status, body := other.requestPage(http.MethodGet, link); status != http.StatusOK || !strings.Contains(body, `<form method="post">`) {
		t.Errorf("the page has status %d, expected a form: %s", status, body)
	}
	checkProblem(t, node.postOrder(owner, newOrderRequest("a.test")), acme.RateLimited)
	for _, expected := range []int{http.StatusOK, http.StatusNotFound} {
		if status, body := other.requestPage(http.MethodPost, link); status != expected {
			t.Errorf("the form has status %d, expected %d: %s", status, expected, body)
		}
	}
	node.obtain(owner, "a.test", "b.test")
}

func TestSuccessOnAnyShardEndsAStreakAndOtherNamesCostNoCall(t *testing.T) {
	node, _ := startNodes(t, 2, withPauseAfterDays(2))
	owner, failing, first := node.registerAccount(generateKey()), node.findName("z", 0), node.findName("a", 1)
	node.startStreak(owner, failing)
	counter := node.countCalls()
	node.obtain(owner, "healthy.test")
	counter.checkCounts(t, map[uint16]int{shardapi.RecordFailure.ID(): 0, shardapi.ListStreaks.ID(): 0, shardapi.DeleteStreaks.ID(): 0})

	order := node.createOrder(owner, newOrderRequest(first, failing))
	accountShard := node.shards[testutil.Must(shardapi.ParseAccountReference(owner.URL)).Shard()]
	accountShard.interceptOnce(shardapi.DeleteStreaks.ID(), func(func() ([]byte, error)) ([]byte, error) { return nil, rpc.ErrOverloaded })
	var challenge acme.Challenge
	if _ = node.post(owner, node.findChallenge(owner, order.Authorizations[1], acme.ChallengeHTTP01).URL, struct{}{}, &challenge); challenge.Status == acme.StatusValid && len(node.listFailingNames(owner)) > 0 {
		t.Fatal("the success is stored, but the streak continues")
	}
	node.validateOrder(owner, order)
	if names := node.listFailingNames(owner); len(names) != 0 {
		t.Errorf("the failing names are %+v after a success", names)
	}
}

func TestLocalFailureStartsNoStreak(t *testing.T) {
	node, _ := startNodes(t, 1, withPauseAfterDays(1))
	owner, counter := node.registerAccount(generateKey()), node.countCalls()
	node.setValidator(scriptedValidator{validate: func(validation.Request) *acme.Problem { return call.NewUnavailable("the resolver is down") }})
	url := node.findChallenge(owner, node.createOrder(owner, newOrderRequest("a.test")).Authorizations[0], acme.ChallengeHTTP01).URL
	var challenge acme.Challenge
	if err := node.post(owner, url, struct{}{}, &challenge); err == nil && challenge.Status != acme.StatusProcessing {
		t.Errorf("the challenge is %s, expected that it stays open", challenge.Status)
	}
	counter.checkCounts(t, map[uint16]int{shardapi.RecordFailure.ID(): 0})
	node.createOrder(owner, newOrderRequest("a.test"))
}

func TestPauseNeedsEnoughDaysAndEndsAfterAWeek(t *testing.T) {
	const day = 24 * time.Hour
	node, _ := startNodes(t, 1)
	for _, test := range []struct {
		pauseAfterDays, dayCount int
		age                      time.Duration
		isPaused                 bool
	}{{21, 20, 0, false}, {21, 21, 0, true}, {21, 22, 6 * day, true}, {21, 22, 7 * day, false}, {21, 21, -2 * day, false}, {0, 21, 0, false}} {
		node.changeSettings(withPauseAfterDays(test.pauseAfterDays))
		if end := node.accountHandler.pauses.FindEnd(&shardapi.FailureStreak{DayCount: test.dayCount, LastTime: time.Now().Add(-test.age).Unix()}); end.IsZero() == test.isPaused {
			t.Errorf("%+v: the pause ends at %v", test, end)
		}
	}
}

func FuzzParseResumeLink(f *testing.F) {
	f.Add(strings.TrimPrefix(urlSet{}.formatResumeLink(shardapi.AccountID{1}, &shardapi.FailureStreak{Name: "a.test"}), pathResume+"/"))
	f.Fuzz(func(t *testing.T, resource string) {
		if selection, token, ok := parseResumeLink(resource); ok {
			if formatted := fmt.Sprintf("%s/%x%x", selection.Account, selection.Hashes[0], token); !strings.EqualFold(formatted, resource) {
				t.Errorf("%q parses as %q", resource, formatted)
			}
		}
	})
}
