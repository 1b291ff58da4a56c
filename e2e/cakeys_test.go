package e2e

import (
	"encoding/json/v2"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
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

// The tests in this file follow "Change the CA key" in docs/operation/keys.md.

const oldCAID, newCAID, spareCAID = "32473.1", "32473.3", "32473.4"

// keyChange is a cluster whose second CA takes over.
type keyChange struct {
	*testcluster.Cluster
	t           *testing.T
	nextAddress func() string
	// readerAddress is the public address of the second CA's reader.
	readerAddress string
}

func startKeyChange(t *testing.T) *keyChange {
	cluster := testcluster.Start(t, "--shards=1", "--landmark-interval=1s", ed25519Flag)
	k := &keyChange{Cluster: cluster, t: t, nextAddress: newAddressSource(cluster)}
	k.readerAddress = k.nextAddress()
	return k
}

func (k *keyChange) getLogURL() string { return "http://" + k.readerAddress }

// addReserves takes the key file of the second CA, which may be "". Nothing listens at the URL of the third.
func (k *keyChange) addReserves(keyFile string) {
	newReserve := func(id, keyFile, url string) config.FurtherCA {
		return config.FurtherCA{ID: config.ID{TrustAnchorID: testutil.Must(mtc.ParseTrustAnchorID(id))}, State: config.CAReserve, KeyFile: keyFile, Log: config.Log{URL: url}}
	}
	updateCluster(k.t, k.Cluster, func(settings *config.Cluster) {
		settings.FurtherCAs = []config.FurtherCA{newReserve(newCAID, keyFile, k.getLogURL()), newReserve(spareCAID, "", "http://"+k.nextAddress())}
	})
}

// activateSecondCA returns the nodes that have yet to reload.
func (k *keyChange) activateSecondCA() (remainingNames []string) {
	remainingNames = slices.DeleteFunc(k.ListNames(), func(name string) bool { return k.GetNode(name).Role == config.RoleMirror })
	updateCluster(k.t, k.Cluster, func(settings *config.Cluster) {
		ca := &settings.FurtherCAs[0]
		ca.State, ca.Readers = config.CAActive, []config.Machine{{Address: k.nextAddress(), StatusListen: k.nextAddress(), PublicListen: k.readerAddress}}
		for range 3 {
			ca.Sequencer.Replicas = append(ca.Sequencer.Replicas, config.Machine{Address: k.nextAddress(), StatusListen: k.nextAddress()})
		}
	})
	reloadNodes(k.t, k.Cluster, k.ListNames(config.RoleMirror, config.RoleWALArchive)...)
	k.StartNodes(k.listNodesOfSecondCA()...)
	return remainingNames
}

func (k *keyChange) listNodesOfSecondCA() []string {
	return slices.DeleteFunc(k.ListNames(), func(name string) bool { return !strings.HasPrefix(name, "ca-2-") })
}

// waitUntilSecondCACanIssue also waits for the mirrors, which cosign a new log only once its reader has told them the sealed size.
func (k *keyChange) waitUntilSecondCACanIssue() {
	k.t.Helper()
	names := k.listNodesOfSecondCA()
	k.WaitUntilReady(names...)
	waitForCondition(k.t, "no node of the second CA reports an outage", func() bool {
		return !slices.ContainsFunc(names, func(name string) bool { return k.GetStatus(name).Outage != "" })
	})
}

func (k *keyChange) runOnFrontend(expectedCode int, expectedText string, arguments ...string) {
	k.t.Helper()
	runRoutineChange(k.t, k.Cluster, "frontend-1", expectedCode, expectedText, arguments...)
}

func (k *keyChange) setNewShare(percent int, flags ...string) {
	k.t.Helper()
	k.runOnFrontend(0, "Every frontend applies", append([]string{"set-shares", fmt.Sprint(oldCAID, "=", 100-percent), fmt.Sprint(newCAID, "=", percent)}, flags...)...)
}

// retireFirstCA reloads the remaining nodes.
func (k *keyChange) retireFirstCA() {
	updateCluster(k.t, k.Cluster, func(settings *config.Cluster) { settings.CA.State = config.CARetired })
	reloadNodes(k.t, k.Cluster, k.ListNames()...)
}

func (k *keyChange) obtainFrom(expectedID string, subscriber *testcluster.Subscriber, name string) *testcluster.Certificate {
	k.t.Helper()
	certificate := obtainCertificate(k.t, subscriber, name)
	checkEqual(k.t, "the issuer for "+name, certificate.Issuer.String(), expectedID)
	return certificate
}

// replaceCertificate returns the renewal of certificate, by an order with "replaces".
func (k *keyChange) replaceCertificate(certificate *testcluster.Certificate) *testcluster.Certificate {
	k.t.Helper()
	ctx, owner, request := k.t.Context(), certificate.Owner, newOrderRequest(certificate.Certificate.DNSNames...)
	request.Replaces = formatCertificateID(certificate)
	order := testutil.Must(owner.Client.CreateOrder(ctx, owner.Account, request))
	testutil.RequireNoError(k.t, owner.Client.Authorize(ctx, owner.Account, order, owner.Solver))
	renewed := testutil.Must(owner.CompleteOrder(ctx, order))
	_, err := owner.Client.CreateOrder(ctx, owner.Account, request)
	checkRejection(k.t, err, acme.AlreadyReplaced, "")
	return renewed
}

func (k *keyChange) isRenewalDue(certificate *testcluster.Certificate) bool {
	return testutil.Must(certificate.Owner.Client.FetchRenewalInfo(k.t.Context(), formatCertificateID(certificate))).SuggestedWindow.End.Before(time.Now())
}

// startRecordedLoad returns a function that stops the load, and checks its history against the logs of both CAs.
func (k *keyChange) startRecordedLoad() (finish func()) {
	checkHistory := startRecordedLoad(k.t, k.Cluster, "--landmark-fraction=0.2")
	return func() {
		summary := checkHistory(map[string]string{newCAID: k.getLogURL()})
		for number, log := range summary.Logs {
			if k.t.Logf("Log %d has %d recorded certificates.", number, log.ReceivedCount); log.ReceivedCount == 0 || len(summary.Logs) != 2 {
				k.t.Error("expected recorded certificates in one log of each CA")
			}
		}
	}
}

// requireVerification waits until mtca verify, with a refreshed snapshot, prints expected for both forms of certificate.
func (k *keyChange) requireVerification(certificate *testcluster.Certificate, snapshotFile, expected string) {
	t, ctx, owner := k.t, k.t.Context(), certificate.Owner
	t.Helper()
	standalone := testutil.Must(owner.Client.DownloadCertificate(ctx, owner.Account, certificate.Order.Certificate, acme.MediaTypeChain))
	var relative acmeclient.Download
	waitForCondition(t, "a landmark covers the certificate", func() bool {
		relative = testutil.Must(owner.Client.DownloadCertificate(ctx, owner.Account, standalone.OptionalAlternateURL, acme.MediaTypeChain))
		return relative.PEM != nil
	})
	path := filepath.Join(t.TempDir(), "forms.pem")
	writeText(t, path, string(certificate.PEM)+string(relative.PEM))
	waitForCondition(t, "both forms are "+expected, func() bool {
		k.RunCommand("snapshot", "--trust", k.TrustConfig, "--out", snapshotFile)
		output, _ := exec.CommandContext(ctx, k.Program, "verify", "--trust", k.TrustConfig, "--snapshot", snapshotFile, path).Output()
		return strings.Count(string(output), ": "+expected) == 2
	})
}

func TestCAKeyChangeUnderLoad(t *testing.T) {
	t.Parallel()
	token, k := newSoftHSMToken(t), startKeyChange(t)
	ctx, snapshotFile, staleVerifier := t.Context(), filepath.Join(t.TempDir(), "snapshot.json"), k.NewVerifier(t)

	t.Log("Two reserves are added, while clients know only the first key.")
	strictLoad := k.StartLoad(t, false)
	k.addReserves(token.createKeyFile("generate", "ca-2", ed25519Flag))
	reloadNodes(t, k.Cluster, k.ListNames()...)
	k.runOnFrontend(1, "is not active", "set-shares", newCAID+"=100")
	strictLoad.WaitForProgress()
	strictLoad.Stop()
	subscriber := k.NewSubscriber(t)
	early, compromised := k.obtainFrom(oldCAID, subscriber, "early.test"), k.obtainFrom(oldCAID, subscriber, "compromised.test")
	revokeWithKey := func(certificate *testcluster.Certificate) {
		signer := testutil.Must(acmeclient.NewAccount(certificate.Key))
		testutil.RequireNoError(t, subscriber.Client.RevokeCertificate(ctx, signer, certificate.Certificate.Raw, sequencerapi.ReasonKeyCompromise))
	}
	revokeWithKey(compromised)
	k.requireVerification(early, snapshotFile, "valid")

	t.Log("The second CA becomes active.")
	finishRecordedLoad, strictLoad := k.startRecordedLoad(), k.StartLoad(t, false)
	remainingNames := k.activateSecondCA()
	reloadNodes(t, k.Cluster, "frontend-1")
	k.runOnFrontend(1, "shard-1-1 has not loaded a cluster file in which CA 32473.3 is active", "set-shares", newCAID+"=100")
	reloadNodes(t, k.Cluster, remainingNames...)
	k.RunCommand("status", "--config", k.GetNode("frontend-1").ConfigFile, "--wait", testcluster.Timeout.String())
	k.waitUntilSecondCACanIssue()
	k.runOnFrontend(1, "add up to 110", "set-shares", oldCAID+"=100", newCAID+"=10")
	k.runOnFrontend(2, "is not a CA ID and a whole percentage", "set-shares", newCAID+"=ten")
	k.runOnFrontend(2, "--ca applies only", "list-shares", "--ca", newCAID)
	k.runOnFrontend(0, oldCAID+"  active   100%", "list-shares")

	t.Log("It gets a tenth of the names, none, and then all.")
	k.setNewShare(10)
	k.obtainFrom(oldCAID, subscriber, "site-0.test")
	canary := k.obtainFrom(newCAID, subscriber, "site-31.test")
	if _, err := testcluster.VerifyPEM(staleVerifier, canary.PEM); !errors.Is(err, verify.ErrUntrusted) || !strings.Contains(err.Error(), "the issuer is 32473.3, not CA 32473.1") {
		t.Errorf("a client that knows only the first key gives the error %v", err)
	}
	k.setNewShare(0)
	checkEqual(t, "the issuer of the renewal after going back", k.replaceCertificate(canary).Issuer.String(), oldCAID)
	k.requireVerification(canary, snapshotFile, "valid")
	k.setNewShare(100)
	renewed := k.replaceCertificate(early)
	checkEqual(t, "the issuer of the renewal after the takeover", renewed.Issuer.String(), newCAID)
	strictLoad.WaitForProgress()
	strictLoad.Stop()

	t.Log("The leaders of the shard and of one CA die while both CAs issue.")
	k.setNewShare(50)
	leaders := []string{k.WaitForLeader("shard-1"), k.WaitForLeader("ca-2-sequencer")}
	k.KillNodes(leaders...)
	k.StartNodes(leaders...)
	k.WaitUntilReady()
	k.setNewShare(100)

	t.Log("A compromised key revokes the certificates of both CAs.")
	order := testutil.Must(subscriber.PrepareOrder(ctx, "same-key.test"))
	testutil.RequireNoError(t, subscriber.Client.Finalize(ctx, subscriber.Account, order, createCSR(early.Key, "same-key.test")))
	chain := slices.Clone(testutil.Must(subscriber.Client.DownloadCertificate(ctx, subscriber.Account, order.Certificate, acme.MediaTypeChain)).PEM)
	sameKey := &testcluster.Certificate{Result: testutil.Must(testcluster.VerifyPEM(k.NewVerifier(t), chain, "same-key.test")), PEM: chain, Order: order, Owner: subscriber}
	revokeWithKey(early)
	for _, certificate := range []*testcluster.Certificate{early, sameKey} {
		k.requireVerification(certificate, snapshotFile, "invalid: revoked")
		waitForCondition(t, "the renewal is due", func() bool { return k.isRenewalDue(certificate) })
		crlFile, certificateFile := filepath.Join(t.TempDir(), "list.crl"), filepath.Join(t.TempDir(), "certificate.pem")
		writeText(t, certificateFile, string(certificate.PEM))
		waitForCondition(t, "the CRL lists the certificate", func() bool {
			writeText(t, crlFile, string(fetchBody(t, http.DefaultClient, certificate.Certificate.CRLDistributionPoints[0])))
			output, _ := exec.CommandContext(ctx, k.Program, "verify", "--trust", k.TrustConfig, "--crl", crlFile, certificateFile).Output()
			return strings.Contains(string(output), "a CRL lists")
		})
	}
	checkEqual(t, "the renewal of another certificate is due", k.isRenewalDue(renewed), false)
	k.runOnFrontend(1, "name the issuer with --ca", "evidence", "--serial", formatSerial(renewed))
	k.runOnFrontend(0, renewed.Order.URL, "evidence", "--serial", formatSerial(renewed), "--ca", newCAID)
	for _, flags := range [][]string{nil, {"--ca", newCAID}} {
		runRoutineChange(t, k.Cluster, "sequencer-1", 2, "sequencer-1 belongs to CA "+oldCAID, append([]string{"revoke", "--serial", formatSerial(renewed), "--reason", "superseded"}, flags...)...)
	}
	runRoutineChange(t, k.Cluster, "ca-2-sequencer-1", 0, "", "revoke", "--ca", newCAID, "--serial", formatSerial(canary), "--reason", "superseded")
	k.requireVerification(canary, snapshotFile, "invalid: revoked")
	k.checkAuditTrail(early, canary)
	if metrics := fetchMetrics(t, k.GetNode("ca-2-reader-1")); !strings.Contains(metrics, `mtca_reader_landmark_size{ca="32473.3"}`) {
		t.Error("the metrics of the second CA's reader lack its ID")
	}
	k.checkStatusPage(renewed)
	finishRecordedLoad()
	events := k.RunCommand("monitor", "--trust", k.TrustConfig, "--state-dir", t.TempDir(), "--once", "--watch", "early.test")
	if !strings.Contains(events, "certificate: CA "+oldCAID) || !strings.Contains(events, "certificate: CA "+newCAID) {
		t.Errorf("the monitor has not reported a certificate of each CA:\n%s", events)
	}

	t.Log("The first CA retires.")
	strictLoad = k.StartLoad(t, false)
	oldNodes := slices.Clone(k.Nodes)
	k.retireFirstCA()
	k.Nodes, oldNodes = oldNodes, k.Nodes
	k.StopNodes("sequencer-1", "sequencer-2", "sequencer-3", "reader-1", "reader-2")
	k.Nodes = oldNodes
	k.RunCommand("status", "--config", k.GetNode("frontend-1").ConfigFile, "--wait", testcluster.Timeout.String())
	strictLoad.WaitForProgress()
	strictLoad.Stop()
	k.requireVerification(renewed, snapshotFile, "valid")
	k.runOnFrontend(0, early.Order.URL, "evidence", "--serial", formatSerial(early), "--ca", oldCAID)

	t.Log("Without it, the other groups are restored from their archives, and keep its blocked keys.")
	k.KillNodes(k.ListNames()...)
	for _, name := range k.ListNames(config.RoleShard, config.RoleSequencer) {
		testutil.RequireNoError(t, os.RemoveAll(k.GetNode(name).DataDirectory))
	}
	k.Restart()
	checkDownload(t, renewed)
	checkRejection(t, finalizeWithKey(ctx, subscriber, compromised.Key), acme.BadCSR, "compromised")
	k.obtainFrom(newCAID, subscriber, "last.test")
	testutil.Must(testcluster.FetchCheckpoint(ctx, k.Mirrors[0].LogURL)) // Mirrors keep serving the retired CA's log.
}

// checkStatusPage looks up a certificate of the second CA on the page of the first, and its serial number on its own.
func (k *keyChange) checkStatusPage(certificate *testcluster.Certificate) {
	for query, text := range map[string]string{"": string(certificate.PEM), "?ca=" + newCAID: formatSerial(certificate)} {
		response, err := http.Post(k.StatusPageURL+"api/lookup"+query, "text/plain", strings.NewReader(text))
		testutil.RequireNoError(k.t, err)
		var result struct {
			State string `json:"state"`
			CAID  string `json:"ca_id"`
		}
		testutil.RequireNoError(k.t, errors.Join(json.UnmarshalRead(response.Body, &result), response.Body.Close()))
		checkEqual(k.t, "the look-up"+query, result.State+" "+result.CAID, "valid "+newCAID)
	}
	if overview := string(fetchBody(k.t, http.DefaultClient, k.StatusPageURL+"api/overview?ca="+newCAID)); !strings.Contains(overview, `"ca_id":"32473.3","active_cas":["32473.1","32473.3"]`) {
		k.t.Errorf("the overview of the second CA is %.200s", overview)
	}
}

func TestReserveTakesOverFromALostCA(t *testing.T) {
	t.Parallel()
	k := startKeyChange(t)
	k.addReserves("")
	k.RetryRequests = true
	ctx, subscriber := t.Context(), k.NewSubscriber(t)
	issued, order := k.obtainFrom(oldCAID, subscriber, "issued.test"), testutil.Must(subscriber.PrepareOrder(ctx, "stranded.test"))
	compromised := k.obtainFrom(oldCAID, subscriber, "compromised.test")
	signer := testutil.Must(acmeclient.NewAccount(compromised.Key))
	testutil.RequireNoError(t, subscriber.Client.RevokeCertificate(ctx, signer, compromised.Certificate.Raw, sequencerapi.ReasonKeyCompromise))
	lostNames, readers, frontends := k.ListNames(config.RoleSequencer, config.RoleReader), k.ListNames(config.RoleReader), k.ListNames(config.RoleFrontend)
	k.KillNodes(lostNames...)
	testutil.Must(subscriber.Client.Post(ctx, subscriber.Account, order.Finalize, newFinalizeRequest(issued.Key, "stranded.test"), nil))

	reloadNodes(t, k.Cluster, slices.DeleteFunc(k.activateSecondCA(), func(name string) bool { return slices.Contains(lostNames, name) })...)
	k.waitUntilSecondCACanIssue()
	k.KillNodes(frontends...) // Only the readers' disks have the blocked key now.
	k.StartNodes(frontends...)
	waitForCondition(t, "frontend-1 runs", func() bool { return k.GetStatus("frontend-1").Reason == "waiting for a reader" })
	k.runOnFrontend(1, "may lack blocked keys of CA "+oldCAID, "set-shares", newCAID+"=100")
	k.StartNodes(readers...)
	waitForCondition(t, "set-shares succeeds, once frontend-1 has reconnected to the readers", func() bool {
		return exec.CommandContext(ctx, k.Program, "admin", "set-shares", newCAID+"=100", "--config", k.GetNode("frontend-1").ConfigFile).Run() == nil
	})
	k.StopNodes(readers...)
	k.retireFirstCA()
	k.StopNodes(frontends...)
	k.StartNodes(frontends...)
	k.RunCommand("status", "--config", k.GetNode("frontend-1").ConfigFile, "--wait", testcluster.Timeout.String())

	waitForCondition(t, "the order that waited for the lost CA is invalid", func() bool {
		var current acme.Order
		testutil.Must(subscriber.Client.Post(ctx, subscriber.Account, order.URL, nil, &current))
		return current.Status == acme.StatusInvalid
	})
	checkRejection(t, finalizeWithKey(ctx, subscriber, compromised.Key), acme.BadCSR, "compromised")
	checkEqual(t, "the renewal is due", k.isRenewalDue(issued), true)
	checkEqual(t, "the issuer of the renewal", k.replaceCertificate(issued).Issuer.String(), newCAID)
	checkRejection(t, subscriber.Client.RevokeCertificate(ctx, subscriber.Account, issued.Certificate.Raw, 0), acme.Unauthorized, "is retired")
	if _, err := testcluster.VerifyPEM(k.NewVerifier(t), issued.PEM); !errors.Is(err, verify.ErrUntrusted) {
		t.Errorf("with the new %s, the lost CA's certificate gives the error %v", provision.TrustFile, err)
	}
}

func TestOperatorRevokesEveryCompromisedCertificateWhileAnotherCAIsDown(t *testing.T) {
	t.Parallel()
	k := startKeyChange(t)
	subscriber := k.NewSubscriber(t)
	first, second := obtainCertificate(t, subscriber, "first.test"), obtainCertificate(t, subscriber, "second.test")
	k.addReserves("")
	reloadNodes(t, k.Cluster, k.activateSecondCA()...)
	k.KillNodes(k.listNodesOfSecondCA()...)
	runRoutineChange(t, k.Cluster, "sequencer-1", 1, "--serial "+formatSerial(second)+": the certificate is revoked, but another active CA",
		"revoke", "--ca", oldCAID, "--reason", "keyCompromise", "--serial", formatSerial(first), "--serial", formatSerial(second))
	waitForCondition(t, "both certificates are revoked", func() bool { return k.isRenewalDue(first) && k.isRenewalDue(second) })
}
