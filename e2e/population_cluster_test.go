package e2e

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"heliotrope.example/mtca/internal/config"
	"heliotrope.example/mtca/internal/devcluster"
	"heliotrope.example/mtca/internal/provision"
	"heliotrope.example/mtca/internal/testcluster"
	"heliotrope.example/mtca/internal/testutil"
)

// formatTestClusterFile returns a cluster file without development mode, whose addresses are loopback ports from basePort on.
func formatTestClusterFile(basePort int) string {
	port := basePort + 10
	nextMachine := func(keys ...string) string {
		var members []string
		for _, key := range append(keys, "status_listen") {
			port++
			members = append(members, fmt.Sprintf("%s = '127.0.0.1:%d'", key, port))
		}
		return strings.Join(members, ", ")
	}
	listReplicas := func() string {
		return fmt.Sprintf("[{%s}, {%s}, {%s}]", nextMachine("address"), nextMachine("address"), nextMachine("address"))
	}
	var mirrors []string
	for number := 1; number <= 5; number++ {
		publicPort := port + 1
		mirrors = append(mirrors, fmt.Sprintf("{id = '32473.2.%d', url = 'http://127.0.0.1:%d', %s}", number, publicPort, nextMachine("public_listen")))
	}
	return fmt.Sprintf(`version = 1
frontends = [{public_listen = '127.0.0.1:%[1]d', %[5]s}]
readers = [{public_listen = '127.0.0.1:%[2]d', %[6]s}, {%[7]s}]
shards = [{replicas = %[8]s}]
wal_archives = [{%[9]s}]
mirrors = [%[10]s]
ca.id = '32473.1'
acme = {url = 'https://localhost:%[1]d', caa_identity = 'heliotrope.test'}
log.url = 'http://127.0.0.1:%[2]d'
validation = {resolvers = ['127.0.0.1:%[3]d'], http01_port = %[4]d, allowed_ranges = ['127.0.0.0/8']}
policy.allowed_suffixes = ['test']
sequencer.replicas = %[11]s
`, basePort, basePort+1, basePort+2, basePort+3, nextMachine("address"), nextMachine("address"), nextMachine("address", "public_listen"),
		listReplicas(), nextMachine("address"), strings.Join(mirrors, ", "), listReplicas())
}

func TestPopulationOfAClusterFileIsRenewed(t *testing.T) {
	t.Parallel()
	basePort, clusterPath := testutil.ReservePorts(t), filepath.Join(t.TempDir(), "cluster.toml")
	program, simulator := testcluster.BuildProgram(t, "mtca"), testcluster.BuildProgram(t, "mtca-sim")
	writeText(t, clusterPath, "data_root = '"+t.TempDir()+"'\n"+formatTestClusterFile(basePort))
	output, err := exec.Command(simulator, "populate", "--cluster", clusterPath, "--out", t.TempDir(), "--size=10", "--program", program).CombinedOutput()
	if err == nil || !strings.Contains(string(output), "no data_root") {
		t.Errorf("populate with data_root ended with %v, expected a rejection:\n%s", err, output)
	}

	writeText(t, clusterPath, formatTestClusterFile(basePort))
	directory := createPopulation(t, 500, "--cluster", clusterPath, "--plan")
	for _, group := range []string{"shard-1", "sequencer"} {
		runProgram(t, "", simulator, "populate", "--out", directory, "--groups", group)
	}
	for group, expected := range map[string]string{"shard-1": "is not empty", "shard-2": "unknown"} {
		output, err = exec.Command(simulator, "populate", "--out", directory, "--groups", group).CombinedOutput()
		if err == nil || !strings.Contains(string(output), expected) {
			t.Errorf("populate of %s ended with %v, expected %q:\n%s", group, err, expected, output)
		}
	}
	endpoints := testutil.Must(devcluster.DescribeCluster(testutil.Must(config.LoadCluster(filepath.Join(directory, provision.RecordFile))), directory, program))
	for _, node := range endpoints.Nodes {
		process := testutil.Must(devcluster.StartProcess(node.Command, node.LogFile))
		t.Cleanup(func() { process.Stop(testcluster.Timeout) })
	}
	testutil.WaitUntil(t, testcluster.Timeout, func() error {
		for _, status := range devcluster.CollectStatuses(t.Context(), endpoints.Nodes) {
			if !status.Ready && status.Role != config.RoleFrontend { // A frontend waits for the load's resolver.
				return fmt.Errorf("%s is not ready: %s", status.Name, status.Reason)
			}
		}
		return nil
	})
	report := runProgram(t, "", simulator, "load", "--population", directory, "--storm-mix", "--renewal-fraction=1", "--hang-fraction=0", "--fail-fraction=0",
		"--rate=30", "--warm-up=1s", "--duration=2s", "--retry", "--order-timeout=90s", "--directory", endpoints.ACMEDirectory, "--tls-root", endpoints.TLSRoot,
		"--trust", endpoints.TrustConfig, "--dns-listen", endpoints.Resolver, fmt.Sprint("--http01-listen=127.0.0.1:", endpoints.HTTP01Port))
	if !regexp.MustCompile(`(?m)^orders +[1-9]\d* issued;(.|\n)*^renewals +[1-9]`).MatchString(report) {
		t.Errorf("the report has no renewals, or other outcomes:\n%s", report)
	}
}
