package e2e

import (
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"testing"

	"heliotrope.example/mtca/internal/config"
	"heliotrope.example/mtca/internal/devcluster"
	"heliotrope.example/mtca/internal/testcluster"
	"heliotrope.example/mtca/internal/testutil"
)

// isolationFlags contains the arguments of unshare that testdata/run-in-network.sh needs.
var isolationFlags = []string{"--map-root-user", "--mount", "--net", "--pid", "--mount-proc", "--kill-child"}

func TestDeploymentPage(t *testing.T) {
	t.Parallel()
	archive, blocks := prepareDeployment(t)
	if output := runDeployment(t, archive, blocks); !strings.Contains(output, "standalone.pem: valid") {
		t.Fatalf("the page's commands verified no certificate:\n%s", output)
	}
}

// prepareDeployment returns a directory with the layout of an unpacked release archive, and the sh blocks of
// docs/operation/deployment.md. The directory also contains the network's root zone, which includes records.
func prepareDeployment(t *testing.T, records ...string) (archive string, blocks []string) {
	for _, program := range []string{"ip", "nsenter", "unbound"} {
		testutil.RequireProgram(t, program)
	}
	probe := exec.Command(testutil.RequireProgram(t, "unshare"), append(isolationFlags, "ip", "link", "add", "type", "veth")...)
	if output, err := probe.CombinedOutput(); err != nil {
		testutil.SkipUnlessCI(t, "this user cannot create network namespaces: %v: %s", err, output)
	}

	archive = t.TempDir()
	testutil.RequireNoError(t, os.CopyFS(filepath.Join(archive, "deploy"), os.DirFS("../deploy")))
	testutil.RequireNoError(t, os.Symlink(testcluster.BuildProgram(t, "mtca"), filepath.Join(archive, "mtca")))
	trustAnchor, zoneText := testutil.SignZone(".", append(records, ". NS root-server.example.net.", "root-server.example.net. A 11.0.0.2",
		"www.example.com. A 11.0.0.1", `example.com. CAA 0 issue "example.com"`)...)
	testutil.RequireNoError(t, os.WriteFile(filepath.Join(archive, "root.key"), []byte(trustAnchor+"\n"), 0o644))
	testutil.RequireNoError(t, os.WriteFile(filepath.Join(archive, "root.zone"), []byte(zoneText), 0o644))
	for _, block := range regexp.MustCompile("(?s)```sh\n(.*?)```").FindAllStringSubmatch(readText(t, "../docs/operation/deployment.md"), -1) {
		blocks = append(blocks, block[1])
	}
	return archive, blocks
}

// runDeployment runs blocks in archive, on the administrator's machine of a network without a route out.
func runDeployment(t *testing.T, archive string, blocks []string) (output string) {
	testutil.RequireNoError(t, os.WriteFile(filepath.Join(archive, "page.sh"), []byte(strings.Join(blocks, "")), 0o644))
	runner, err := filepath.Abs("testdata/run-in-network.sh")
	testutil.RequireNoError(t, err)
	return runProgram(t, archive, "unshare", append(isolationFlags, runner, "page.sh")...)
}

func TestKubernetesClusterFileIsAccepted(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	runProgram(t, "..", testcluster.BuildProgram(t, "mtca"), "init", "--cluster", "deploy/kubernetes/cluster.toml", "--out", directory)
	settings, err := config.LoadNode(filepath.Join(directory, "frontend-2", "node.toml"))
	testutil.RequireNoError(t, err)
	if expected := (config.Listen{Public: ":8080", Internal: ":7400", Status: ":8400"}); !reflect.DeepEqual(settings.Listen, expected) {
		t.Errorf("frontend-2 listens on %+v, but the manifests use %+v", settings.Listen, expected)
	}
}

func TestSystemdUnitIsValid(t *testing.T) {
	t.Parallel()
	unit := strings.ReplaceAll(readText(t, "../deploy/systemd/mtca@.service"), "/usr/local/bin/mtca", testcluster.BuildProgram(t, "mtca"))
	directory := t.TempDir()
	testutil.RequireNoError(t, os.WriteFile(filepath.Join(directory, "mtca@.service"), []byte(unit), 0o644))
	if output := runProgram(t, directory, "systemd-analyze", "verify", "./mtca@.service"); strings.Contains(output, "mtca@") {
		t.Error(output)
	}
}

func TestShellScriptsPassShellcheck(t *testing.T) {
	t.Parallel()
	scripts, err := filepath.Glob("../scripts/*.sh")
	testutil.RequireNoError(t, err)
	runProgram(t, ".", "shellcheck", append(scripts, "../.ci/run", "testdata/run-in-network.sh", "testdata/public-subscriber.sh")...)
}

func TestAlertRulesFire(t *testing.T) {
	t.Parallel()
	runProgram(t, "../deploy/prometheus", "promtool", "test", "rules", "alerts_test.yml")
}

// fetchMetrics returns the Prometheus exposition of node.
func fetchMetrics(t *testing.T, node devcluster.Node) string {
	t.Helper()
	return string(fetchBody(t, http.DefaultClient, node.GetMetricsURL()))
}

func TestAlertRulesUseExistingMetrics(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, "--shards", "1")
	obtainCertificate(t, cluster.NewSubscriber(t), "metrics.test")
	names := regexp.MustCompile(`mtca_\w+`).FindAllString(readText(t, "../deploy/prometheus/alerts.yml"), -1)
	// A metric with labels appears when its first series does.
	testutil.WaitUntil(t, testcluster.Timeout, func() error {
		for _, node := range cluster.Nodes {
			exposition := fetchMetrics(t, node)
			names = slices.DeleteFunc(names, func(name string) bool {
				return regexp.MustCompile(`(?m)^` + name + `\W`).MatchString(exposition)
			})
		}
		if len(names) > 0 {
			return fmt.Errorf("no node exports %q", names)
		}
		return nil
	})
}
