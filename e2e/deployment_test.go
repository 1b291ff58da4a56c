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

// failureScript follows the deployment page. One machine dies, a second one restarts, and no operator steps in.
const failureScript = `
for number in 1 2; do ssh "root@node$number.ca.example.com" 'kill -KILL $(cat mtca@*.pid)'; done
for node in sequencer-2 shard-1-2; do
  ssh root@node2.ca.example.com "while kill -0 \$(cat mtca@$node.pid); do sleep 0.1; done; systemctl enable --now mtca@$node"
done
for port in 8400 8410; do
  ssh root@node2.ca.example.com "curl --fail --silent --retry 90 --retry-delay 1 --retry-all-errors http://127.0.0.1:$port/ready"
done
ssh root@edge1.ca.example.com mtca status --config /etc/mtca/frontend-1/node.toml --wait 90s --require issuing
ssh root@www.example.com 'rm -r www.example.com &&
  mtca request --directory https://acme.example.com/directory --tls-root tls-root.pem www.example.com &&
  mtca verify --trust trust.json --name www.example.com www.example.com/standalone.pem'
`

func TestDeploymentPage(t *testing.T) {
	t.Parallel()
	for _, program := range []string{"curl", "ip", "nsenter", "unbound"} {
		testutil.RequireProgram(t, program)
	}
	isolation := []string{"--map-root-user", "--mount", "--net", "--pid", "--mount-proc", "--kill-child"}
	probe := exec.Command(testutil.RequireProgram(t, "unshare"), append(isolation, "ip", "link", "add", "type", "veth")...)
	if output, err := probe.CombinedOutput(); err != nil {
		testutil.SkipUnlessCI(t, "this user cannot create network namespaces: %v: %s", err, output)
	}

	archive := t.TempDir() // It has the layout of an unpacked release archive.
	testutil.RequireNoError(t, os.CopyFS(filepath.Join(archive, "deploy"), os.DirFS("../deploy")))
	testutil.RequireNoError(t, os.Symlink(testcluster.BuildProgram(t, "mtca"), filepath.Join(archive, "mtca")))
	var script strings.Builder
	for _, block := range regexp.MustCompile("(?s)```sh\n(.*?)```").FindAllStringSubmatch(readText(t, "../docs/deployment.md"), -1) {
		script.WriteString(block[1])
	}
	testutil.RequireNoError(t, os.WriteFile(filepath.Join(archive, "page.sh"), []byte(script.String()+failureScript), 0o644))
	runner, err := filepath.Abs("testdata/run-in-network.sh")
	testutil.RequireNoError(t, err)
	if output := runProgram(t, archive, "unshare", append(isolation, runner, "page.sh")...); strings.Count(output, "standalone.pem: valid") != 2 {
		t.Fatalf("expected a verified certificate before and after the failures:\n%s", output)
	}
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
	runProgram(t, ".", "shellcheck", append(scripts, "../.ci/run", "testdata/run-in-network.sh")...)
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
