package main

import (
	"encoding/json/v2"
	"encoding/pem"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/testlog"
	"heliotrope.example/mtca/internal/testutil"
	"heliotrope.example/mtca/mtc"
)

// checkCommand runs a command in this process, and checks its exit code and that its output contains each fragment.
// It returns the standard output.
func checkCommand(t *testing.T, commandLine string, expectedExitCode int, fragments ...string) string {
	t.Helper()
	directory := t.TempDir()
	stdout, stderr := testutil.Must(os.Create(filepath.Join(directory, "stdout"))), testutil.Must(os.Create(filepath.Join(directory, "stderr")))
	os.Stdout, os.Stderr, stdout, stderr = stdout, stderr, os.Stdout, os.Stderr
	exitCode := runCommand(strings.Fields(commandLine))
	os.Stdout, os.Stderr, stdout, stderr = stdout, stderr, os.Stdout, os.Stderr
	_, _ = stdout.Close(), stderr.Close()

	output, messages := readFile(stdout.Name()), readFile(stderr.Name())
	for _, fragment := range append(fragments, "") {
		if exitCode != expectedExitCode || !strings.Contains(output+messages, fragment) {
			t.Errorf("mtca %s: exit code %d, expected %d and %q in:\n%s%s", commandLine, exitCode, expectedExitCode, fragment, output, messages)
			break
		}
	}
	return output
}

func readFile(path string) string { return string(testutil.Must(os.ReadFile(path))) }

func writeFile(t *testing.T, path string, content []byte) {
	if err := os.WriteFile(path, content, 0o600); err != nil {
		t.Fatal(err)
	}
}

func TestVerifyReferenceCertificates(t *testing.T) {
	t.Chdir(testutil.FindVector(t, "certificates"))
	rows := strings.Split(strings.TrimSpace(readFile("cases.tsv")), "\n")[1:]
	if len(rows) == 0 {
		t.Fatal("cases.tsv has no rows")
	}
	for _, row := range rows {
		fields := strings.Fields(row)
		commandLine := "verify --trust trust.json --at " + fields[2] + " --name " + fields[3] + " " + fields[0]
		if fields[1] != "-" {
			commandLine += " --snapshot " + fields[1]
		}
		checkCommand(t, commandLine, testutil.Must(strconv.Atoi(fields[4])))
	}
}

// prepareFiles changes to a directory with trust.json and the certificates of entry 5, and serves their log.
func prepareFiles(t *testing.T) (log *testlog.Log, server *testlog.Server, trustAndLogFlags string) {
	t.Chdir(t.TempDir())
	ca := testlog.NewCA(t, mtc.SchemeMLDSA44)
	log, server = ca.NewLog(1), ca.NewServer()
	log.Grow(13, "example", time.Now())
	log.AllocateLandmark(time.Now())
	writeFile(t, "trust.json", testutil.Must(ca.Trust.Marshal()))
	writeFile(t, "ca.pem", []byte(ca.Trust.CACertificate))
	writeFile(t, "standalone.der", log.BuildStandalone(5))
	undersigned := log.BuildCertificate(5, mtc.Subtree{End: 13}, ca.SelectSigners(0, 1))
	writeFile(t, "undersigned.pem", pem.EncodeToMemory(&pem.Block{Type: mtc.PEMTypeCertificate, Bytes: undersigned}))
	return log, server, " --trust trust.json --log-url " + server.Publish(log, testlog.View{})
}

func TestVerifyPrintsOneLinePerCertificate(t *testing.T) {
	log, _, _ := prepareFiles(t)
	output := checkCommand(t, "verify --trust trust.json standalone.der undersigned.pem missing.pem /dev/null", exitFailure,
		"standalone.der: valid: log 1 index 5", "2 valid mirror cosignatures, the quorum is 3", "no such file", "no PEM block")
	if lineCount := strings.Count(output, "\n"); lineCount != 4 {
		t.Errorf("output has %d lines:\n%s", lineCount, output)
	}
	checkCommand(t, "verify --trust trust.json --json --name HOST-5.example standalone.der", 0, `"valid":true`, `"index":5`)

	entry := testutil.Must(log.Store.ReadEntries(5, 6))[0]
	writeFile(t, "newline.der", log.BuildStandalone(log.Append([]byte(strings.Replace(string(entry), "host-5", "host\n5", 1)))))
	if output := checkCommand(t, "verify --trust trust.json --name a.example newline.der", exitFailure); strings.Count(output, "\n") != 1 {
		t.Errorf("a name with a newline gives the output %q", output)
	}
}

func TestUsageErrorsNameTheCause(t *testing.T) {
	prepareFiles(t)
	testutil.RequireNoError(t, os.Mkdir("empty", 0o700))
	for commandLine, fragment := range map[string]string{
		"verify standalone.der":                                              "--trust",
		"verify --trust trust.json --crl empty standalone.der":               "is empty",
		"verify --trust trust.json --crl ca.pem standalone.der":              "expected X509 CRL",
		"verify --trust trust.json --crl= standalone.der":                    "--crl",
		"verify --trust trust.json":                                          "CERT.pem",
		"verify --trust missing.json standalone.der":                         "missing.json",
		"verify --trust trust.json --at tomorrow standalone.der":             "tomorrow",
		"verify --trust trust.json --at 0001-01-01T00:00:00Z standalone.der": "--at",
		"verify --trust trust.json --name= standalone.der":                   "--name is empty",
		"verify --trust trust.json --snapshot= standalone.der":               "--snapshot",
		"verify --trust trust.json --snapshot trust.json standalone.der":     `no "subtrees"`,
		"snapshot --trust trust.json --out s.json":                           "--log-url is required",
		"snapshot --trust trust.json --out s.json --log-url 127.0.0.1/1":     "not an http or https URL",
		"inspect --index 1": "--trust",
		"monitor --trust trust.json --state-dir m --log-url http://[::1]/": "does not end in a log number",
	} {
		checkCommand(t, commandLine, exitUsage, fragment)
	}
}

func TestSnapshotFileSurvivesFailures(t *testing.T) {
	log, server, flags := prepareFiles(t)
	checkCommand(t, "snapshot --out snapshot.json"+flags, 0, "2 landmark subtrees")
	checkCommand(t, "build-landmark --out landmark.pem standalone.der"+flags, 0, "32473.1.1.1.1")
	checkCommand(t, "verify --trust trust.json --snapshot snapshot.json landmark.pem", 0, "in landmark 1")
	checkCommand(t, "verify --trust trust.json landmark.pem", exitFailure, "update the snapshot")

	before := readFile("snapshot.json") + readFile("trust.json")
	checkCommand(t, "snapshot --out trust.json"+flags, exitFailure, "not overwriting")
	fork := log.Fork(12)
	fork.Grow(1, "fork.example", time.Now())
	fork.AllocateLandmark(time.Now())
	server.Publish(fork, testlog.View{})
	checkCommand(t, "snapshot --out snapshot.json"+flags, exitFailure, "inconsistent with the previous snapshot")
	if readFile("snapshot.json")+readFile("trust.json") != before {
		t.Error("a failed update changed its output file")
	}
}

func TestInspectEachKindOfInput(t *testing.T) {
	log, server, flags := prepareFiles(t)
	checkCommand(t, "inspect standalone.der ca.pem", 0, "standalone certificate", "host-5.example", "EC P-256", "2420 bytes, not checked", "ml-dsa-44")
	checkCommand(t, "inspect --index 12 --json"+flags, 0, `"names":["host-12.example"]`)
	checkCommand(t, "inspect --index 13"+flags, exitFailure, "outside the tree of size 13")
	checkCommand(t, "inspect trust.json", exitFailure, "not fork evidence")
	writeFile(t, "entry", mtc.NullEntry())
	checkCommand(t, "inspect entry", 0, "null entry")

	checkCommand(t, "monitor --state-dir state --once --watch host-7.example"+flags, 0, "entry 7 for host-7.example", "audited 13 of 13")
	fork := log.Fork(12)
	fork.Grow(5, "fork.example", time.Now())
	server.Publish(fork, testlog.View{})
	checkCommand(t, "monitor --state-dir state --once"+flags, exitFailure, "PROBLEM fork")
	evidencePath := testutil.Must(filepath.Glob("state/fork-*.json"))[0]
	checkCommand(t, "inspect --trust trust.json --json "+evidencePath, 0, `"result":"proves a fork"`, `"signed_both":["32473.1","32473.2.1","32473.2.2","32473.2.3"]`)

	var evidence map[string]any
	if err := json.Unmarshal([]byte(readFile(evidencePath)), &evidence); err != nil {
		t.Fatal(err)
	}
	note := evidence["larger_checkpoint"].(string)
	writeFile(t, "checkpoint", []byte("\ufeff"+strings.ReplaceAll(strings.TrimSpace(note), "\n", "\r\n")))
	checkCommand(t, "inspect --trust trust.json checkpoint", 0, "Tree size:   17", ", valid")
	writeFile(t, "checkpoint", []byte(strings.Replace(note, "\n17\n", "\n18\n", 1)))
	checkCommand(t, "inspect --trust trust.json checkpoint", 0, ", invalid")
}

func TestBuildLandmarkRejectsTheLandmarksOfAnotherLog(t *testing.T) {
	t.Chdir(t.TempDir())
	ca := testlog.NewCA(t, mtc.SchemeEd25519Padded)
	server, logs := ca.NewServer(), []*testlog.Log{ca.NewLog(1), ca.NewLog(2)}
	var urls []string
	for i, log := range logs {
		log.Grow(4+i, "example", time.Now())
		log.AllocateLandmark(time.Now())
		urls = append(urls, server.Publish(log, testlog.View{}))
	}
	writeFile(t, "trust.json", testutil.Must(ca.Trust.Marshal()))
	writeFile(t, "standalone.der", logs[1].BuildStandalone(2))
	command := "build-landmark --trust trust.json --out landmark.pem standalone.der --mirror-url " + server.URL + "/" + mtc.OriginHash(logs[1].Origin())
	checkCommand(t, command+" --log-url "+urls[0], exitFailure, "but the certificate is in")
	checkCommand(t, command+" --log-url "+urls[1], 0)
}
