package e2e

import (
	"bufio"
	"bytes"
	"encoding/json/v2"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"filippo.io/torchwood"
	"golang.org/x/mod/sumdb/tlog"

	"heliotrope.example/mtca/internal/devcluster"
	"heliotrope.example/mtca/internal/monitor"
	"heliotrope.example/mtca/internal/sim/clients"
	"heliotrope.example/mtca/internal/testcluster"
	"heliotrope.example/mtca/internal/testutil"
	"heliotrope.example/mtca/mtc"
	"heliotrope.example/mtca/verify"
)

// The cluster starts from a generated log, so that there are full tiles at two levels.
func TestTorchwoodReadsEveryCopyOfTheLog(t *testing.T) {
	t.Parallel()
	const initialSize = 1 << 16
	cluster := testcluster.Start(t, "--initial-log", generateExpiredLog(t, initialSize))
	certificates := issueCertificates(t, cluster)
	expected := cluster.WaitUntilLogged(certificates)

	policy := cluster.NewVerifier(t).Policy()
	trustCosigner := func(cosigner *mtc.Verifier) torchwood.Policy {
		return torchwood.SingleVerifierPolicy(testutil.Must(torchwood.NewCosignatureVerifierFromKey(cosigner.ID().CosignerName(), cosigner.PublicKey())))
	}
	required := map[string]torchwood.Policy{}
	var mirrors []torchwood.Policy
	for i, mirror := range policy.Mirrors() {
		mirrors = append(mirrors, trustCosigner(mirror))
		required[cluster.Mirrors[i].LogURL] = mirrors[i]
	}
	for _, url := range cluster.ReaderLogURLs {
		required[url] = torchwood.ThresholdPolicy(cluster.MirrorQuorum, mirrors...)
	}
	for url, cosigners := range required {
		fetcher := testutil.Must(torchwood.NewTileFetcher(url))
		note, err := fetcher.ReadEndpoint(t.Context(), "checkpoint")
		testutil.RequireNoError(t, err)
		checkpoint, _, err := torchwood.VerifyCheckpoint(note,
			torchwood.ThresholdPolicy(3, torchwood.OriginPolicy(expected.Origin), trustCosigner(policy.CAVerifier()), cosigners))
		testutil.RequireNoError(t, err)

		client := testutil.Must(torchwood.NewClient(fetcher))
		var leafHashes []mtc.Hash
		for _, entry := range client.AllEntries(t.Context(), checkpoint.Tree, 0) {
			leafHashes = append(leafHashes, mtc.Hash(tlog.RecordHash(entry)))
		}
		if client.Err() != nil || len(leafHashes) != initialSize+len(certificates) {
			t.Fatalf("%s: read %d entries, expected %d; error %v", url, len(leafHashes), initialSize+len(certificates), client.Err())
		}
		for _, certificate := range certificates {
			if leafHashes[certificate.Serial.Index()] != certificate.LeafHash {
				t.Errorf("%s: the entry at %s is not the certificate's", url, certificate.Serial.Describe())
			}
		}
	}
}

// relyingParty runs the relying party's commands on the files of one site.
type relyingParty struct {
	*testcluster.Cluster
	t         *testing.T
	directory string
}

func (r relyingParty) getPath(name string) string { return filepath.Join(r.directory, name) }

func (r relyingParty) runWithTrust(command string, arguments ...string) string {
	return r.RunCommand(append([]string{command, "--trust", r.TrustConfig}, arguments...)...)
}

// requestBothForms obtains or renews the site's certificate, and updates snapshotName until it has the landmark.
func (r relyingParty) requestBothForms(snapshotName string) {
	r.RunCommand("request", "--endpoints", filepath.Join(r.Directory, devcluster.EndpointsFile), "--out", r.directory, "--force", "--wait", "site.test")
	testutil.WaitUntil(r.t, testcluster.Timeout, func() error {
		r.runWithTrust("snapshot", "--log-url", r.LogURL, "--out", r.getPath(snapshotName))
		return exec.Command(r.Program, "verify", "--trust", r.TrustConfig, "--snapshot", r.getPath(snapshotName), r.getPath("landmark.pem")).Run()
	})
}

func TestRelyingPartyOnARunningCluster(t *testing.T) {
	t.Parallel()
	for _, scheme := range []mtc.Scheme{mtc.SchemeMLDSA44, mtc.SchemeEd25519Padded} {
		t.Run(string(scheme), func(t *testing.T) {
			r := relyingParty{testcluster.Start(t, "--landmark-interval", "1s", "--signature-scheme", string(scheme)), t, t.TempDir()}
			r.requestBothForms("old.json")
			issueCertificates(t, r.Cluster)
			r.requestBothForms("new.json")
			r.WaitUntilLogged(nil)

			r.checkLandmarkFormFromEveryMirror()
			r.checkTLSExamples()
			r.checkSimulatedClients()
			r.checkMonitor()
			r.checkNextLog()
		})
	}
}

func (r relyingParty) checkLandmarkFormFromEveryMirror() {
	for _, mirror := range r.Mirrors {
		r.runWithTrust("build-landmark", "--mirror-url", mirror.LogURL, "--out", r.getPath("built.pem"), r.getPath("standalone.pem"))
		if readText(r.t, r.getPath("built.pem")) != readText(r.t, r.getPath("landmark.pem")) {
			r.t.Errorf("the certificate built from %s differs from the CA's", mirror.LogURL)
		}
	}
}

func (r relyingParty) checkTLSExamples() {
	runProgram(r.t, "..", "go", "build", "-o", r.directory, "./examples/tls-server", "./examples/tls-client")
	server := exec.Command(r.getPath("tls-server"), "-listen", "127.0.0.1:0", "-key", r.getPath("key.pem"),
		r.getPath("standalone.pem"), r.getPath("landmark.pem"), r.getPath("previous-landmark.pem"))
	output := testutil.Must(server.StdoutPipe())
	testutil.RequireNoError(r.t, server.Start())
	defer func() { _, _ = server.Process.Kill(), server.Wait() }()
	line, err := bufio.NewReader(output).ReadString('\n')
	testutil.RequireNoError(r.t, err)
	address := strings.TrimSpace(strings.TrimPrefix(line, "Listening on "))

	for snapshot, name := range map[string]string{"": "standalone.pem", "old.json": "previous-landmark.pem", "new.json": "landmark.pem"} {
		der := testutil.Must(verify.DecodeCertificates([]byte(readText(r.t, r.getPath(name)))))[0]
		output := runProgram(r.t, r.directory, r.getPath("tls-client"), "-connect", address, "-name", "site.test", "-trust", r.TrustConfig, "-snapshot", snapshot)
		if !strings.Contains(output, fmt.Sprintf(" %d bytes", len(der))) {
			r.t.Errorf("a client with snapshot %q printed %q, expected the %d bytes of %s", snapshot, output, len(der), name)
		}
	}
}

func (r relyingParty) checkSimulatedClients() {
	command := exec.Command(testcluster.BuildProgram(r.t, "mtca-sim"), "clients", "--endpoints", filepath.Join(r.Directory, devcluster.EndpointsFile),
		"--count=200", "--rate=1000", "--max-age=4h", "--json", r.getPath("standalone.pem"))
	var stderr bytes.Buffer
	command.Stderr = &stderr
	output, err := command.Output()
	var report clients.Report
	if err != nil || json.Unmarshal(output, &report) != nil || report.RefreshCount != 200 || report.LandmarkRelativeAfter != 200 ||
		report.LandmarkRelativeBefore == 0 || report.LandmarkRelativeBefore == 200 {
		r.t.Errorf("the report is %s, error %v: %s", output, err, &stderr)
	}
	// To leave out the older landmarks, the clients set their time days ahead of the revocation list's.
	if output, err := exec.Command(command.Path, append(command.Args[1:], "--active-landmarks=1")...).CombinedOutput(); err != nil {
		r.t.Errorf("with one active landmark: %v: %s", err, output)
	}
}

// runMonitor audits once, and returns the exit code and the sources of each kind of event.
func (r relyingParty) runMonitor(flags ...string) (exitCode int, sources map[monitor.Kind][]string) {
	command := exec.Command(r.Program, append([]string{"monitor", "--trust", r.TrustConfig, "--state-dir", r.getPath("monitor"),
		"--watch", "site.test", "--once", "--json"}, flags...)...)
	output, _ := command.Output()
	sources = map[monitor.Kind][]string{}
	for line := range bytes.Lines(output) {
		var event monitor.Event
		testutil.RequireNoError(r.t, json.Unmarshal(line, &event))
		sources[event.Kind] = append(sources[event.Kind], event.Source)
	}
	return command.ProcessState.ExitCode(), sources
}

func (r relyingParty) checkMonitor() {
	if exitCode, sources := r.runMonitor(); exitCode != 0 || len(sources[monitor.KindCertificate]) != 2 || len(sources[monitor.KindProgress]) != 1+len(r.Mirrors) {
		r.t.Errorf("the first audit exits with %d and reports %v", exitCode, sources)
	}
	r.checkMonitorAppendsWholeLines()
	r.SignalNodes(syscall.SIGKILL, r.Mirrors[4].Node)
	if exitCode, sources := r.runMonitor(); exitCode != 1 || len(sources[monitor.KindCertificate]) != 0 ||
		fmt.Sprint(sources[monitor.KindUnavailable]) != fmt.Sprintf("[mirror %v]", r.Mirrors[4].ID) {
		r.t.Errorf("the audit without a mirror exits with %d and reports %v", exitCode, sources)
	}
}

func TestMonitorAcceptsTheRevocationsAndLandmarksOfARunningCluster(t *testing.T) {
	t.Parallel()
	r := relyingParty{testcluster.Start(t, "--shards", "1", "--landmark-interval", "1s"), t, t.TempDir()}
	subscriber := r.NewSubscriber(t)
	for _, command := range [][]string{
		{"revoke", "--serial", "1/0"}, {"revoke-range", "--yes", "--first", "1/0", "--last", "1/1"}, {"next-log", "--yes", "--from", "1"}, {"revoke", "--serial", "2/0"},
	} {
		obtainCertificate(t, subscriber, "monitored.test")
		runSequencerCommand(r.Cluster, command[0], command[1:]...)
		if exitCode, sources := r.runMonitor(); exitCode != 0 {
			t.Errorf("after %s the monitor exits with %d and the events %v", command, exitCode, sources)
		}
	}
	stored := testutil.Must(os.ReadFile(filepath.Join(r.getPath("monitor"), "revocations.bin")))
	policy := testutil.Must(verify.NewPolicy(testutil.Must(verify.LoadTrust(r.TrustConfig))))
	if list, _, err := verify.ParseRevocationHeader(policy.CAVerifier(), stored); err != nil || len(list.Ranges) != 1 {
		t.Errorf("the monitor has stored the list %+v with the error %v, expected one range", list, err)
	}
}

// checkMonitorAppendsWholeLines appends two audits to a file whose last write failed within an event.
func (r relyingParty) checkMonitorAppendsWholeLines() {
	const partialLine = `{"time":`
	writeText(r.t, r.getPath("events"), partialLine)
	output := testutil.Must(os.OpenFile(r.getPath("events"), os.O_WRONLY|os.O_APPEND, 0))
	defer output.Close()
	for range 2 {
		command := exec.Command(r.Program, "monitor", "--trust", r.TrustConfig, "--state-dir", r.t.TempDir(), "--once", "--json")
		command.Stdout = output
		testutil.RequireNoError(r.t, command.Run())
	}
	for line := range strings.Lines(strings.TrimPrefix(readText(r.t, output.Name()), partialLine+"\n")) {
		if err := json.Unmarshal([]byte(line), new(monitor.Event)); err != nil {
			r.t.Errorf("the line %q is no event: %v", line, err)
		}
	}
}

// checkNextLog shows that a client that knows only the URL of log 1 follows the CA to log 2.
func (r relyingParty) checkNextLog() {
	runSequencerCommand(r.Cluster, "next-log", "--from", "1", "--yes")
	r.requestBothForms("old.json")
	output := r.runWithTrust("verify", "--snapshot", r.getPath("old.json"), r.getPath("previous-landmark.pem"), r.getPath("landmark.pem"))
	if !strings.Contains(output, "valid: log 1 ") || !strings.Contains(output, "valid: log 2 ") {
		r.t.Errorf("verify printed:\n%s", output)
	}
}
