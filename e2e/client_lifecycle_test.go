package e2e

import (
	"crypto/x509"
	"encoding/json/v2"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/certrequest"
	"heliotrope.example/mtca/internal/config"
	"heliotrope.example/mtca/internal/devcluster"
	"heliotrope.example/mtca/internal/durablefile"
	"heliotrope.example/mtca/internal/monitor"
	"heliotrope.example/mtca/internal/provision"
	"heliotrope.example/mtca/internal/testcluster"
	"heliotrope.example/mtca/internal/testutil"
	"heliotrope.example/mtca/logclient"
	"heliotrope.example/mtca/mtc"
	"heliotrope.example/mtca/verify"
)

// runningClients is a proxy, a monitor and relying parties that are never restarted or reconfigured. Only their trust file changes.
type runningClients struct {
	*keyChange
	site                  *managedSite
	monitor               *devcluster.Process
	trustPath, eventsPath string
	// logClient has the URL of the first CA throughout.
	logClient *logclient.Client
	// snapshots contains one snapshot from each earlier stage.
	snapshots []*verify.Snapshot
	// issued contains the site's certificates. All but the last are revoked, or belong to a retired CA.
	issued []*x509.Certificate
}

// startProxySite starts "mtca proxy" for name, and stops it at the end of the test.
func startProxySite(t *testing.T, cluster *testcluster.Cluster, name, address string, flags ...string) *managedSite {
	upstream := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { fmt.Fprintln(writer, "Hello") }))
	t.Cleanup(upstream.Close)
	s := &managedSite{t: t, name: name, address: address, directory: t.TempDir(), logPath: filepath.Join(t.TempDir(), "proxy.log")}
	s.command = append([]string{
		cluster.Program, "proxy", "--endpoints", filepath.Join(cluster.Directory, devcluster.EndpointsFile), "--out", s.directory,
		"--check-interval=500ms", "--listen", address, "--upstream", upstream.URL, name,
	}, flags...)
	s.startProcess()
	t.Cleanup(func() {
		if s.process.Stop(testcluster.Timeout); t.Failed() {
			t.Logf("the proxy's output:\n%s", readText(t, s.logPath))
		}
	})
	return s
}

func startRunningClients(t *testing.T) *runningClients {
	directory := t.TempDir()
	c := &runningClients{keyChange: startKeyChange(t), trustPath: filepath.Join(directory, "trust.json"), eventsPath: filepath.Join(directory, "events")}
	c.logClient = testutil.Must(logclient.New(c.LogURL, nil))
	c.installTrust(c.loadPublishedTrust())
	c.site = startProxySite(t, c.Cluster, "site.test", c.nextAddress(), "--trust", c.trustPath)
	c.monitor = testutil.Must(devcluster.StartProcess([]string{
		c.Program, "monitor", "--trust", c.trustPath, "--log-url", c.LogURL, "--state-dir", filepath.Join(directory, "monitor"),
		"--watch=site.test", "--interval=500ms", "--json",
	}, c.eventsPath))
	t.Cleanup(func() {
		if c.monitor.Stop(testcluster.Timeout); t.Failed() {
			t.Logf("the monitor's output:\n%s", readText(t, c.eventsPath))
		}
	})
	return c
}

func (c *runningClients) loadPublishedTrust() *verify.Trust {
	return testutil.Must(verify.LoadTrust(c.TrustConfig))
}

func (c *runningClients) installTrust(trust *verify.Trust) {
	testutil.RequireNoError(c.t, durablefile.Write(c.trustPath, testutil.Must(trust.Marshal()), 0o644))
}

// listEvents returns the monitor's events of the given kinds.
func (c *runningClients) listEvents(kinds ...monitor.Kind) (events []monitor.Event) {
	for line := range strings.Lines(readText(c.t, c.eventsPath)) {
		var event monitor.Event
		if json.Unmarshal([]byte(line), &event) == nil && slices.Contains(kinds, event.Kind) { // Other lines are from standard error.
			events = append(events, event)
		}
	}
	return events
}

// ageSnapshot returns a copy of snapshot in which every time is earlier by age.
func ageSnapshot(snapshot *verify.Snapshot, age time.Duration) *verify.Snapshot {
	aged := testutil.Must(verify.ParseSnapshot(testutil.Must(snapshot.Marshal())))
	if !aged.OmissionTime.IsZero() {
		aged.OmissionTime = aged.OmissionTime.Add(-age)
	}
	for _, part := range append([]*verify.Snapshot{aged}, aged.FurtherCAs...) {
		part.Revocations.Time = part.Revocations.Time.Add(-age)
		for i := range part.Logs {
			part.Logs[i].Expiry -= min(part.Logs[i].Expiry, uint64(age.Seconds()))
		}
	}
	return aged
}

// revokeCurrentCertificate makes the proxy renew.
func (c *runningClients) revokeCurrentCertificate() {
	c.RunCommand("revoke", "--endpoints", filepath.Join(c.Directory, devcluster.EndpointsFile),
		"--account-key", c.site.getPath("account-key.pem"), c.site.getPath(certrequest.StandaloneFile))
}

// checkStage waits for the proxy's next certificate, which must be from the given CA and log, and checks all clients.
func (c *runningClients) checkStage(expectedCAID string, expectedLogNumber uint16) {
	t := c.t
	t.Helper()
	policy := testutil.Must(verify.NewPolicy(testutil.Must(verify.LoadTrust(c.trustPath))))
	var current *x509.Certificate
	testutil.WaitUntil(t, testcluster.Timeout, func() (err error) {
		if current, err = c.site.fetchPage(testutil.Must(policy.NewVerifier(nil))); err == nil && slices.ContainsFunc(c.issued, current.Equal) {
			return errors.New("the proxy has not renewed")
		}
		return err
	})
	serial := mtc.Serial(current.SerialNumber.Uint64())
	checkEqual(t, "the issuer", testutil.Must(mtc.ParseIssuerName(current.RawIssuer)).String(), expectedCAID)
	checkEqual(t, "the log number", serial.LogNumber(), expectedLogNumber)

	var refreshed *verify.Snapshot
	for _, stored := range c.snapshots {
		for _, dayCount := range []int{0, 1, 8, 30} {
			stale := ageSnapshot(stored, time.Duration(dayCount)*24*time.Hour)
			if _, err := c.site.fetchPage(testutil.Must(policy.NewVerifier(stale))); err != nil {
				t.Fatalf("a client that is %d days stale: %v", dayCount, err)
			}
			c.checkRefresh(policy, stale)
		}
	}
	if len(c.snapshots) > 0 {
		refreshed = c.snapshots[len(c.snapshots)-1]
	}
	c.snapshots, c.issued = append(c.snapshots, c.checkRefresh(policy, refreshed)), append(c.issued, current)

	waitForCondition(t, "the monitor reports the certificate", func() bool { return len(c.listEvents(monitor.KindCertificate)) >= len(c.issued) })
	event := c.listEvents(monitor.KindCertificate)[len(c.issued)-1]
	checkEqual(t, "the reported serial number", mtc.NewSerial(event.LogNumber, event.Certificate.Index), serial)
	checkEqual(t, "the reported notBefore", event.Certificate.NotBefore.Unix(), current.NotBefore.Unix())
}

// checkRefresh returns an update of previous with which the site verifies, and its earlier certificates do not.
func (c *runningClients) checkRefresh(policy *verify.Policy, previous *verify.Snapshot) (snapshot *verify.Snapshot) {
	testutil.WaitUntil(c.t, testcluster.Timeout, func() (err error) { // A reader may be a moment behind.
		if snapshot, err = c.logClient.UpdateSnapshot(c.t.Context(), policy, previous, logclient.SnapshotOptions{}); err != nil {
			return err
		}
		verifier := testutil.Must(policy.NewVerifier(snapshot))
		for _, earlier := range c.issued {
			expected := verify.ErrRevoked
			if policy.FindCA(testutil.Must(mtc.ParseIssuerName(earlier.RawIssuer))) == nil {
				expected = verify.ErrUntrusted
			}
			if _, err := verifier.Verify(earlier.Raw, verify.Options{}); !errors.Is(err, expected) {
				return errors.Join(fmt.Errorf("certificate %x is not rejected as %q", earlier.SerialNumber, expected.Error()), err)
			}
		}
		return nil
	})
	_, err := c.site.fetchPage(testutil.Must(policy.NewVerifier(snapshot)))
	testutil.RequireNoError(c.t, err)
	return snapshot
}

// replaceFirstMirror returns the trust configuration that is published after the overlap.
func (c *runningClients) replaceFirstMirror() *verify.Trust {
	changeTime, listen := time.Now().Add(10*time.Second).Truncate(time.Second), c.nextAddress()
	updateCluster(c.t, c.Cluster, func(settings *config.Cluster) {
		settings.Mirrors[0].Until = changeTime
		settings.Mirrors = append(settings.Mirrors, config.Mirror{
			ID:  config.ID{TrustAnchorID: testutil.Must(mtc.ParseTrustAnchorID("32473.2.6"))},
			URL: "http://" + listen, PublicListen: listen, StatusListen: c.nextAddress(), From: changeTime,
		})
	})
	c.StartNodes("mirror-6")
	for _, name := range c.ListNames(config.RoleSequencer) {
		c.StopNodes(name)
		c.StartNodes(name)
		c.WaitUntilReady(c.ListNames(config.RoleSequencer)...)
	}
	c.WaitUntilReady()
	time.Sleep(time.Until(changeTime))
	trust := c.loadPublishedTrust()
	added := testutil.Must(config.LoadCluster(filepath.Join(c.Directory, provision.RecordFile))).Mirrors[len(trust.Cosigners)]
	trust.Cosigners = append(trust.Cosigners[1:], verify.Cosigner{ID: added.ID.TrustAnchorID, PublicKey: added.PublicKey.DER(), URL: added.GetMonitoringURL()})
	return trust
}

func TestClientsKeepRunningThroughEveryChangeOfTheCA(t *testing.T) {
	t.Parallel()
	c := startRunningClients(t)
	c.checkStage(oldCAID, 1)

	t.Log("The CA moves to its next log, and gets reserves.")
	runSequencerCommand(c.Cluster, "next-log", "--yes", "--from", "1")
	c.addReserves("")
	reloadNodes(t, c.Cluster, c.ListNames()...)
	c.installTrust(c.loadPublishedTrust())
	c.revokeCurrentCertificate()
	c.checkStage(oldCAID, 2)

	t.Log("The second CA gets all names, while the trust file still marks it as a reserve.")
	time.Sleep(time.Second) // notBefore has whole seconds, and the certificate must be later than the last snapshot.
	reloadNodes(t, c.Cluster, c.activateSecondCA()...)
	c.waitUntilSecondCACanIssue()
	c.setNewShare(100)
	c.revokeCurrentCertificate()
	c.checkStage(newCAID, 1)

	t.Log("The change is undone.")
	c.installTrust(c.loadPublishedTrust())
	waitForCondition(t, "the first CA reaches the reloaded mirrors again", func() bool {
		return !slices.ContainsFunc([]string{"sequencer-1", "sequencer-2", "sequencer-3"}, func(name string) bool { return c.GetStatus(name).Outage != "" })
	})
	c.setNewShare(0)
	c.revokeCurrentCertificate()
	c.checkStage(oldCAID, 2)

	t.Log("The first CA is lost, the second takes over, and the first retires.")
	c.KillNodes("sequencer-1", "sequencer-2", "sequencer-3")
	c.setNewShare(100)
	c.StopNodes("reader-1", "reader-2")
	c.retireFirstCA()
	c.installTrust(c.loadPublishedTrust())
	c.checkStage(newCAID, 1)

	t.Log("A mirror is replaced.")
	trust := c.replaceFirstMirror()
	c.installTrust(trust)
	c.revokeCurrentCertificate()
	c.checkStage(newCAID, 1)
	waitForCondition(t, "the monitor audits the new mirror", func() bool {
		return slices.ContainsFunc(c.listEvents(monitor.KindProgress), func(event monitor.Event) bool {
			return event.Source == "mirror 32473.2.6" && event.Progress.AuditedSize == 3
		})
	})

	c.monitor.Stop(testcluster.Timeout)
	checkEqual(t, "the monitor's exit code", c.monitor.GetState().ExitCode(), 0)
	checkEqual(t, "count of reported certificates", len(c.listEvents(monitor.KindCertificate)), len(c.issued))
	checkEqual(t, "count of saved certificates", strings.Count(readText(t, c.site.logPath), "Saved the standalone"), len(c.issued))
	checkEqual(t, "count of false alarms", len(c.listEvents(monitor.KindFork, monitor.KindCorruptData, monitor.KindGap, monitor.KindInvalidLandmark,
		monitor.KindInvalidRevocations, monitor.KindInvalidTrust)), 0)
}

func TestProxyOutlastsAnUnusableTrustFile(t *testing.T) {
	t.Parallel()
	cluster, trustPath := testcluster.Start(t, "--shards=1", "--frontends=1", ed25519Flag), filepath.Join(t.TempDir(), "trust.json")
	writeText(t, trustPath, readText(t, cluster.TrustConfig))
	site := startProxySite(t, cluster, "site.test", newAddressSource(cluster)(), "--trust", trustPath)
	site.waitForPage(cluster.NewVerifier(t))
	writeText(t, trustPath, "")
	site.waitForFailedAttempt("Keeping the previous contents")
	site.process.Stop(testcluster.Timeout)
	site.startProcess()
	site.waitForPage(cluster.NewVerifier(t))
	site.waitForFailedAttempt("the input is empty")
}

// startWithBrokenOutput starts a command whose standard output and error are a pipe without a reader. The result stops it with
// SIGTERM, and checks its exit code.
func startWithBrokenOutput(t *testing.T, arguments ...string) (stop func()) {
	reader, writer, err := os.Pipe()
	testutil.RequireNoError(t, errors.Join(err, reader.Close()))
	defer writer.Close()
	command := exec.CommandContext(t.Context(), arguments[0], arguments[1:]...)
	command.Stdout, command.Stderr = writer, writer
	testutil.RequireNoError(t, command.Start())
	return func() {
		if err := errors.Join(command.Process.Signal(syscall.SIGTERM), command.Wait()); err != nil {
			t.Errorf("mtca %s: %v", arguments[1], err)
		}
	}
}

func TestProgramsOutliveTheReaderOfTheirOutput(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, "--shards=1", "--frontends=1", ed25519Flag)
	cluster.StopNodes("shard-1-3")
	defer startWithBrokenOutput(t, cluster.Program, "serve", "--config", cluster.GetNode("shard-1-3").ConfigFile)()
	address := newAddressSource(cluster)()
	for _, arguments := range [][]string{{"request", "--daemon", "*.daemon.test"}, {"proxy", "--listen", address, "--upstream=http://" + address, "proxy.test"}} {
		directory := t.TempDir()
		stop := startWithBrokenOutput(t, slices.Concat([]string{cluster.Program}, arguments, []string{
			"--endpoints", filepath.Join(cluster.Directory, devcluster.EndpointsFile), "--out", directory, "--deploy-hook", `echo deploying && touch "$MTCA_DIRECTORY/deployed"`,
		})...)
		testutil.WaitUntil(t, testcluster.Timeout, func() error {
			_, err := os.Stat(filepath.Join(directory, "deployed"))
			return err
		})
		stop()
	}
	cluster.WaitUntilReady("shard-1-3")
}
