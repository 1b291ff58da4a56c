package e2e

import (
	"crypto/tls"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"heliotrope.example/mtca/internal/acmeclient"
	"heliotrope.example/mtca/internal/certrequest"
	"heliotrope.example/mtca/internal/devcluster"
	"heliotrope.example/mtca/internal/inputfile"
	"heliotrope.example/mtca/internal/testcluster"
	"heliotrope.example/mtca/internal/testutil"
	"heliotrope.example/mtca/mtctls"
)

func TestRequestCommand(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, "--landmark-interval", "1s")
	endpoints := filepath.Join(cluster.Directory, devcluster.EndpointsFile)

	t.Run("both forms", func(t *testing.T) {
		out := t.TempDir()
		request := []string{"request", "--endpoints", endpoints, "--out", out, "--key-type", "mldsa44", "Bücher.test", "*.shop.test"}
		cluster.RunCommand(request...)
		if output := cluster.RunCommand(append(request, "--wait")...); !strings.Contains(output, "is current") {
			t.Errorf("the second run ordered again:\n%s", output)
		}
		snapshot := filepath.Join(out, "snapshot.json")
		testutil.WaitUntil(t, testcluster.Timeout, func() error {
			cluster.RunCommand("snapshot", "--trust", cluster.TrustConfig, "--log-url", cluster.LogURL, "--out", snapshot)
			return exec.Command(cluster.Program, "verify", "--trust", cluster.TrustConfig, "--snapshot", snapshot,
				"--name", "www.shop.test", filepath.Join(out, "landmark.pem")).Run()
		})
		cluster.RunCommand("verify", "--trust", cluster.TrustConfig, "--name", "xn--bcher-kva.test", filepath.Join(out, "standalone.pem"))
	})

	t.Run("revocation and a new key", func(t *testing.T) {
		out := t.TempDir()
		request := []string{"request", "--endpoints", endpoints, "--out", out, "--wait", "revoked.test"}
		checkRenewal := func(keepsPrevious bool, flags ...string) {
			t.Helper()
			waitForCondition(t, "the command renews", func() bool {
				return strings.Contains(cluster.RunCommand(append(request, flags...)...), "Saved the standalone")
			})
			_, err := os.Stat(filepath.Join(out, certrequest.PreviousLandmarkFile))
			checkEqual(t, "the previous certificate is kept", err == nil, keepsPrevious)
		}
		checkRenewal(false)
		checkRenewal(true, "--force")
		leaf := testutil.Must(inputfile.Load(filepath.Join(out, certrequest.StandaloneFile), acmeclient.ParseCertificates))[0]
		runSequencerCommand(cluster, "revoke", "--serial", leaf.SerialNumber.Text(16))
		checkRenewal(false)
		testutil.RequireNoError(t, os.Remove(filepath.Join(out, certrequest.KeyFile)))
		checkRenewal(false)
	})

	t.Run("revocation of the previous certificate", func(t *testing.T) {
		out := t.TempDir()
		request, previousPath := []string{"request", "--endpoints", endpoints, "--out", out, "--wait", "previous.test"}, filepath.Join(out, certrequest.PreviousLandmarkFile)
		for _, flags := range [][]string{nil, {"--force"}, nil} {
			cluster.RunCommand(append(request, flags...)...)
		}
		leaf := testutil.Must(inputfile.Load(previousPath, acmeclient.ParseCertificates))[0]
		runSequencerCommand(cluster, "revoke", "--serial", leaf.SerialNumber.Text(16))
		waitForCondition(t, "the command removes the revoked certificate", func() bool {
			cluster.RunCommand(request...)
			_, err := os.Stat(previousPath)
			return err != nil
		})
		testutil.Must(mtctls.LoadCredentials(filepath.Join(out, certrequest.KeyFile), filepath.Join(out, certrequest.StandaloneFile), previousPath))
	})

	t.Run("compromise of each key type", func(t *testing.T) {
		for _, keyType := range []string{"p384", "rsa2048", "mldsa65"} {
			out := t.TempDir()
			keyPath, certificatePath := filepath.Join(out, certrequest.KeyFile), filepath.Join(out, certrequest.StandaloneFile)
			request := []string{"request", "--endpoints", endpoints, "--out", out, "--key-type", keyType, keyType + ".test"}
			cluster.RunCommand(request...)
			rejection, _ := exec.Command(cluster.Program, "revoke", "--endpoints", endpoints, "--key", out+"/account-key.pem", certificatePath).CombinedOutput()
			checkEqual(t, string(rejection)+" names the wrong key", strings.Contains(string(rejection), "account-key.pem is not the key of"), true)
			for _, expected := range []string{"Revoked", "already revoked"} {
				output := cluster.RunCommand("revoke", "--endpoints", endpoints, "--key", keyPath, "--reason", "keyCompromise", certificatePath)
				checkEqual(t, output+" contains "+expected, strings.Contains(output, expected), true)
			}
			compromised := readText(t, keyPath)
			waitForCondition(t, "the key is replaced", func() bool {
				cluster.RunCommand(request...)
				return readText(t, keyPath) != compromised
			})
			testutil.Must(tls.LoadX509KeyPair(certificatePath, keyPath))
		}
	})

	t.Run("DNS hook", func(t *testing.T) {
		testutil.RequireProgram(t, "curl")
		hook, out := filepath.Join(t.TempDir(), "hook"), t.TempDir()
		testutil.RequireNoError(t, os.WriteFile(hook, []byte(`#!/bin/sh
[ "$1" = add ] && method=POST || method=DELETE
exec curl --fail --silent --noproxy '*' -X $method --data-raw "$3" "`+cluster.DNSControlURL+`/records/$2/TXT"
`), 0o700))
		cluster.RunCommand("request", "--directory", cluster.ACMEDirectory, "--tls-root", cluster.TLSRoot, "--dns-hook", hook, "--out", out, "hook.test")
		cluster.RunCommand("verify", "--trust", cluster.TrustConfig, "--name", "hook.test", filepath.Join(out, "standalone.pem"))
	})

	t.Run("errors", func(t *testing.T) {
		for _, c := range []struct {
			arguments, message string
			exitCode           int
		}{
			{"a.test", "--directory", 2},
			{"--directory " + cluster.LogURL + " a.test", "expected an https URL", 2},
			{"--directory " + cluster.ACMEDirectory + " *.a.test", "pass --dns-hook", 2},
			{"--directory " + cluster.ACMEDirectory + " a.test", "as --tls-root", 1},
			{"--endpoints " + endpoints + " a.invalid", "rejectedIdentifier", 1},
			{"--endpoints " + endpoints + " --http01-listen 127.0.0.1:0 a.test", "validate a.test: authorization has status \"invalid\": connection", 1},
		} {
			command := exec.Command(cluster.Program, append([]string{"request", "--out", t.TempDir()}, strings.Fields(c.arguments)...)...)
			output, _ := command.CombinedOutput()
			if exitCode := command.ProcessState.ExitCode(); exitCode != c.exitCode || !strings.Contains(string(output), c.message) {
				t.Errorf("%s: exit code %d and output %q, expected %d and %q", c.arguments, exitCode, output, c.exitCode, c.message)
			}
		}
	})
}
