package e2e

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"heliotrope.example/mtca/internal/api/nodeapi"
	"heliotrope.example/mtca/internal/config"
	"heliotrope.example/mtca/internal/devcluster"
	"heliotrope.example/mtca/internal/secretfile"
	"heliotrope.example/mtca/internal/sim/chaos"
	"heliotrope.example/mtca/internal/testcluster"
	"heliotrope.example/mtca/internal/testlog"
	"heliotrope.example/mtca/internal/testutil"
	"heliotrope.example/mtca/logclient"
	"heliotrope.example/mtca/mtc"
	"heliotrope.example/mtca/verify"
)

const tokenPIN = "pin-of-the-test"

// softToken is a software token behind testdata/faulty_token.c.
type softToken struct {
	t                  *testing.T
	program, directory string
	flags              []string // of mtca-pkcs11, for the real module
	libraryPath        string   // the variable for the dynamic linker, which it reads when a process starts
}

func newSoftToken(t *testing.T) *softToken {
	t.Helper()
	compiler := testutil.RequireProgram(t, "gcc")
	s := &softToken{t: t, program: testcluster.BuildProgram(t, "mtca-pkcs11"), directory: t.TempDir(), libraryPath: "LD_LIBRARY_PATH="}
	runProgram(t, ".", compiler, "-shared", "-fPIC", "-o", s.getPath("module.so"), "testdata/faulty_token.c")
	testutil.RequireNoError(t, os.Mkdir(s.getPath("tokens"), 0o700))
	s.setPIN(tokenPIN)
	return s
}

// newSoftHSMToken returns a token that has Ed25519.
func newSoftHSMToken(t *testing.T) *softToken {
	t.Helper()
	utility, s := testutil.RequireProgram(t, "softhsm2-util"), newSoftToken(t)
	writeText(t, s.getPath("softhsm2.conf"), "directories.tokendir = "+s.getPath("tokens")+"\n")
	variable := "SOFTHSM2_CONF=" + s.getPath("softhsm2.conf")
	runProgram(t, ".", "env", variable, utility, "--init-token", "--free", "--label", "token", "--pin", tokenPIN, "--so-pin", "officer-pin")
	s.flags = []string{"--env", variable, "--env", "REAL_MODULE=/usr/lib/softhsm/libsofthsm2.so"}
	return s
}

// newNSSToken returns a token that has ML-DSA.
func newNSSToken(t *testing.T) *softToken {
	t.Helper()
	module := os.Getenv("NSS_SOFTOKEN_MODULE")
	if module == "" {
		testutil.SkipUnlessCI(t, "NSS_SOFTOKEN_MODULE does not name a libsoftokn3.so with ML-DSA; see .ci/run")
	}
	utility, s := testutil.RequireProgram(t, "certutil"), newSoftToken(t)
	runProgram(t, ".", utility, "-N", "-d", "sql:"+s.getPath("tokens"), "-f", s.getPath("pin"))
	s.libraryPath += filepath.Dir(module)
	s.flags = []string{"--env", "REAL_MODULE=" + module, "--parameters", fmt.Sprintf("configdir='sql:%s' dbTokenDescription='token'", s.getPath("tokens"))}
	return s
}

func (s *softToken) getPath(name string) string { return filepath.Join(s.directory, name) }

func (s *softToken) setPIN(pin string) {
	testutil.RequireNoError(s.t, os.WriteFile(s.getPath("pin"), []byte(pin+"\r\n"), 0o600))
}

// setFault takes one of the faults of the module, or "".
func (s *softToken) setFault(fault string) { writeText(s.t, s.getPath("fault"), fault) }

// listArguments returns a command of mtca-pkcs11 for the key with label, which writes the file of that name.
func (s *softToken) listArguments(command, label string, flags ...string) []string {
	return slices.Concat([]string{
		command, "--module", s.getPath("module.so"), "--token", "token", "--label", label, "--pin-file", s.getPath("pin"), "--program", s.program,
		"--env", "FAULT_FILE=" + s.getPath("fault"), "--env", s.libraryPath, "--out", s.getPath(label),
	}, s.flags, flags)
}

// createKeyFile returns the path of the file that a command writes.
func (s *softToken) createKeyFile(command, label string, flags ...string) string {
	s.t.Helper()
	runProgram(s.t, ".", "env", append([]string{s.libraryPath, s.program}, s.listArguments(command, label, flags...)...)...)
	return s.getPath(label)
}

const ed25519Flag = "--signature-scheme=ed25519-padded"

func TestTokenCommands(t *testing.T) {
	t.Parallel()
	token := newSoftHSMToken(t)
	checkFails := func(arguments []string, expected string) {
		t.Helper()
		checkCommandFails(t, token.program, arguments, expected)
		if _, err := os.Stat(token.getPath(arguments[6])); err == nil {
			t.Errorf("%v has failed, but left a key file", arguments)
		}
	}
	path := token.createKeyFile("generate", "ca", ed25519Flag)
	generated := readText(t, path)
	if strings.Contains(generated, tokenPIN) {
		t.Errorf("the key file holds the PIN:\n%s", generated)
	}
	checkCommandFails(t, token.program, token.listArguments("generate", "ca", ed25519Flag), "file exists")
	testutil.RequireNoError(t, os.Remove(path))
	checkFails(token.listArguments("generate", "ca", ed25519Flag), `already has a private key with the label "ca"`)
	checkFails(token.listArguments("describe", "other", ed25519Flag), `found 0 public keys with the label "other"`)
	checkFails(token.listArguments("generate", "other"), "the token generates no key for ml-dsa-44")
	token.setFault("wrong")
	checkFails(token.listArguments("describe", "ca", ed25519Flag), "wrong signature")
	token.setFault("")
	token.setPIN("another-pin")
	checkFails(token.listArguments("describe", "ca", ed25519Flag), "rejects the PIN")
	token.setPIN(tokenPIN)
	checkEqual(t, "key file of describe", readText(t, token.createKeyFile("describe", "ca", ed25519Flag)), generated)
}

func TestMirrorKeyOfMLDSAInToken(t *testing.T) {
	t.Parallel()
	token, program, directory := newNSSToken(t), testcluster.BuildProgram(t, "mtca"), t.TempDir()
	key := testutil.Must(mtc.GenerateKey(mtc.SchemeMLDSA44))
	keyFile, caFile := filepath.Join(directory, "signing.key"), filepath.Join(directory, "ca.der")
	testutil.RequireNoError(t, os.WriteFile(keyFile, testutil.Must(secretfile.MarshalPrivateKey(key)), 0o600))
	writeText(t, caFile, testlog.NewCA(t, mtc.SchemeMLDSA44).Trust.CACertificate)
	listArguments := func(keyFile string) []string {
		return []string{"init-mirror", "--id", "32473.7", "--ca-certificate", caFile, "--ca-url", "http://127.0.0.1:1", "--key-file", keyFile, "--out", t.TempDir()}
	}
	output := runProgram(t, ".", program, listArguments(token.createKeyFile("import", "mirror", "--key", keyFile))...)
	if expected := testutil.Must(config.NewPublicKey(key.Public())); !strings.Contains(output, string(expected)) {
		t.Errorf("init-mirror printed %q, expected the public key of the imported key", output)
	}
	checkCommandFails(t, program, listArguments(newSoftHSMToken(t).createKeyFile("generate", "mirror", ed25519Flag)), "expected the CA's signature scheme ml-dsa-44")
}

func TestCAKeyGeneratedInAToken(t *testing.T) {
	t.Parallel()
	token := newNSSToken(t)
	cluster := testcluster.Start(t, "--shards=1", "--frontends=1", testcluster.WithSettings(t, fmt.Sprintf("[ca]\nkey_file = %q\n", token.createKeyFile("generate", "ca"))))
	for _, name := range cluster.ListNames(config.RoleSequencer) {
		checkEqual(t, "key file of "+name, readText(t, filepath.Join(filepath.Dir(cluster.GetNode(name).ConfigFile), "signing.key")), readText(t, token.getPath("ca")))
	}
	endpoints, out := "--endpoints="+filepath.Join(cluster.Directory, devcluster.EndpointsFile), t.TempDir()
	cluster.RunCommand("request", endpoints, "--out", out, "token.test") // It verifies the CA's cosignature.
	cluster.RunCommand("revoke", endpoints, "--key", out+"/key.pem", out+"/standalone.pem")
	verifier, client := cluster.NewVerifier(t), testutil.Must(logclient.New(cluster.LogURL, nil))
	waitForCondition(t, "the token has signed the revocation", func() bool {
		snapshot, err := client.UpdateSnapshot(t.Context(), verifier.Policy(), nil, logclient.SnapshotOptions{})
		if err != nil || verifier.SetSnapshot(snapshot) != nil {
			return false
		}
		_, err = testcluster.VerifyPEM(verifier, []byte(readText(t, out+"/standalone.pem")), "token.test")
		return errors.Is(err, verify.ErrRevoked)
	})
}

// waitForStatus waits until the status of node satisfies isExpected.
func (r *faultRun) waitForStatus(node devcluster.Node, description string, isExpected func(nodeapi.Status) bool) {
	r.t.Helper()
	testutil.WaitUntil(r.t, testcluster.Timeout, func() error {
		if status := devcluster.CollectStatuses(r.t.Context(), []devcluster.Node{node})[0]; !isExpected(status) {
			return fmt.Errorf("expected that %s %s, but its status is %+v", node.Name, description, status)
		}
		return nil
	})
}

func (r *faultRun) listRole(role config.Role) []devcluster.Node {
	return slices.DeleteFunc(slices.Clone(r.Endpoints.Nodes), func(node devcluster.Node) bool { return node.Role != role })
}

func (r *faultRun) waitForSequencerLeader() (leader devcluster.Node) {
	r.t.Helper()
	waitForCondition(r.t, "the sequencer has a ready leader", func() bool {
		replicas := r.listGroup("sequencer")
		index := slices.IndexFunc(devcluster.CollectStatuses(r.t.Context(), replicas), func(status nodeapi.Status) bool { return status.Ready && status.Leader })
		leader = replicas[max(index, 0)]
		return index >= 0
	})
	return leader
}

func TestTokenOutagesUnderLoad(t *testing.T) {
	t.Parallel()
	tokens := map[string]*softToken{}
	for _, name := range []string{"sequencer-1", "sequencer-2", "sequencer-3", "mirror-1"} {
		tokens[name] = newSoftHSMToken(t)
	}
	result := recordFaultRunWith(t, chaos.Config{DevFlags: []string{ed25519Flag}}, func(r *faultRun) {
		replicas, mirror := r.listGroup("sequencer"), r.listRole(config.RoleMirror)[0]
		holders := append(slices.Clone(replicas), mirror)
		for _, node := range holders {
			keyFile := filepath.Join(filepath.Dir(node.ConfigFile), "signing.key")
			testutil.RequireNoError(t, os.Rename(tokens[node.Name].createKeyFile("import", "key", "--key", keyFile), keyFile))
			r.repairFaults(r.injectFault("stop", node.Name))
			r.waitForStatus(node, "is ready", func(status nodeapi.Status) bool { return status.Ready })
		}
		r.waitUntilIssuing()

		for _, fault := range []struct{ name, reason string }{{"hang", "no answer within"}, {"wrong", "the token returned a wrong signature"}, {"crash", ""}} {
			leader := r.waitForSequencerLeader()
			countLeaderChanges := func() int {
				return len(regexp.MustCompile(`"leader changed".*"leader":[1-9]`).FindAllString(readText(t, filepath.Join(filepath.Dir(leader.ConfigFile), "node.log")), -1))
			}
			changeCount := countLeaderChanges()
			t.Logf("The tokens of %s and %s have the fault %q.", leader.Name, mirror.Name, fault.name)
			for _, node := range []devcluster.Node{leader, mirror} {
				tokens[node.Name].setFault(fault.name)
			}
			for _, node := range []devcluster.Node{leader, mirror} {
				r.waitForStatus(node, "reports its token and does not lead", func(status nodeapi.Status) bool {
					return !status.Ready && !status.Leader && strings.Contains(status.Reason, `cannot sign: key "key" in token "token": `+fault.reason)
				})
				metrics := fetchMetrics(t, node)
				if !regexp.MustCompile(`(?m)^mtca_node_token_failing\{.*\} 1$`).MatchString(metrics) {
					t.Errorf("%s does not export that its token fails", node.Name)
				}
			}
			r.waitForEntries(20)
			t.Logf("The leadership has changed %d times.", countLeaderChanges()-changeCount)
			tokens[leader.Name].setFault("")
			tokens[mirror.Name].setFault("")
			r.waitUntilIssuing()
		}

		a := auditor{t, r.listRole(config.RoleFrontend)[0].ConfigFile}
		a.waitForText([]string{"--event", "node-started"}, `"token_key":"token/key"`)
		a.waitForText([]string{"--event", "token-failed"}, "the token returned a wrong signature")
		a.waitForText([]string{"--event", "token-connected"}, `"token_key":"token/key"`)

		t.Log("Without any token of the CA, orders wait. One token suffices to complete them.")
		for _, node := range replicas {
			tokens[node.Name].setFault("error")
		}
		for _, node := range replicas {
			r.waitForReason([]devcluster.Node{node}, "CKR_DEVICE_ERROR")
		}
		checkCommandFails(t, testcluster.BuildProgram(t, "mtca"), []string{"status", "--config", replicas[0].ConfigFile}, "CKR_DEVICE_ERROR")
		for _, node := range replicas[:2] {
			tokens[node.Name].setPIN("another-pin")
		}
		for _, node := range replicas[:2] {
			r.waitForReason([]devcluster.Node{node}, "rejects the PIN")
		}
		for _, node := range replicas {
			tokens[node.Name].setFault("")
		}
		r.waitForEntries(20)
		for _, node := range replicas[:2] {
			tokens[node.Name].setPIN(tokenPIN)
		}
		r.waitUntilIssuing()
		for _, node := range holders {
			log := readText(t, filepath.Join(filepath.Dir(node.ConfigFile), "node.log"))
			if strings.Contains(log, tokenPIN) || !strings.Contains(log, "the token does not sign") {
				t.Errorf("the log of %s has the PIN, or lacks the failures:\n%s", node.Name, log)
			}
		}
	}, "--rate=20", "--order-timeout=120s")
	requireEveryPromise(t, result)
	if count := result.Load.Orders.CountMisses(); count > 0 {
		t.Errorf("%d orders failed: %v", count, result.Load.Examples)
	}
}
