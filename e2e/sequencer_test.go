package e2e

import (
	"bytes"
	"crypto/x509"
	"encoding/json/v2"
	"encoding/pem"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/acmeclient"
	"heliotrope.example/mtca/internal/api/sequencerapi"
	"heliotrope.example/mtca/internal/config"
	"heliotrope.example/mtca/internal/provision"
	"heliotrope.example/mtca/internal/testcluster"
	"heliotrope.example/mtca/internal/testutil"
	"heliotrope.example/mtca/mtc"
	"heliotrope.example/mtca/verify"
)

// runSequencerCommand runs an admin command on the second replica, whichever one leads.
func runSequencerCommand(cluster *testcluster.Cluster, command string, flags ...string) string {
	return cluster.RunCommand(append([]string{"admin", command, "--config", cluster.GetNode("sequencer-2").ConfigFile}, flags...)...)
}

func waitForCondition(t *testing.T, description string, condition func() bool) {
	t.Helper()
	testutil.WaitUntil(t, testcluster.Timeout, func() error {
		if !condition() {
			return fmt.Errorf("expected that %s", description)
		}
		return nil
	})
}

func formatSerial(certificate *testcluster.Certificate) string {
	return fmt.Sprintf("%d/%d", certificate.Serial.LogNumber(), certificate.Serial.Index())
}

// backUpNodes copies the data directories of the named nodes, and returns a function that restarts them from those
// copies.
func backUpNodes(t *testing.T, cluster *testcluster.Cluster, names []string) (rollBack func()) {
	backup := t.TempDir()
	cluster.KillNodes(names...)
	for _, name := range names {
		testutil.RequireNoError(t, os.CopyFS(filepath.Join(backup, name), os.DirFS(cluster.GetNode(name).DataDirectory)))
	}
	cluster.StartNodes(names...)
	cluster.WaitUntilReady()
	return func() {
		cluster.KillNodes(names...)
		for _, name := range names {
			directory := cluster.GetNode(name).DataDirectory
			testutil.RequireNoError(t, os.RemoveAll(directory))
			testutil.RequireNoError(t, os.Rename(filepath.Join(backup, name), directory))
		}
		cluster.StartNodes(names...)
	}
}

func waitForSequencerHalt(t *testing.T, cluster *testcluster.Cluster) {
	t.Helper()
	waitForCondition(t, "the sequencer halts", func() bool {
		status := cluster.GetStatus("sequencer-2")
		return !status.Ready && strings.Contains(status.Reason, "rollback detected") && strings.Contains(status.Reason, "mtca admin recover")
	})
}

// checkNextLogHasOnly requires that certificates are the first entries of log 2.
func checkNextLogHasOnly(t *testing.T, certificates []*testcluster.Certificate) {
	t.Helper()
	for _, certificate := range certificates {
		if serial := certificate.Serial; serial.LogNumber() != 2 || serial.Index() >= uint64(len(certificates)) {
			t.Fatalf("a certificate is at %s, expected one of the first %d entries of log 2", serial.Describe(), len(certificates))
		}
	}
}

func issueCertificates(t *testing.T, cluster *testcluster.Cluster) []*testcluster.Certificate {
	load := cluster.StartLoad(t, true)
	load.WaitForProgress()
	return load.Stop()
}

// A Venafi CT log once restored an outdated backup and signed inconsistent tree heads.
func TestGroupsReturnFromTheArchive(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t)
	certificates := issueCertificates(t, cluster)
	names := cluster.ListNames(config.RoleSequencer, config.RoleShard, config.RoleReader)
	rollBack := backUpNodes(t, cluster, names)
	erase := func() {
		eraseDisks(t, cluster, names...)
		cluster.StartNodes(names...)
	}
	for _, loseDisks := range []func(){rollBack, erase} {
		certificates = append(certificates, issueCertificates(t, cluster)...)
		loseDisks()
		cluster.WaitUntilReady()
	}
	checkOneEntryPerCertificate(t, cluster, append(certificates, issueCertificates(t, cluster)...))
}

func TestRecoverAfterRollbackWithTheArchive(t *testing.T) {
	t.Parallel()
	for name, roles := range map[string][]config.Role{
		"sequencer":     {config.RoleWALArchive, config.RoleSequencer},
		"every CA node": {config.RoleWALArchive, config.RoleSequencer, config.RoleShard, config.RoleReader},
	} {
		t.Run(name, func(t *testing.T) {
			cluster := testcluster.Start(t)
			certificates := issueCertificates(t, cluster)
			rollBack := backUpNodes(t, cluster, cluster.ListNames(roles...))
			certificates = append(certificates, issueCertificates(t, cluster)...)
			cluster.WaitUntilLogged(certificates)
			rollBack()
			waitForSequencerHalt(t, cluster)
			newAdminCommandChecker(t, cluster)(nil, "recover", 2, "This closes the logs up to 1")
			waitForCondition(t, "every reader responds", func() bool {
				return !slices.ContainsFunc(cluster.ListNames(config.RoleReader), func(name string) bool { return cluster.GetStatus(name).Details == nil })
			})
			if output := runSequencerCommand(cluster, "recover", "--yes"); !strings.Contains(output, fmt.Sprint("closed with ", len(certificates), " entries")) {
				t.Fatalf("recover printed %q, expected %d entries", output, len(certificates))
			}
			if slices.Contains(roles, config.RoleShard) {
				acceptDataLoss(t, cluster, "shard-1-1", "shard-1-2", "shard-1-3")
				acceptDataLoss(t, cluster, "shard-2-1", "shard-2-2", "shard-2-3")
			}
			cluster.WaitUntilReady()
			if output := runSequencerCommand(cluster, "recover", "--yes"); !strings.Contains(output, "Nothing was changed") {
				t.Errorf("the repeated command printed %q, expected no change", output)
			}
			checkOneEntryPerCertificate(t, cluster, certificates)
			checkNextLogHasOnly(t, issueCertificates(t, cluster))
		})
	}
}

func TestRestartWithDeadNodesSpendsNoLogNumber(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t)
	subscriber, sequencers := cluster.NewSubscriber(t), cluster.ListNames(config.RoleSequencer)
	checkIndex := func(expected uint64) {
		t.Helper()
		waitForCondition(t, "the sequencer is ready", func() bool { return cluster.GetStatus("sequencer-2").Ready })
		checkEqual(t, "serial number", obtainCertificate(t, subscriber, fmt.Sprintf("restart-%d.test", expected)).Serial, mtc.NewSerial(1, expected))
	}
	checkIndex(0)
	cluster.KillNodes(append([]string{"mirror-2", "mirror-5", "reader-2"}, sequencers...)...)
	cluster.StartNodes(sequencers...)
	checkIndex(1)

	cluster.KillNodes(append([]string{"wal-archive-1"}, sequencers...)...)
	cluster.StartNodes(sequencers...)
	waitForCondition(t, "the leader names the command", func() bool {
		return slices.ContainsFunc(sequencers, func(name string) bool { return strings.Contains(cluster.GetStatus(name).Reason, "recover --without") })
	})
	waitForCondition(t, "the replica follows the leader", func() bool { return strings.Contains(cluster.GetStatus("sequencer-2").Reason, "rollback") })
	checkCommandFails(t, cluster.Program, []string{"admin", "recover", "--yes", "--without", "reader-2", "--config", cluster.GetNode("sequencer-2").ConfigFile}, "mirror-5")
	runSequencerCommand(cluster, "recover", "--yes", "--without", "reader-2,mirror-2", "--without", "mirror-5")
	checkIndex(2)
}

func TestNextLogUnderLoadAndAfterRollback(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t)
	load := cluster.StartLoad(t, false)
	runSequencerCommand(cluster, "next-log", "--yes", "--from", "1")
	load.WaitForProgress()
	certificates := load.Stop()
	if !slices.ContainsFunc(certificates, func(certificate *testcluster.Certificate) bool { return certificate.Serial.LogNumber() == 2 }) {
		t.Fatal("no certificate is in log 2")
	}

	rollBack := backUpNodes(t, cluster, cluster.ListNames(config.RoleWALArchive, config.RoleSequencer))
	issueCertificates(t, cluster)
	rollBack()
	waitForSequencerHalt(t, cluster)
	checkCommandFails(t, cluster.Program, []string{"admin", "next-log", "--yes", "--config", cluster.GetNode("sequencer-1").ConfigFile, "--from", "2"},
		"mtca admin recover")
	runSequencerCommand(cluster, "recover", "--yes")
	if serial := obtainCertificate(t, cluster.NewSubscriber(t), "moved.test").Serial; serial != mtc.NewSerial(3, 0) {
		t.Errorf("the first certificate after the move is at %s, expected log 3 index 0", serial.Describe())
	}
}

func TestRevocationCommands(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t)
	certificates := issueCertificates(t, cluster)
	single, ranged, renewed := certificates[0], certificates[1], certificates[2]
	client := cluster.NewHTTPClient(t)

	runSequencerCommand(cluster, "revoke", "--serial", fmt.Sprintf("%X", single.Certificate.SerialNumber), "--reason", "superseded")
	if output := runSequencerCommand(cluster, "revoke", "--serial", formatSerial(single)); !strings.Contains(output, "already revoked") {
		t.Errorf("a second revoke printed %q", output)
	}
	crlURL := sequencerapi.FormatCRLURL(strings.TrimSuffix(cluster.LogURL, "/1"), sequencerapi.SelectCRLPartition(single.Certificate.NotAfter))
	waitForCondition(t, "the CRL lists the certificate", func() bool {
		crl, err := x509.ParseRevocationList(fetchBody(t, http.DefaultClient, crlURL))
		return err == nil && len(crl.RevokedCertificateEntries) == 1 && crl.RevokedCertificateEntries[0].ReasonCode == 4 &&
			crl.RevokedCertificateEntries[0].SerialNumber.Cmp(single.Certificate.SerialNumber) == 0
	})
	checkCommandFails(t, cluster.Program, []string{"admin", "revoke", "--config", cluster.GetNode("sequencer-1").ConfigFile, "--serial", "1/999999"},
		"log 1 index 999999 is not in the log")

	runSequencerCommand(cluster, "revoke-range", "--yes", "--first", formatSerial(ranged), "--last", formatSerial(ranged))
	snapshotFile, certificateFile := filepath.Join(t.TempDir(), "snapshot.json"), filepath.Join(t.TempDir(), "certificate.pem")
	waitForCondition(t, "the snapshot has the range", func() bool {
		cluster.RunCommand("snapshot", "--trust", cluster.TrustConfig, "--log-url", cluster.LogURL, "--out", snapshotFile)
		snapshot, err := verify.LoadSnapshot(snapshotFile)
		return err == nil && len(snapshot.Revoked) == 1
	})
	testutil.RequireNoError(t, os.WriteFile(certificateFile, ranged.PEM, 0o600))
	checkCommandFails(t, cluster.Program, []string{"verify", "--trust", cluster.TrustConfig, "--snapshot", snapshotFile, certificateFile}, "revoked")

	start := time.Now().Add(time.Hour).Truncate(time.Second)
	runSequencerCommand(cluster, "set-renewal-window", "--first", formatSerial(renewed), "--last", formatSerial(renewed),
		"--start", start.Format(time.RFC3339), "--duration", "2h", "--allow-short", "--explanation-url", "https://ca.test/incident")
	renewalURL := cluster.NewSubscriber(t).Client.Directory.RenewalInfo + "/" + formatCertificateID(renewed)
	waitForCondition(t, "the renewal information has the window", func() bool {
		var info acme.RenewalInfo
		testutil.RequireNoError(t, json.Unmarshal(fetchBody(t, client, renewalURL), &info))
		window := info.SuggestedWindow
		return !window.Start.Before(start) && !window.End.After(start.Add(2*time.Hour)) && info.ExplanationURL == "https://ca.test/incident"
	})
}

func formatCertificateID(certificate *testcluster.Certificate) string {
	return acmeclient.FormatCertificateID(certificate.Certificate.AuthorityKeyId, certificate.Certificate.SerialNumber)
}

// During the overlap a certificate satisfies clients with the old and with the new policy.
func TestReplaceMirror(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t)
	issueCertificates(t, cluster)
	changeTime, address := time.Now().Add(10*time.Second).Truncate(time.Second), newAddressSource(cluster)
	id, err := mtc.ParseTrustAnchorID("32473.2.6")
	testutil.RequireNoError(t, err)
	updateCluster(t, cluster, func(settings *config.Cluster) {
		listen := address()
		settings.Mirrors[0].Until = changeTime
		settings.Mirrors = append(settings.Mirrors, config.Mirror{
			ID: config.ID{TrustAnchorID: id}, URL: "http://" + listen, PublicListen: listen, StatusListen: address(), From: changeTime,
		})
	})
	if trust, err := verify.LoadTrust(cluster.TrustConfig); err != nil || len(trust.Cosigners) != 5 || trust.Cosigners[4].ID == id {
		t.Fatalf("trust.json before the publication delay: error %v; expected the old mirrors", err)
	}
	cluster.StartNodes("mirror-6")
	load := cluster.StartLoad(t, false)
	for _, name := range cluster.ListNames(config.RoleSequencer) {
		cluster.StopNodes(name)
		cluster.StartNodes(name)
		cluster.WaitUntilReady(cluster.ListNames(config.RoleSequencer)...)
	}
	load.WaitForProgress()
	load.Stop()
	cluster.WaitUntilReady()
	time.Sleep(time.Until(changeTime))

	cluster.KillNodes("mirror-2", "mirror-3")
	ders, err := verify.DecodeCertificates(obtainCertificate(t, cluster.NewSubscriber(t), "overlap.test").PEM)
	testutil.RequireNoError(t, err)
	certificate, err := mtc.ParseCertificate(ders[0])
	testutil.RequireNoError(t, err)
	var cosigners []string
	for _, cosignature := range certificate.Proof.Cosignatures {
		cosigners = append(cosigners, cosignature.CosignerID.String())
	}
	if expected := []string{"32473.1", "32473.2.1", "32473.2.4", "32473.2.5", "32473.2.6"}; !slices.Equal(cosigners, expected) {
		t.Fatalf("cosigners %q, expected %q", cosigners, expected)
	}
	t.Run("status page follows the reloaded policy", func(t *testing.T) {
		certificate.Proof.Cosignatures = slices.Delete(certificate.Proof.Cosignatures, 1, 2) // as after the overlap
		checkStatusPageFollowsPolicy(t, cluster, certificate)
	})
}

// checkStatusPageFollowsPolicy gives a frontend the policy without the first mirror, which certificate needs.
func checkStatusPageFollowsPolicy(t *testing.T, cluster *testcluster.Cluster, certificate *mtc.Certificate) {
	der := testutil.Must(mtc.AppendCertificate(nil, certificate.Entry, certificate.PublicKeyInfo, certificate.Serial, &certificate.Proof))
	query := pem.EncodeToMemory(&pem.Block{Type: mtc.PEMTypeCertificate, Bytes: der})
	waitForState := func(expected string) {
		t.Helper()
		testutil.WaitUntil(t, testcluster.Timeout, func() error {
			response, err := http.Post(cluster.StatusPageURL+"api/lookup", "text/plain", bytes.NewReader(query))
			if err != nil {
				return err
			}
			defer response.Body.Close()
			var result struct{ State, Detail string }
			if err := json.UnmarshalRead(response.Body, &result, json.MatchCaseInsensitiveNames(true)); err != nil || result.State != expected {
				return errors.Join(fmt.Errorf("the verdict is %+v, expected %q", result, expected), err)
			}
			return nil
		})
	}
	waitForState("invalid")

	trust := testutil.Must(verify.LoadTrust(cluster.TrustConfig))
	added := testutil.Must(config.LoadCluster(filepath.Join(cluster.Directory, provision.RecordFile))).Mirrors[len(trust.Cosigners)]
	trust.Cosigners = append(trust.Cosigners[1:], verify.Cosigner{ID: added.ID.TrustAnchorID, PublicKey: added.PublicKey.DER(), URL: added.GetMonitoringURL()})
	configFile := cluster.GetNode("frontend-1").ConfigFile
	testutil.RequireNoError(t, os.WriteFile(filepath.Join(filepath.Dir(configFile), provision.TrustFile), testutil.Must(trust.Marshal()), 0o644))
	cluster.RunCommand("admin", "reload", "--config", configFile)
	waitForState("valid")
}

func TestCertificatesStayRevocableAfterRestoreWithoutReaders(t *testing.T) {
	t.Parallel()
	s := startACMEServer(t)
	owner := s.newAccount(t)
	owner.obtain(t, "before.restore.test")
	rollBack := backUpNodes(t, s.Cluster, s.ListNames(config.RoleWALArchive, config.RoleSequencer, config.RoleReader))
	var certificates []*testcluster.Certificate
	for i := range 3 {
		certificates = append(certificates, owner.obtain(t, fmt.Sprintf("lost-%d.restore.test", i)))
	}
	rollBack()
	waitForSequencerHalt(t, s.Cluster)
	runSequencerCommand(s.Cluster, "recover", "--yes")
	s.WaitUntilReady()
	// No shard has a new order, so none submits its entries again.
	for i, certificate := range certificates {
		checkEqual(t, "validated name", s.fetchEvidence(t, certificate).Validations[0].Identifier, fmt.Sprintf("lost-%d.restore.test", i))
		checkEqual(t, "status of revokeCert", s.revoke(t, owner.signer, certificate, 4).StatusCode, http.StatusOK)
		s.waitUntilRevoked(t, certificate, 4)
	}
}
