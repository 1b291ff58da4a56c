package e2e

import (
	"cmp"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"io"
	"net/http"
	"os"
	"os/exec"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"heliotrope.example/mtca/internal/testutil"
)

func checkEqual[T comparable](t *testing.T, description string, actual, expected T) {
	t.Helper()
	if actual != expected {
		t.Fatalf("%s: %v, expected %v", description, actual, expected)
	}
}

func readText(t *testing.T, path string) string {
	t.Helper()
	content, err := os.ReadFile(path)
	testutil.RequireNoError(t, err)
	return string(content)
}

func writeText(t *testing.T, path, text string) {
	t.Helper()
	testutil.RequireNoError(t, os.WriteFile(path, []byte(text), 0o600))
}

// runProgram runs an external program in directory, fails the test unless it succeeds, and returns all its output.
func runProgram(t *testing.T, directory, program string, arguments ...string) string {
	t.Helper()
	command := exec.CommandContext(t.Context(), testutil.RequireProgram(t, program), arguments...)
	command.Dir = directory
	output, err := command.CombinedOutput()
	if err != nil {
		t.Fatalf("%s: %v\n%s", command, err, output)
	}
	return string(output)
}

func fetchBody(t *testing.T, client *http.Client, url string) []byte {
	t.Helper()
	response, err := client.Get(url)
	testutil.RequireNoError(t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	testutil.RequireNoError(t, err)
	return body
}

func generateKey(t *testing.T) *ecdsa.PrivateKey {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	testutil.RequireNoError(t, err)
	return key
}

// listCPUs returns the CPUs on which this process may run, for taskset.
func listCPUs(t *testing.T) (cpus []string) {
	testutil.RequireProgram(t, "taskset")
	list := regexp.MustCompile(`Cpus_allowed_list:\s*(\S+)`).FindStringSubmatch(readText(t, "/proc/self/status"))[1]
	for interval := range strings.SplitSeq(list, ",") {
		first, last, _ := strings.Cut(interval, "-")
		for cpu := testutil.Must(strconv.Atoi(first)); cpu <= testutil.Must(strconv.Atoi(cmp.Or(last, first))); cpu++ {
			cpus = append(cpus, strconv.Itoa(cpu))
		}
	}
	return cpus
}
