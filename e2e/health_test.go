package e2e

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/config"
	"heliotrope.example/mtca/internal/testcluster"
	"heliotrope.example/mtca/internal/testutil"
)

// sumMetric adds the series of the metric called name on the named nodes.
func sumMetric(t *testing.T, cluster *testcluster.Cluster, name string, nodeNames ...string) (sum float64) {
	t.Helper()
	pattern := regexp.MustCompile(`(?m)^` + name + `(?:\{.*\})? (\S+)$`)
	for _, nodeName := range nodeNames {
		for _, match := range pattern.FindAllStringSubmatch(fetchMetrics(t, cluster.GetNode(nodeName)), -1) {
			sum += testutil.Must(strconv.ParseFloat(match[1], 64))
		}
	}
	return sum
}

// waitForHealth waits until mtca status, the status page and the metrics agree on state, and the first two name
// cause first. frontend-1 and sequencer-1 must run.
func waitForHealth(t *testing.T, cluster *testcluster.Cluster, state string, exitCode int, cause string) {
	t.Helper()
	expectedOutput := regexp.MustCompile(state + ":\n  [^\n]*" + regexp.QuoteMeta(cause))
	expectedPage := regexp.MustCompile(`"health":"` + state + `","problems":\[(\]|\{"text":"[^"]*` + regexp.QuoteMeta(cause) + `)`)
	testutil.WaitUntil(t, testcluster.Timeout, func() error {
		command := exec.CommandContext(t.Context(), cluster.Program, "status", "--config", cluster.GetNode("frontend-1").ConfigFile)
		output, _ := command.CombinedOutput()
		if command.ProcessState.ExitCode() != exitCode || state != "healthy" && !expectedOutput.Match(output) {
			return fmt.Errorf("mtca status ended with %v, expected %d with %q:\n%s", command.ProcessState, exitCode, expectedOutput, output)
		}
		if page := fetchBody(t, http.DefaultClient, cluster.StatusPageURL+"api/overview"); !expectedPage.Match(page) {
			return fmt.Errorf("the page has %.500s, expected %q", page, expectedPage)
		}
		metrics := fetchMetrics(t, cluster.GetNode("sequencer-1"))
		for name, expected := range map[string]bool{"can_issue": state != "not issuing", "healthy": state == "healthy"} {
			if strings.Contains(metrics, "\nmtca_cluster_"+name+" 1\n") != expected {
				return fmt.Errorf("mtca_cluster_%s is not %v in the state %q", name, expected, state)
			}
		}
		return nil
	})
}

func TestMetricShowsAFailingMirrorOfAnEmptyLog(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, "--shards=1", ed25519Flag)
	cluster.KillNodes("mirror-1")
	waitForCondition(t, "one mirror is failing", func() bool {
		return sumMetric(t, cluster, "mtca_sequencer_mirror_failing", cluster.ListNames(config.RoleSequencer)...) == 1
	})
}

func TestHealthFollowsTheSharesAndRetirementsOfCAs(t *testing.T) {
	t.Parallel()
	k := startKeyChange(t)
	k.addReserves("")
	reloadNodes(t, k.Cluster, k.activateSecondCA()...)
	k.waitUntilSecondCACanIssue()
	k.setNewShare(100)
	waitForMetric := func(name, line string) {
		waitForCondition(t, name+" has the metric "+line, func() bool { return strings.Contains(fetchMetrics(t, k.GetNode(name)), "\n"+line+"\n") })
	}
	waitForMetric("sequencer-1", "mtca_cluster_can_issue 1")
	k.StopNodes("ca-2-reader-1")
	waitForMetric("sequencer-1", "mtca_cluster_can_issue 0")
	k.StartNodes("ca-2-reader-1")
	k.WaitUntilReady()
	k.retireFirstCA()
	waitForMetric("ca-2-sequencer-1", `mtca_cluster_retired_group{group="sequencer"} 1`)
}

func TestHealthOfAnIdleClusterNamesTheCause(t *testing.T) {
	t.Parallel()
	cluster, _ := startWithPerspectives(t)
	for _, test := range []struct {
		pausedNames, state string
		exitCode           int
		cause              string
	}{
		{"mirror-1 mirror-2", "degraded", 0, "mirror 32473.2.1"},
		{"mirror-1 mirror-2 mirror-3", "not issuing", 1, "fewer than 3 mirrors"},
		{"perspective-1", "degraded", 1, "perspective-1 is unreachable"},
		{"perspective-1 perspective-2", "not issuing", 1, "no quorum without perspective-1, perspective-2"},
		{"reader-1 reader-2", "not issuing", 1, "no reader is reachable"},
		{"shard-1-1 shard-1-2", "degraded", 1, "shard-1 has no leader"},
		{"shard-1-1 shard-1-2 shard-2-1 shard-2-2", "not issuing", 1, "shard-1 has no leader"},
	} {
		t.Log("Pausing", test.pausedNames)
		cluster.SignalNodes(syscall.SIGSTOP, strings.Fields(test.pausedNames)...)
		waitForHealth(t, cluster, test.state, test.exitCode, test.cause)
		cluster.SignalNodes(syscall.SIGCONT, strings.Fields(test.pausedNames)...)
		waitForHealth(t, cluster, "healthy", 0, "")
	}

	t.Log("Pausing the resolver, which runs in mtca dev")
	cluster.Child.Supervisor.Signal(syscall.SIGSTOP)
	defer cluster.Child.Supervisor.Signal(syscall.SIGCONT)
	waitForHealth(t, cluster, "not issuing", 1, "no DNS resolver responds")
	cluster.WaitUntilReady("frontend-1", "frontend-2") // They still serve downloads and revocations.
	cluster.Child.Supervisor.Signal(syscall.SIGCONT)
	waitForHealth(t, cluster, "healthy", 0, "")

	t.Log("The mirrors stop while a reader is down.")
	cluster.KillNodes("reader-2")
	cluster.KillNodes("mirror-1", "mirror-2", "mirror-3")
	waitForHealth(t, cluster, "not issuing", 1, "fewer than 3 mirrors")
}

func TestHealthCoversADependencyThatOnlySomeNodesLose(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, "--shards", "1")
	cluster.StopNodes("frontend-2")
	replaceFile(t, filepath.Join(cluster.Directory, "frontend-2", "cluster.toml"), strings.NewReplacer(cluster.Resolver, newAddressSource(cluster)()).Replace)
	cluster.StartNodes("frontend-2")
	waitForHealth(t, cluster, "degraded", 1, "frontend-2 is not ready: no DNS resolver responds")
}

func TestFrontendDoesNotIssueUnderAReplacedPolicy(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, "--shards", "1")
	writeList := func(name, text string) { writeText(t, filepath.Join(cluster.Directory, name, "names.txt"), text) }
	writeList("frontend-1", "# none\n")
	writeList("frontend-2", "# none\n")
	updateCluster(t, cluster, func(settings *config.Cluster) { settings.Policy.BlockedNamesFile = "names.txt" })
	reloadNodes(t, cluster, "frontend-1", "frontend-2")
	waitForHealth(t, cluster, "degraded", 0, "different versions of the cluster file")
	reloadNodes(t, cluster, cluster.ListNames()...)
	waitForHealth(t, cluster, "healthy", 0, "")

	client := cluster.NewHTTPClient(t)
	transport := client.Transport.(*http.Transport)
	transport.DialContext = func(ctx context.Context, network, _ string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, network, cluster.FrontendAddresses[1])
	}
	subscriber := cluster.RegisterSubscriber(t, generateKey(t), client)
	issued := obtainCertificate(t, subscriber, "earlier.test")
	subscriber.Client.Retry = false
	prepared, err := subscriber.PrepareOrder(t.Context(), "bank.test")
	testutil.RequireNoError(t, err)

	t.Log("Only frontend-1 has the new list.")
	writeList("frontend-1", "bank.test\n")
	reloadNodes(t, cluster, "frontend-1")
	waitForHealth(t, cluster, "degraded", 1, "different versions of policy.blocked_names_file")
	checkEqual(t, "mismatch metric", sumMetric(t, cluster, "mtca_cluster_configuration_mismatch", "sequencer-1"), 1)

	t.Log("frontend-2 fails to load it.")
	writeList("frontend-2", "bank.test\nnot a name\n")
	checkCommandFails(t, cluster.Program, []string{"admin", "reload", "--config", cluster.GetNode("frontend-2").ConfigFile}, "line 2")
	_, err = subscriber.PrepareOrder(t.Context(), "www.bank.test")
	checkRejection(t, err, acme.ServerInternal, "current issuance policy")
	_, err = subscriber.CompleteOrder(t.Context(), prepared)
	checkRejection(t, err, acme.ServerInternal, "current issuance policy")
	_, err = subscriber.Client.DownloadCertificate(t.Context(), subscriber.Account, issued.Order.Certificate, acme.MediaTypeChain)
	testutil.RequireNoError(t, err)
	waitForHealth(t, cluster, "degraded", 1, "frontend-2 is not ready: the issuance policy was replaced")
	checkEqual(t, "failed reloads", sumMetric(t, cluster, "mtca_node_reload_failed", "frontend-1", "frontend-2"), 1)

	writeList("frontend-2", "bank.test\n")
	reloadNodes(t, cluster, "frontend-2")
	waitForHealth(t, cluster, "healthy", 0, "")
	_, err = subscriber.PrepareOrder(t.Context(), "www.bank.test")
	checkRejection(t, err, acme.RejectedIdentifier, "bank.test")

	t.Log("The cluster file of frontend-2 is unreadable.")
	clusterPath := testutil.Must(config.LoadNode(cluster.GetNode("frontend-2").ConfigFile)).Files.Cluster
	clusterText := readText(t, clusterPath)
	writeText(t, clusterPath, "[policy")
	checkCommandFails(t, cluster.Program, []string{"admin", "reload", "--config", cluster.GetNode("frontend-2").ConfigFile}, clusterPath)
	_, err = subscriber.PrepareOrder(t.Context(), "other.test")
	checkRejection(t, err, acme.ServerInternal, "current issuance policy")
	writeText(t, clusterPath, clusterText)
	reloadNodes(t, cluster, "frontend-2")

	t.Log("A failure that leaves the policy unchanged is reported, and stops nothing.")
	replaceFile(t, filepath.Join(cluster.Directory, "frontend-2", "public.key"), func(string) string { return "truncated" })
	cluster.SignalNodes(syscall.SIGHUP, "frontend-2")
	waitForHealth(t, cluster, "degraded", 1, "frontend-2 failed to reload its configuration: files.public_certificate")
	obtainCertificate(t, subscriber, "later.test")
}

func TestEachIssuanceIsCountedOnce(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, "--shards", "1")
	subscriber := cluster.NewSubscriber(t)
	issued := obtainCertificate(t, subscriber, "first.test")
	for range 4 {
		_, err := subscriber.Client.DownloadCertificate(t.Context(), subscriber.Account, issued.Order.Certificate, acme.MediaTypeChain)
		testutil.RequireNoError(t, err)
	}
	obtainCertificate(t, subscriber, "second.test")
	checkEqual(t, "issuances", sumMetric(t, cluster, "mtca_frontend_issuance_duration_seconds_count", cluster.ListNames()...), 2)
}

func TestStatusAddressRejectsForeignHostNames(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, "--shards", "1")
	for _, test := range []struct {
		host, path string
		expected   int
	}{
		{"rebound.test", "api/overview", http.StatusMisdirectedRequest}, {"rebound.test:80", "debug/pprof/", http.StatusMisdirectedRequest},
		{"rebound.test", "ready", http.StatusOK}, {"LOCALHOST:8400", "status", http.StatusOK}, {"[::1]:8400", "metrics", http.StatusOK},
	} {
		request := testutil.Must(http.NewRequestWithContext(t.Context(), http.MethodGet, cluster.StatusPageURL+test.path, nil))
		request.Host = test.host
		response, err := http.DefaultClient.Do(request)
		testutil.RequireNoError(t, err)
		response.Body.Close()
		checkEqual(t, test.host+"/"+test.path, response.StatusCode, test.expected)
	}
}
