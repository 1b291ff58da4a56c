package e2e

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/api/shardapi"
	"heliotrope.example/mtca/internal/config"
	"heliotrope.example/mtca/internal/secretfile"
	"heliotrope.example/mtca/internal/testcluster"
	"heliotrope.example/mtca/internal/testutil"
)

// runRoutineChange runs an admin command on a frontend, and requires its exit code and a part of its output.
func runRoutineChange(t *testing.T, cluster *testcluster.Cluster, nodeName string, expectedCode int, expectedText string, arguments ...string) {
	t.Helper()
	command := exec.CommandContext(t.Context(), cluster.Program, slices.Concat([]string{"admin"}, arguments, []string{"--config", cluster.GetNode(nodeName).ConfigFile})...)
	if output, _ := command.CombinedOutput(); command.ProcessState.ExitCode() != expectedCode || !strings.Contains(string(output), expectedText) {
		t.Errorf("%s ended with %v, expected exit status %d and %q:\n%s", arguments, command.ProcessState, expectedCode, expectedText, output)
	}
}

func TestRoutineChangesUnderLoad(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t)
	checkHistory, load, ctx := startRecordedLoad(t, cluster), cluster.StartLoad(t, false), t.Context()
	runChange := func(expectedCode int, expectedText string, arguments ...string) {
		t.Helper()
		runRoutineChange(t, cluster, "frontend-2", expectedCode, expectedText, arguments...)
	}

	limited := cluster.NewSubscriber(t)
	limitFlags := []string{"--limit=orders_per_account", "--subject=" + path.Base(limited.Account.URL)}
	runChange(0, "ticket 1", append([]string{"set-limit", "--count=1", "--comment=ticket 1"}, limitFlags...)...)
	testutil.Must(limited.ObtainCertificate(ctx, "limited-1.test"))
	_, err := limited.PrepareOrder(ctx, "limited-2.test")
	checkRejection(t, err, acme.RateLimited, "orders_per_account")
	runChange(0, "No frontend", "remove-limit", limitFlags[0], "--subject="+limited.Account.URL)
	obtainCertificate(t, limited, "limited-2.test")

	owner, keyOwner := cluster.NewSubscriber(t), cluster.NewSubscriber(t)
	ready := testutil.Must(owner.PrepareOrder(ctx, "www.xn--bcher-kva.test"))
	keyPath := filepath.Join(t.TempDir(), "leaked.pem")
	writeText(t, keyPath, string(testutil.Must(secretfile.MarshalPrivateKey(keyOwner.Key))))
	runChange(0, "xn--bcher-kva.test", "block", "--name=Bücher.test.", "--key="+keyPath)
	_, err = owner.CompleteOrder(ctx, ready)
	checkRejection(t, err, acme.RejectedIdentifier, "policy forbids")
	_, err = keyOwner.PrepareOrder(ctx, "key.test")
	checkRejection(t, err, acme.Unauthorized, "")
	runChange(0, "blocked_key", "unblock", "--name=xn--bcher-kva.test", "--key="+keyPath)
	obtainCertificate(t, keyOwner, "www.xn--bcher-kva.test")

	ready = testutil.Must(owner.PrepareOrder(ctx, "suspended.test"))
	runChange(0, "Suspended "+owner.Account.URL, "suspend-account", "--account="+path.Base(owner.Account.URL))
	_, err = owner.CompleteOrder(ctx, ready)
	checkRejection(t, err, acme.Unauthorized, "suspended")
	runChange(0, "already suspended", "suspend-account", "--account="+owner.Account.URL)
	runChange(0, "Ended", "resume-account", "--account="+owner.Account.URL)
	testutil.Must(owner.CompleteOrder(ctx, ready))

	runChange(1, "does not exist", "suspend-account", "--account=AAAAAAAAAAAAAAAA")
	runChange(1, "neither an account URL", "set-limit", limitFlags[0], "--subject=example.test", "--count=1")
	runChange(1, "is not a domain name", "set-limit", "--limit=certificates_per_domain", "--subject=not a name!", "--count=1")
	runChange(1, "the count is 0", "set-limit", limitFlags[0], limitFlags[1], "--count=0")
	runChange(2, "expected one of", "set-limit", "--limit=blocked_name", "--subject=a.test", "--count=1")
	runChange(1, "not a domain name", "block", "--name=good.test", "--name=https://bad.test/")
	runChange(2, "nothing was changed", "block", "--name=good.test", "--key="+cluster.GetNode("frontend-1").ConfigFile)
	runChange(1, "there is no rule", "unblock", "--name=good.test")
	runChange(0, `"rules": []`, "list-rules", "--json")
	certificates := load.Stop()
	checkHistory(nil)
	cluster.WaitUntilLogged(certificates)
}

func TestConcurrentRuleChangesAreAllKept(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t)
	var commands sync.WaitGroup
	for index := range 8 {
		commands.Go(func() {
			runRoutineChange(t, cluster, fmt.Sprint("frontend-", 1+index%2), 0, "Every frontend", "block", fmt.Sprintf("--name=%d.blocked.test", index))
		})
	}
	commands.Wait()
	checkEqual(t, "count of rules", strings.Count(cluster.RunCommand("admin", "list-rules", "--config", cluster.GetNode("frontend-1").ConfigFile), "blocked_name"), 8)
}

func TestRulesOutlastTheOutageOfAShard(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t)
	cluster.RetryRequests = true
	subscribers := map[uint16]*testcluster.Subscriber{} // by the shard of the account
	for len(subscribers) < 2 {
		subscriber := cluster.NewSubscriber(t)
		subscribers[testutil.Must(shardapi.ParseAccountReference(subscriber.Account.URL)).Shard()] = subscriber
	}
	listReplicas := func(group string) []string {
		return slices.DeleteFunc(cluster.ListNames(config.RoleShard), func(name string) bool { return !strings.HasPrefix(name, group+"-") })
	}
	// The second shard misses the change, and gets it from a frontend.
	cluster.KillNodes(listReplicas("shard-2")...)
	runRoutineChange(t, cluster, "frontend-1", 1, "the change is stored", "block", "--name=blocked.test")
	cluster.StartNodes(listReplicas("shard-2")...)
	cluster.WaitUntilReady()
	obtainCertificate(t, subscribers[1], "allowed.test")
	waitForCondition(t, "the second shard has the rule", func() bool {
		return len(listFilesWithText(t, cluster.GetNode("shard-2-1").DataDirectory, "blocked.test")) > 0
	})

	frontends := cluster.ListNames(config.RoleFrontend)
	cluster.KillNodes(append(listReplicas("shard-1"), frontends...)...)
	cluster.StartNodes(frontends...)
	_, err := subscribers[1].PrepareOrder(t.Context(), "www.blocked.test")
	checkRejection(t, err, acme.RejectedIdentifier, "policy forbids")
	runRoutineChange(t, cluster, "frontend-1", 1, "shard-1, which orders the changes", "block", "--name=other.test")
}

func listFilesWithText(t *testing.T, directory, text string) []string {
	return slices.DeleteFunc(listFilesWithSuffix(t, directory, ""), func(path string) bool {
		content, _ := os.ReadFile(path) // A directory or a removed file has no text.
		return !bytes.Contains(content, []byte(text))
	})
}
