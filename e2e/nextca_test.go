package e2e

import (
	"encoding/pem"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/config"
	"heliotrope.example/mtca/internal/sim/chaos"
	"heliotrope.example/mtca/internal/testcluster"
	"heliotrope.example/mtca/internal/testutil"
	"heliotrope.example/mtca/mtc"
	"heliotrope.example/mtca/verify"
)

// The tests in this file follow "Change the CA key" in docs/keys.md.

const formerID, successorID = "32473.1", "32473.3"

func checkIssuer(t *testing.T, certificate *testcluster.Certificate, expected string) {
	t.Helper()
	checkEqual(t, "issuer", testutil.Must(mtc.ParseIssuerName(certificate.Certificate.RawIssuer)).String(), expected)
	checkEqual(t, "log number", certificate.Serial.LogNumber(), 1)
	ca := testutil.Must(mtc.ParseCACertificate(fetchBody(t, http.DefaultClient, certificate.Certificate.IssuingCertificateURL[0])))
	checkEqual(t, "CA at the URL in the certificate", ca.ID.String(), expected)
}

func saveCertificate(t *testing.T, text []byte) string {
	path := filepath.Join(t.TempDir(), "certificate.pem")
	writeText(t, path, string(text))
	return path
}

// waitUntilCRLRevokes waits until the CRL that certificate names is signed by its issuer, and lists it.
func waitUntilCRLRevokes(t *testing.T, verifier *verify.Verifier, certificate *testcluster.Certificate) {
	t.Helper()
	testutil.WaitUntil(t, testcluster.Timeout, func() error {
		crls := testutil.Must(verifier.Policy().DecodeCRLs(fetchBody(t, http.DefaultClient, certificate.Certificate.CRLDistributionPoints[0])))
		if _, err := verifier.Verify(certificate.Certificate.Raw, verify.Options{CRLs: crls}); err == nil || !strings.Contains(err.Error(), "a CRL lists") {
			return errors.Join(fmt.Errorf("no CRL lists %s", certificate.Serial.Describe()), err)
		}
		return nil
	})
}

// repeatUntilOutput repeats a command of mtca until it prints expected. Nodes that have just restarted may not answer it yet.
func repeatUntilOutput(t *testing.T, expected string, arguments ...string) {
	t.Helper()
	program := testcluster.BuildProgram(t, "mtca")
	testutil.WaitUntil(t, testcluster.Timeout, func() error {
		if output, _ := exec.CommandContext(t.Context(), program, arguments...).CombinedOutput(); !strings.Contains(string(output), expected) {
			return fmt.Errorf("%v printed %q, expected %q", arguments, output, expected)
		}
		return nil
	})
}

func TestNewCAKeyTakesOverUnderLoad(t *testing.T) {
	t.Parallel()
	// Relying parties, the load generator among them, have trusted the reserve key for a month.
	settings := testcluster.WithSettings(t, fmt.Sprintf("[[ca.successors]]\nid = %q\nstate = \"reserve\"\n", successorID))
	result := recordFaultRunWith(t, chaos.Config{DevFlags: []string{settings, "--landmark-interval=1s"}}, func(run *faultRun) {
		r := &incidentRun{run, testcluster.BuildProgram(t, "mtca")}
		trust, snapshot := r.Endpoints.TrustConfig, filepath.Join(t.TempDir(), "snapshot.json")
		verifier := (&testcluster.Cluster{Endpoints: r.Endpoints}).NewVerifier(t)
		staleTrust := filepath.Join(t.TempDir(), "trust.json")
		parsed := testutil.Must(verify.LoadTrust(trust))
		writeText(t, staleTrust, string(testutil.Must(parsed.WithCertificates(parsed.CACertificate).Marshal())))
		repeatUntilOutput(t, "landmark subtrees", "snapshot", "--trust", trust, "--out", snapshot)
		audit := []string{"monitor", "--once", "--trust", trust, "--state-dir", t.TempDir(), "--watch", "ready.test"}
		r.runCommand(audit...)
		subscriber := r.newSubscriber(0, nil)
		revoked, renewed := r.obtain(subscriber, "revoked.test"), r.obtain(subscriber, "renewed.test")
		checkIssuer(t, revoked, formerID)
		ready := testutil.Must(subscriber.PrepareOrder(t.Context(), "ready.test"))
		admin := func(command string, flags ...string) []string {
			return append([]string{"admin", command, "--config", r.listGroup("sequencer")[1].ConfigFile}, flags...)
		}
		move := admin("next-ca", "--to", successorID, "--yes")

		r.checkUpdateIsRefused(func(settings *config.Cluster) { settings.CA.Successors = nil }, "only append")
		r.checkUpdateIsRefused(func(settings *config.Cluster) { settings.CA.State = config.CARetired }, "ca.state")
		checkCommandFails(t, r.program, admin("next-ca", "--to", "32473.9", "--yes"), "not in ca.successors")
		r.updateCluster(func(settings *config.Cluster) { settings.CA.Successors[0].State = config.CAOnline })
		r.restartInTurn(r.listRole(config.RoleSequencer)...)
		repeatUntilOutput(t, "reader-1 has this CA in reserve", move...)
		r.restartInTurn(slices.Concat(r.listRole(config.RoleReader), r.listRole(config.RoleShard), r.listRole(config.RoleFrontend))...)
		repeatUntilOutput(t, "no quorum of mirrors accepts its log", move...)
		r.restartInTurn(r.listRole(config.RoleMirror)...)
		for range 2 {
			repeatUntilOutput(t, "Set sequencer.log_number = 6", move...)
		}
		r.updateCluster(func(settings *config.Cluster) { settings.Sequencer.LogNumber = 6 })
		checkCommandFails(t, r.program, admin("next-ca", "--to", formerID, "--yes"), "cannot take over")
		r.repairFaults(r.injectFault("empty-disk", r.waitForSequencerLeader().Name, "reader-1"))
		r.waitUntilIssuing()

		t.Log("The account, its order and the former CA's certificates continue.")
		issued := r.complete(subscriber, ready)
		checkIssuer(t, issued, successorID)
		download := testutil.Must(subscriber.Client.DownloadCertificate(t.Context(), subscriber.Account, renewed.Order.Certificate, acme.MediaTypeChain))
		checkEqual(t, "download of the former CA's certificate", string(download.PEM), string(renewed.PEM))
		for _, certificate := range []*testcluster.Certificate{renewed, issued} {
			testutil.Must(subscriber.Client.FetchRenewalInfo(t.Context(), formatCertificateID(certificate)))
			testutil.Must(subscriber.Client.CreateOrder(t.Context(), subscriber.Account, newReplacement(certificate, certificate.Certificate.DNSNames[0])))
		}
		var relative []byte
		waitForCondition(t, "a landmark covers the successor's certificate", func() bool {
			url := testutil.Must(subscriber.Client.DownloadCertificate(t.Context(), subscriber.Account, issued.Order.Certificate, acme.MediaTypeChain)).OptionalAlternateURL
			relative = testutil.Must(subscriber.Client.DownloadCertificate(t.Context(), subscriber.Account, url, acme.MediaTypeChain)).PEM
			block, _ := pem.Decode(relative)
			return block != nil
		})
		waitForCondition(t, "a snapshot has that landmark", func() bool {
			r.runCommand("snapshot", "--trust", trust, "--out", snapshot)
			_, err := testcluster.VerifyPEM(testutil.Must(verify.NewVerifier(parsed, testutil.Must(verify.LoadSnapshot(snapshot)))), relative, "ready.test")
			return err == nil
		})
		if output := r.runCommand(audit...); !strings.Contains(output, "certificate: CA "+successorID+": log 1") {
			t.Errorf("the monitor has not reported the successor's certificate:\n%s", output)
		}

		for id, certificate := range map[string]*testcluster.Certificate{formerID: renewed, successorID: issued} {
			for _, command := range []string{"evidence", "audit"} {
				repeatUntilOutput(t, certificate.Certificate.DNSNames[0], "admin", command, "--config", r.listRole(config.RoleFrontend)[0].ConfigFile,
					"--ca", id, "--serial", certificate.Serial.Format())
			}
			lookupURL := strings.TrimSuffix(r.listRole(config.RoleFrontend)[0].StatusURL, "status") + "api/lookup"
			lookUpQuery := func(query string) string {
				response, err := http.Post(lookupURL, "text/plain", strings.NewReader(query))
				testutil.RequireNoError(t, err)
				defer response.Body.Close()
				return string(testutil.Must(io.ReadAll(response.Body)))
			}
			for _, query := range []string{string(certificate.PEM), id + "/" + certificate.Serial.Format()} {
				if report := lookUpQuery(query); !strings.Contains(report, `"state":"valid"`) || !strings.Contains(report, certificate.Certificate.DNSNames[0]) ||
					strings.Contains(report, `"unverified_cosigners":["`) {
					t.Errorf("the status page reports %s for %.40q, a valid certificate of CA %s", report, query, id)
				}
			}
			if report := lookUpQuery(certificate.Certificate.SerialNumber.Text(16)); !strings.Contains(report, "enter it with its issuer") {
				t.Errorf("the status page reports %s for a serial number without an issuer, expected a refusal", report)
			}
		}

		t.Log("Each CA revokes its own certificates, and no other with the same serial number.")
		testutil.RequireNoError(t, subscriber.Client.RevokeCertificate(t.Context(), subscriber.Account, revoked.Certificate.Raw, reasonSuperseded))
		r.runAdmin("sequencer-1", 2, "name the issuer with --ca", "revoke", "--serial", renewed.Serial.Format())
		r.runAdmin("sequencer-1", 2, "not a serial number of CA", "revoke", "--ca", formerID, "--serial", "6/1")
		r.runAdmin("sequencer-1", 0, fmt.Sprintf("6/%d\n", issued.Serial.Index()), "revoke", "--name", "ready.test", "--dry-run")
		r.runCommand(admin("revoke", "--ca", successorID, "--serial", issued.Certificate.SerialNumber.Text(16))...)
		for _, certificate := range []*testcluster.Certificate{revoked, issued} {
			waitUntilCRLRevokes(t, verifier, certificate)
		}
		r.runCommand("snapshot", "--trust", trust, "--out", snapshot)
		combined := testutil.Must(verify.LoadSnapshot(snapshot))
		for _, part := range []*verify.Snapshot{combined, combined.Successors[0]} {
			checkEqual(t, "number of revocations of CA "+part.CAID.String(), part.Revocations.Serials.Len(), 1)
		}
		staleSnapshot := filepath.Join(t.TempDir(), "snapshot.json")
		r.runCommand("snapshot", "--trust", staleTrust, "--out", staleSnapshot)
		checkCommandFails(t, r.program, []string{"verify", "--trust", trust, "--snapshot", snapshot, saveCertificate(t, issued.PEM)}, "revoked")
		for trust, snapshot := range map[string]string{trust: snapshot, staleTrust: staleSnapshot} {
			checkCommandFails(t, r.program, []string{"verify", "--trust", trust, "--snapshot", snapshot, saveCertificate(t, revoked.PEM)}, "revoked")
			r.runCommand("verify", "--trust", trust, "--snapshot", snapshot, saveCertificate(t, renewed.PEM))
		}

		r.runCommand(admin("next-log", "--from", "6", "--yes")...)
		next := r.obtain(subscriber, "next-log.test")
		checkEqual(t, "the successor's next log", [2]int{next.CAIndex, int(next.Serial.LogNumber())}, [2]int{1, 2})
	}, "--rate=50", "--order-timeout=120s")
	requireNoFailedOrder(t, result)
}

func TestSuccessorTakesOverFromLostKey(t *testing.T) {
	t.Parallel()
	formerToken, token := newNSSToken(t), newNSSToken(t)
	formerKey := formerToken.createKeyFile("generate", "former")
	cluster := testcluster.Start(t, "--shards=1", "--frontends=1", testcluster.WithSettings(t, fmt.Sprintf("[ca]\nkey_file = %q\n", formerKey)))
	former := obtainCertificate(t, cluster.NewSubscriber(t), "former.test")
	waitForCondition(t, "a landmark covers the certificate", func() bool {
		return strings.HasPrefix(string(fetchBody(t, http.DefaultClient, cluster.LogURL+"/landmarks")), "1\n")
	})
	sequencer := cluster.GetNode("sequencer-1").ConfigFile

	// The second successor takes over, so the first stays unused.
	updateCluster(t, cluster, func(settings *config.Cluster) {
		for _, id := range []string{"32473.4", successorID} {
			settings.CA.Successors = append(settings.CA.Successors, config.Successor{ID: config.ID{TrustAnchorID: testutil.Must(mtc.ParseTrustAnchorID(id))}})
		}
		settings.CA.Successors[0].State, settings.CA.Successors[1].KeyFile = config.CAReserve, token.createKeyFile("generate", "successor")
	})
	restartAll := func() {
		cluster.StopNodes(cluster.ListNames()...)
		cluster.StartNodes(cluster.ListNames()...)
		cluster.WaitUntilReady()
	}
	restartAll()
	subscriber := cluster.NewSubscriber(t)
	subscriber.Client.Retry = true
	order := testutil.Must(subscriber.PrepareOrder(t.Context(), "waiting.test"))

	formerToken.setFault("error")
	for _, name := range cluster.ListNames(config.RoleSequencer) {
		waitForCondition(t, name+" reports the lost key", func() bool { return strings.Contains(cluster.GetStatus(name).Reason, "CA 32473.1 cannot sign") })
	}
	var issued *testcluster.Certificate
	completed := make(chan error, 1)
	go func() {
		var err error
		issued, err = subscriber.CompleteOrder(t.Context(), order)
		completed <- err
	}()
	waitForCondition(t, "a shard holds the entry for the former CA", func() bool {
		return slices.ContainsFunc(cluster.ListNames(config.RoleShard), func(name string) bool {
			return strings.Contains(fetchMetrics(t, cluster.GetNode(name)), "\nmtca_shard_backlog_entries 1\n")
		})
	})
	repeatUntilOutput(t, "Set sequencer.log_number = 11", "admin", "next-ca", "--config", sequencer, "--to", successorID, "--abandon", "--yes")
	testutil.RequireNoError(t, <-completed)
	checkIssuer(t, issued, successorID)
	checkEqual(t, "index after the null entry", issued.Serial.Index(), 1)

	t.Log("The lost key does not keep the successor from revoking.")
	testutil.RequireNoError(t, subscriber.Client.RevokeCertificate(t.Context(), subscriber.Account, issued.Certificate.Raw, reasonSuperseded))
	waitUntilCRLRevokes(t, cluster.NewVerifier(t), issued)

	updateCluster(t, cluster, func(settings *config.Cluster) { settings.CA.State, settings.Sequencer.LogNumber = config.CARetired, 11 })
	for _, name := range cluster.ListNames(config.RoleSequencer) {
		testutil.RequireNoError(t, os.Remove(filepath.Join(cluster.Directory, name, config.SigningKeyFile)))
	}
	restartAll()
	waitForCondition(t, "the sequencer warns that the retirement precedes the expiry of a certificate", func() bool {
		return strings.Contains(fmt.Sprint(cluster.GetStatus("sequencer-1").Warnings), "CA 32473.1 is not online")
	})
	current := obtainCertificate(t, cluster.NewSubscriber(t), "current.test")
	snapshot := filepath.Join(t.TempDir(), "snapshot.json")
	repeatUntilOutput(t, "landmark subtrees", "snapshot", "--trust", cluster.TrustConfig, "--out", snapshot)
	cluster.RunCommand("verify", "--trust", cluster.TrustConfig, "--snapshot", snapshot, saveCertificate(t, current.PEM))
	checkCommandFails(t, cluster.Program, []string{"verify", "--trust", cluster.TrustConfig, saveCertificate(t, former.PEM)}, "the issuer is 32473.1")
	checkEqual(t, "size of the former CA's log", testutil.Must(testcluster.FetchCheckpoint(t.Context(), cluster.LogURL)).Size, 1)
}
