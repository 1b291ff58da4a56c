package e2e

import (
	"context"
	"encoding/json/v2"
	"fmt"
	"net/http"
	"os/exec"
	"path"
	"slices"
	"strings"
	"testing"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/acmeclient"
	"heliotrope.example/mtca/internal/audit"
	"heliotrope.example/mtca/internal/config"
	"heliotrope.example/mtca/internal/testcluster"
	"heliotrope.example/mtca/internal/testdns"
	"heliotrope.example/mtca/internal/testutil"
)

// auditor follows "Search" and "Export" in docs/operation/audit.md on one frontend.
type auditor struct {
	t          *testing.T
	configFile string
}

func (a auditor) makeArguments(command string, flags ...string) []string {
	return append([]string{"admin", command, "--config", a.configFile}, flags...)
}

func (a auditor) run(command string, flags ...string) string {
	a.t.Helper()
	return runProgram(a.t, ".", testcluster.BuildProgram(a.t, "mtca"), a.makeArguments(command, flags...)...)
}

func (a auditor) find(flags ...string) []audit.Entry {
	a.t.Helper()
	return parseEntries(a.t, a.run("audit", append(flags, "--json")...))
}

// identifyEntry omits the evidence of a validation, which moves to the record of the certificate.
func identifyEntry(entry audit.Entry) string {
	if entry.Event == "validation-succeeded" {
		entry.Evidence, entry.Quorum = nil, ""
	}
	return entry.String()
}

func parseEntries(t *testing.T, output string) (entries []audit.Entry) {
	t.Helper()
	for line := range strings.Lines(strings.TrimSuffix(output, "No record matches.\n")) {
		entries = append(entries, audit.Entry{})
		testutil.RequireNoError(t, json.Unmarshal([]byte(line), &entries[len(entries)-1]))
	}
	return entries
}

// requireEvents returns the entries that flags select, which must have the events in expected, in any order.
func (a auditor) requireEvents(expected string, flags ...string) (entries []audit.Entry) {
	a.t.Helper()
	entries = a.find(flags...)
	var actual []string
	for _, entry := range entries {
		actual = append(actual, entry.Event)
		if entry.Address != "127.0.0.1" {
			a.t.Errorf("%v lacks the client's address", &entry)
		}
	}
	if !slices.Equal(slices.Sorted(slices.Values(actual)), slices.Sorted(slices.Values(strings.Fields(expected)))) {
		a.t.Fatalf("%v finds %v, expected %s", flags, actual, expected)
	}
	return entries
}

// requireText fails the test unless the text that flags select has each of expected.
func (a auditor) requireText(flags []string, expected ...string) {
	a.t.Helper()
	text := a.run("audit", flags...)
	for _, part := range expected {
		if !strings.Contains(text, part) {
			a.t.Errorf("%v lacks %q:\n%s", flags, part, text)
		}
	}
}

// waitForText is requireText for a record that a node sends after its event.
func (a auditor) waitForText(flags []string, expected string) {
	a.t.Helper()
	testutil.WaitUntil(a.t, testcluster.Timeout, func() error {
		if text := a.run("audit", flags...); !strings.Contains(text, expected) {
			return fmt.Errorf("%v lacks %q:\n%s", flags, expected, text)
		}
		return nil
	})
}

func TestAuditTrailRecordsEveryEvent(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t)
	a := auditor{t, cluster.GetNode("frontend-2").ConfigFile}
	checkRecords := recordAuditedEvents(cluster, a)
	checkRecords()
	for expected, flags := range map[string][]string{
		"neither an account URL": {"--account", "x"}, "not the URL or ID of an order": {"--order", "x"}, "expected one of": {"--event", "x"},
		"not a domain name": {"--domain", "192.0.2.1"}, "neither an IP address": {"--address", "a.test"}, "must be one of": {"--method", "x"},
		"not a time": {"--since", "yesterday"}, "has no shard 3": {"--shard", "3"}, "not before": {"--since", "2027-01-02", "--until", "2027-01-01"},
	} {
		runRoutineChange(t, cluster, "frontend-2", 2, expected, append([]string{"audit"}, flags...)...)
	}
	for _, node := range cluster.ListNames(config.RoleFrontend, config.RoleShard, config.RoleSequencer) {
		a.waitForText([]string{"--event", "node-started"}, "node="+node)
	}
	a.requireText([]string{"--event", "node-started"}, `"version":"`, `"public_key_sha256":"`, `"cluster_file":"`)
	a.waitForText([]string{"--event", "crls-signed"}, `"crl_number":`)
	a.waitForText([]string{"--event", "configuration-reloaded"}, "node=frontend-2")

	serial := obtainCertificate(t, cluster.NewSubscriber(t), "compromised.test").Serial.Format()
	runSequencerCommand(cluster, "revoke", "--serial", serial, "--reason", "keyCompromise")
	a.requireText([]string{"--serial", serial}, "action=revoke")
	a.waitForText([]string{"--serial", serial}, `"cause":"operator"`)

	cluster.StopNodes("sequencer-2")
	replicas := cluster.ListNames(config.RoleShard)
	eraseDisks(t, cluster, replicas...)
	cluster.StartNodes(append(replicas, "sequencer-2")...)
	cluster.WaitUntilReady()
	checkRecords()
	a.waitForText([]string{"--event", "node-stopped"}, "node=sequencer-2")
}

func TestAuditTrailOutlastsItsShardUnderLoad(t *testing.T) {
	t.Parallel()
	requireEveryPromise(t, recordFaultRun(t, func(r *faultRun) {
		a := auditor{t, r.listRole(config.RoleFrontend)[1].ConfigFile}
		r.waitUntilIssuing()
		found := a.find("--domain", "test", "--method", "http-01", "--event", "certificate-issued")
		exported := a.find("--since", "2000-01-01", "--until", "2200-01-01")
		if len(found) == 0 || len(exported) < 3*len(found) {
			t.Fatalf("the search has %d certificates and the export %d records, expected at least 3 for each", len(found), len(exported))
		}

		r.repairFaults(r.injectFault("empty-disk", "shard-1-1", "shard-1-2", "shard-1-3"))
		r.waitUntilIssuing()
		restored := map[string]bool{}
		for _, entry := range a.find() {
			restored[identifyEntry(entry)] = true
		}
		for _, entry := range exported {
			if !restored[identifyEntry(entry)] {
				t.Errorf("the restored shard lacks %v", &entry)
			}
		}
		checkOneRecordPerEntry(a, r.fetchPublishedSize())
	}))
}

func TestAuditTrailDuringAnOutageOfShards(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t)
	a := auditor{t, cluster.GetNode("frontend-1").ConfigFile}
	replicas := cluster.ListNames(config.RoleShard)
	cluster.KillNodes(replicas...)
	a.run("reload")
	cluster.KillNodes("frontend-1")
	cluster.StartNodes(append(replicas[:3:3], "frontend-1")...)
	cluster.WaitForLeader("shard-1")
	testutil.WaitUntil(t, testcluster.Timeout, func() error {
		flags := a.makeArguments("audit", "--shard", "1", "--event", "admin-finished")
		if output, _ := exec.CommandContext(t.Context(), cluster.Program, flags...).CombinedOutput(); !strings.Contains(string(output), "action=reload") {
			return fmt.Errorf("the reload is missing from: %s", output)
		}
		return nil
	})
	checkCommandFails(t, cluster.Program, a.makeArguments("audit", "--event", "admin"), "action=reload", "the result is incomplete", "shard 2")
}

func TestAuditTrailRecordsTheRecoveryOfItsOwnShard(t *testing.T) {
	t.Parallel()
	s := startACMEServer(t, "--shards", "1")
	s.backUpShard(t, true)()
	a := auditor{t, s.GetNode("frontend-1").ConfigFile}
	a.waitForText([]string{"--event", "admin-started"}, "action=recover")
	a.waitForText([]string{"--event", "admin-finished"}, "no longer waits for the lost data")
}

// recordAuditedEvents causes the events of a subscriber and an operator, and returns a check of their records.
func recordAuditedEvents(cluster *testcluster.Cluster, a auditor) (check func()) {
	t, ctx := a.t, a.t.Context()
	subscriber := cluster.NewSubscriber(t)
	first, second := obtainCertificate(t, subscriber, "audited.test"), obtainCertificate(t, subscriber, "audited.test")
	testutil.RequireNoError(t, subscriber.Client.RevokeCertificate(ctx, subscriber.Account, first.Certificate.Raw, 4))
	a.waitForText([]string{"--order", first.Order.URL}, "certificate-revoked")
	sequencer := auditor{t, cluster.GetNode("sequencer-1").ConfigFile}
	sequencer.run("revoke-range", "--first", second.Serial.Format(), "--last", second.Serial.Format(), "--yes", "--before-renewal")
	a.run("block", "--name", "Blocked.audited.test", "--comment", "ticket 1")
	var keyFlags []string // Their request exceeds the message of a record.
	for index := range 1100 {
		keyFlags = append(keyFlags, fmt.Sprintf("--key-hash=%064x", index))
	}
	a.run("block", keyFlags...)
	a.run("set-limit", "--limit", "orders_per_account", "--subject", subscriber.Account.URL, "--count", "99")
	a.run("suspend-account", "--account", subscriber.Account.URL, "--comment", "ticket 2")
	a.run("resume-account", "--account", subscriber.Account.URL)
	a.run("reload")
	response, err := http.Post(testutil.Must(config.LoadNode(a.configFile)).GetStatusBaseURL()+"/admin/reload", "", nil)
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, response.Body.Close())

	_, err = subscriber.ObtainCertificate(ctx, "Rejected.invalid")
	checkRejection(t, err, acme.RejectedIdentifier, "")
	badCSR := testutil.Must(subscriber.PrepareOrder(ctx, "csr.audited.test"))
	checkRejection(t, subscriber.Client.Finalize(ctx, subscriber.Account, badCSR, createCSR(generateKey(t), "other.test")), acme.BadCSR, "")
	testutil.RequireNoError(t, testdns.ControlClient{URL: cluster.DNSControlURL}.AddRecord(ctx, "caa.test", "CAA", `0 issue "other.test"`))
	_, err = subscriber.ObtainCertificate(ctx, "caa.test")
	checkRejection(t, err, acme.CAA, "")
	subscriber.Solver = acmeclient.DNSSolver{ChangeRecord: func(context.Context, string, string, string) error { return nil }}
	if _, err = subscriber.ObtainCertificate(ctx, "xn--bcher-kva.test"); err == nil {
		t.Fatal("a validation without a TXT record succeeded")
	}

	account, next := subscriber.Account, testutil.Must(acmeclient.NewAccount(generateKey(t)))
	testutil.Must(subscriber.Client.Post(ctx, account, account.URL, acme.AccountRequest{Contact: []string{"mailto:a@example.test"}}, nil))
	testutil.RequireNoError(t, subscriber.Client.ChangeKey(ctx, account, next))
	testutil.Must(subscriber.Client.Post(ctx, next, account.URL, acme.AccountRequest{Status: acme.StatusDeactivated}, nil))
	return func() {
		t.Helper()
		const issuance = "order-created validation-succeeded certificate-issued "
		a.requireEvents(issuance+"revocation-requested certificate-revoked", "--order", first.Order.URL)
		a.requireEvents(issuance+"admin-started admin-finished", "--serial", second.Serial.Format()) // with the reused validation
		a.requireText([]string{"--serial", second.Certificate.SerialNumber.Text(16)},
			"action=revoke-range", "(uid ", "node=sequencer-1", `reused_orders=["`+path.Base(first.Order.URL), `"method":"dns-01"`)
		a.requireEvents("request-refused", "--name", "rejected.invalid")
		a.requireEvents("order-created validation-succeeded request-refused", "--name", "csr.audited.test")
		a.requireText([]string{"--name", "csr.audited.test", "--event", "validation"}, `evidence={`, `"method":"dns-01"`)
		a.requireEvents("certificate-issued certificate-issued", "--domain", "audited.test", "--method", "dns-01", "--address", "127.0.0.0/8", "--event", "certificate-issued")
		a.requireEvents("validation-succeeded validation-succeeded", "--domain", "Audited.test.", "--event", "validation")
		a.requireEvents("", "--domain", "audited.test", "--method", "http-01")
		a.requireEvents("", "--domain", "udited.test")
		a.requireEvents("admin-denied", "--address", "127.0.0.1", "--event", "admin-denied")
		a.requireEvents("", "--address", "192.0.2.1")
		a.requireText([]string{"--name", "blocked.audited.test"}, "action=change-rules", "ticket 1")
		a.requireEvents("admin-started admin-finished", "--name", "blocked.audited.test")
		a.requireText([]string{"--event", "admin-finished"}, fmt.Sprintf("%064x", 999), fmt.Sprintf("%064x", len(keyFlags)-1))
		a.requireText([]string{"--account", account.URL, "--event", "admin"}, "orders_per_account", "action=set-suspended", "ticket 2")
		a.requireText([]string{"--order", path.Base(badCSR.URL)}, "badCSR", `message={"csr":"`)
		a.requireText([]string{"--name", "caa.test", "--event", "issuance-refused"}, `0 issue \"other.test\"`)
		a.requireEvents("order-created validation-failed", "--name", "Bücher.test.")
		a.requireEvents("account-created account-updated account-key-changed account-deactivated", "--account", account.URL, "--event", "account")
		a.requireEvents("", "--account", account.URL, "--until", "2000-01-01")
		a.requireText([]string{"--event", "admin"}, "action=reload")
	}
}

// checkOneRecordPerEntry exports the trail, in which each of the first size entries of the log must be issued once, with its evidence.
func checkOneRecordPerEntry(a auditor, size uint64) {
	testutil.WaitUntil(a.t, testcluster.Timeout, func() error {
		counts := map[string]int{}
		for _, entry := range a.find() {
			if entry.Event == "certificate-issued" && len(entry.Validations) == len(entry.Names) && entry.Evidence != nil {
				counts[entry.Serials[0]]++
			}
		}
		for index := range size {
			if count := counts[fmt.Sprint("1/", index)]; count != 1 {
				return fmt.Errorf("entry %d has %d records of its issuance, expected 1", index, count)
			}
		}
		return nil
	})
}

// checkAuditTrail takes a certificate of the first CA that its subscriber has revoked, and one of the second that an operator has.
func (k *keyChange) checkAuditTrail(first, second *testcluster.Certificate) {
	a := auditor{k.t, k.GetNode("frontend-1").ConfigFile}
	k.runOnFrontend(2, "name the issuer with --ca", "audit", "--serial", formatSerial(second))
	k.runOnFrontend(2, "is not one of the cluster's CAs", "audit", "--ca", "32473.9")
	a.waitForText([]string{"--serial", formatSerial(first), "--ca", oldCAID, "--event", "certificate-revoked"}, "ca="+oldCAID)
	a.waitForText([]string{"--serial", formatSerial(second), "--ca", newCAID, "--event", "admin"}, "action=revoke")
	for _, id := range []string{oldCAID, newCAID} { // The first CA's log is the longer one, so both have this serial number.
		entries := a.find("--serial", formatSerial(second), "--ca", id, "--event", "certificate-issued", "--event", "admin")
		isSecond := slices.ContainsFunc(entries, func(entry audit.Entry) bool { return entry.Order == path.Base(second.Order.URL) })
		if isSecond != (id == newCAID) || len(entries) == 0 || slices.ContainsFunc(entries, func(entry audit.Entry) bool { return entry.CA != id }) {
			k.t.Errorf("--ca %s finds %v", id, entries)
		}
	}
	a.waitForText([]string{"--event", "admin-finished"}, "action=set-shares")
	a.requireNoQueries("list-shares", "evidence")
}

// requireNoQueries fails the test if the trail has a record of one of actions, or of a search.
func (a auditor) requireNoQueries(actions ...string) {
	a.t.Helper()
	for _, entry := range a.find("--event", "admin") {
		if slices.Contains(actions, entry.Action) || strings.HasPrefix(entry.Action, "audit") {
			a.t.Errorf("the trail has the read-only operation %v", &entry)
		}
	}
}
