package e2e

import (
	"context"
	"maps"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"heliotrope.example/mtca/internal/config"
	"heliotrope.example/mtca/internal/exclusive"
	"heliotrope.example/mtca/internal/testcluster"
	"heliotrope.example/mtca/internal/testutil"
)

// replaceFile gives the file at path the content that edit returns, until the test ends.
func replaceFile(t *testing.T, path string, edit func(content string) string) {
	t.Helper()
	original, err := os.ReadFile(path)
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, os.WriteFile(path, []byte(edit(string(original))), 0o600))
	t.Cleanup(func() { testutil.RequireNoError(t, os.WriteFile(path, original, 0o600)) })
}

// checkCommandFails runs program and checks that it exits with code 1 and prints all fragments.
func checkCommandFails(t *testing.T, program string, arguments []string, fragments ...string) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), testcluster.Timeout)
	defer cancel()
	command := exec.CommandContext(ctx, program, arguments...)
	output, _ := command.CombinedOutput()
	for _, fragment := range fragments {
		if command.ProcessState.ExitCode() != 1 || !strings.Contains(string(output), fragment) {
			t.Fatalf("%s ended with %v, expected exit status 1 and output that contains %q:\n%s", command, command.ProcessState, fragment, output)
		}
	}
}

func TestStartErrorsNameTheCauseAndChangeNothing(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, "--shards", "1")
	cluster.Child.Stop()
	files := testutil.ReadTree(t, cluster.Directory)
	getPath := func(path string) string { return filepath.Join(cluster.Directory, path) }
	replaceText := func(path, old, replacement string) func(*testing.T) {
		return func(t *testing.T) {
			replaceFile(t, getPath(path), func(content string) string { return strings.Replace(content, old, replacement, 1) })
		}
	}
	copyFiles := func(fromNode, toNode string, names ...string) func(*testing.T) {
		return func(t *testing.T) {
			for _, name := range names {
				replaceFile(t, getPath(toNode+"/"+name), func(string) string { return files[fromNode+"/"+name] })
			}
		}
	}
	// A start that fails must not even create the data directory.
	testutil.RequireNoError(t, os.RemoveAll(cluster.GetNode("sequencer-1").DataDirectory))

	for _, test := range []struct {
		name, node string
		prepare    func(*testing.T)
		expected   string
	}{
		{"mistyped node key", "sequencer-1", replaceText("sequencer-1/node.toml", "data_dir =", "datadir ="), "unknown key datadir"},
		{"mistyped cluster key", "sequencer-1", replaceText("sequencer-1/cluster.toml", "mirror_quorum =", "mirror_qorum ="), "unknown key ca.mirror_qorum"},
		{"mirror key as CA key", "sequencer-1", copyFiles("mirror-1", "sequencer-1", "signing.key"), "signing.key is not the key of cosigner 32473.1"},
		{"key of another mirror", "mirror-2", copyFiles("mirror-1", "mirror-2", "signing.key"), "does not match mirror.public_key"},
		{"certificate as key", "sequencer-1", replaceText("sequencer-1/node.toml", "'signing.key'", "'node.toml'"), "files.signing_key"},
		{"TLS key of another node", "sequencer-1", copyFiles("sequencer-2", "sequencer-1", "internal.key"), "private key does not match public key"},
		{"TLS certificate of another role", "sequencer-1", copyFiles("reader-1", "sequencer-1", "internal.key", "internal.pem"), `for the role ["reader"]`},
		{"key that others can read", "sequencer-1", func(t *testing.T) {
			testutil.RequireNoError(t, os.Chmod(getPath("sequencer-1/signing.key"), 0o644))
			t.Cleanup(func() { testutil.RequireNoError(t, os.Chmod(getPath("sequencer-1/signing.key"), 0o600)) })
		}, "has mode 0644"},
		{"port in use", "sequencer-1", func(t *testing.T) {
			settings, err := config.LoadNode(cluster.GetNode("sequencer-1").ConfigFile)
			testutil.RequireNoError(t, err)
			listener, err := net.Listen("tcp", settings.Listen.Internal)
			testutil.RequireNoError(t, err)
			t.Cleanup(func() { listener.Close() })
		}, "address already in use"},
		{"locked data directory", "shard-1-1", func(t *testing.T) {
			lock, err := exclusive.LockDirectory(cluster.GetNode("shard-1-1").DataDirectory)
			testutil.RequireNoError(t, err)
			t.Cleanup(func() { lock.Close() })
		}, "is locked by another running process"},
		{"data directory of another replica", "shard-1-1", replaceText("shard-1-1/node.toml", "'data'", "'../shard-1-2/data'"), `belongs to another node, shard "shard-1-2"`},
		{"data directory of another CA", "shard-1-1", replaceText("shard-1-1/data/owner.json", `","checksum":"`, `00","checksum":"00`), "belongs to another node"},
		{"directory with other files", "shard-1-1", replaceText("shard-1-1/node.toml", "'data'", "'../provisioning'"), "not a node's data directory"},
	} {
		t.Run(test.name, func(t *testing.T) {
			test.prepare(t)
			before := testutil.ReadTree(t, cluster.Directory)
			checkCommandFails(t, cluster.Program, cluster.GetNode(test.node).Command[1:], test.expected)
			if !maps.Equal(testutil.ReadTree(t, cluster.Directory), before) {
				t.Error("the failed start changed a file")
			}
		})
	}
}

func TestRunningClusterRejectsBadChanges(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, "--shards", "1")
	node := cluster.GetNode("frontend-1")
	reload := []string{"admin", "reload", "--config", node.ConfigFile}
	t.Run("second supervisor", func(t *testing.T) {
		checkCommandFails(t, cluster.Program, []string{"dev", "--data-dir", cluster.Directory}, "is locked by another running process")
	})
	t.Run("reload of a broken key", func(t *testing.T) {
		replaceFile(t, filepath.Join(cluster.Directory, node.Name, "public.key"), func(string) string { return "truncated" })
		checkCommandFails(t, cluster.Program, reload, "public.key")
	})
	t.Run("reload of a setting that needs a restart", func(t *testing.T) {
		replaceFile(t, node.ConfigFile, strings.NewReplacer("gc_headroom_mib = ", "gc_headroom_mib = 1", "'INFO'", "'WARN'").Replace)
		if output := cluster.RunCommand(reload...); !strings.HasSuffix(output, "at the next restart: gc_headroom_mib\n") {
			t.Errorf("the output is %q, expected it to list gc_headroom_mib alone", output)
		}
	})
	cluster.StopNodes("frontend-2")
	obtainCertificate(t, cluster.NewSubscriber(t), "unaffected.test")
}
