package e2e

import (
	"context"
	"encoding/json/v2"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/acmeclient"
	"heliotrope.example/mtca/internal/audit"
	"heliotrope.example/mtca/internal/config"
	"heliotrope.example/mtca/internal/devcluster"
	"heliotrope.example/mtca/internal/testcluster"
	"heliotrope.example/mtca/internal/testdns"
	"heliotrope.example/mtca/internal/testutil"
	"heliotrope.example/mtca/internal/tilestore/s3archive/s3test"
)

// auditor follows docs/audit.md on one frontend.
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

func (a auditor) find(flags ...string) (entries []audit.Entry) {
	a.t.Helper()
	for line := range strings.Lines(strings.TrimSuffix(a.run("audit", append(flags, "--json")...), "No record matches.\n")) {
		entries = append(entries, audit.Entry{})
		testutil.RequireNoError(a.t, json.Unmarshal([]byte(line), &entries[len(entries)-1]))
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

func TestAuditTrailRecordsEveryEventAndOutlastsEveryDisk(t *testing.T) {
	t.Parallel()
	program := testcluster.BuildProgram(t, "mtca")
	server := s3test.Start(t)
	result := recordFaultRun(t, func(r *faultRun) {
		cluster := &testcluster.Cluster{Endpoints: r.Endpoints}
		a := auditor{t, filepath.Join(r.GetDirectory(), "frontend-2", "node.toml")}
		checkHistory := recordAuditedEvents(r, a)
		checkHistory()
		for expected, flags := range map[string][]string{
			"neither an account URL": {"--account", "x"}, "not the URL or ID of an order": {"--order", "x"}, "expected one of": {"--event", "x"},
			"not a time": {"--since", "yesterday"}, "has no shard 2": {"--shard", "2"}, "not before": {"--since", "2027-01-02", "--until", "2027-01-01"},
		} {
			command := exec.CommandContext(t.Context(), program, a.makeArguments("audit", flags...)...)
			if output, _ := command.CombinedOutput(); command.ProcessState.ExitCode() != 2 || !strings.Contains(string(output), expected) {
				t.Errorf("%v ended with %v and %q, expected exit status 2 and %q", flags, command.ProcessState, output, expected)
			}
		}
		checkCommandFails(t, program, a.makeArguments("archive-audit"), "no [storage.s3]")
		checkCommandFails(t, program, a.makeArguments("copy-audit", "--from", "1"), "still receives new orders")

		t.Log("Each replica gets the bucket and an empty disk.")
		for _, replica := range r.listGroup("shard-1") {
			configureAuditBucket(t, replica, server)
			r.repairFaults(r.injectFault("empty-disk", replica.Name))
			r.waitUntilIssuing()
		}
		checkHistory()
		a.run("archive-audit")
		if keys := server.ListKeys(t, "ca/shard-1/audit/"); len(keys) == 0 {
			t.Error("the bucket has no segment")
		}
		r.repairFaults(r.injectFault("kill", "shard-1-1", "shard-1-2", "shard-1-3"))
		r.waitUntilIssuing()
		checkHistory()
		checkOneRecordPerEntry(a, r.fetchPublishedSize())
		for _, node := range cluster.ListNames(config.RoleFrontend, config.RoleShard, config.RoleSequencer, config.RoleReader) {
			a.waitForText([]string{"--event", "node-started"}, "node="+node)
		}
		checkCompromisedKeyIsRecorded(r, a)
		a.waitForText([]string{"--event", "crls-signed"}, `"range_count":1,`)
		a.waitForText([]string{"--event", "configuration-reloaded"}, "node=frontend-2")
	})
	requireNoFailedOrder(t, result)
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

// recordAuditedEvents causes the events of a subscriber and an operator, and returns a check of their records.
func recordAuditedEvents(r *faultRun, a auditor) (check func()) {
	t, ctx := r.t, r.t.Context()
	subscriber := r.newSubscriber(0, nil)
	first, second := r.obtain(subscriber, "audited.test"), r.obtain(subscriber, "audited.test")
	testutil.RequireNoError(t, subscriber.Client.RevokeCertificate(ctx, subscriber.Account, first.Certificate.Raw, 4))
	sequencer := auditor{t, r.listGroup("sequencer")[0].ConfigFile}
	sequencer.run("revoke-range", "--first", second.Serial.Format(), "--last", second.Serial.Format(), "--yes")
	a.run("reload")
	response, err := http.Post(testutil.Must(config.LoadNode(a.configFile)).GetStatusBaseURL()+"/admin/reload", "", nil)
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, response.Body.Close())

	_, err = subscriber.ObtainCertificate(ctx, "Rejected.invalid")
	checkRefusal(t, err, acme.RejectedIdentifier, "")
	badCSR := testutil.Must(subscriber.PrepareOrder(ctx, "csr.test"))
	checkRefusal(t, subscriber.Client.Finalize(ctx, subscriber.Account, badCSR, createCSR(generateKey(t), "other.test")), acme.BadCSR, "")
	testutil.RequireNoError(t, testdns.ControlClient{URL: r.Endpoints.DNSControlURL}.AddRecord(ctx, "caa.test", "CAA", `0 issue "other.test"`))
	_, err = subscriber.ObtainCertificate(ctx, "caa.test")
	checkRefusal(t, err, acme.CAA, "")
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
		a.requireEvents("order-created validation-succeeded request-refused", "--name", "csr.test")
		a.requireText([]string{"--order", path.Base(badCSR.URL)}, "badCSR", `message={"csr":"`)
		a.requireText([]string{"--name", "caa.test", "--event", "issuance-refused"}, `0 issue \"other.test\"`)
		a.requireEvents("order-created validation-failed", "--name", "Bücher.test.")
		a.requireEvents("account-created account-updated account-key-changed account-deactivated", "--account", account.URL, "--event", "account")
		a.requireEvents("", "--account", account.URL, "--until", "2000-01-01")
		a.requireEvents("admin-denied", "--event", "admin-denied")
		a.requireText([]string{"--event", "admin"}, "action=reload")
	}
}

// checkCompromisedKeyIsRecorded checks the record of a revocation that the sequencer makes by itself.
func checkCompromisedKeyIsRecorded(r *faultRun, a auditor) {
	certificate := r.obtain(r.newSubscriber(0, nil), "compromised.test")
	a.run("revoke", "--serial", certificate.Serial.Format(), "--reason", "keyCompromise")
	a.requireText([]string{"--serial", certificate.Serial.Format()}, "action=revoke")
	a.waitForText([]string{"--serial", certificate.Serial.Format()}, `"cause":"blocked key"`)
}

func configureAuditBucket(t testing.TB, replica devcluster.Node, server *s3test.Server) {
	settings := testutil.Must(config.LoadNode(replica.ConfigFile))
	s3 := &settings.Storage.S3
	s3.Endpoint, s3.Bucket, s3.Prefix = server.Config.Endpoint, server.Config.Bucket, "ca"
	s3.AccessKeyID, s3.SecretKeyFile = server.Config.AccessKeyID, "s3-secret-key"
	testutil.RequireNoError(t, os.WriteFile(filepath.Join(filepath.Dir(replica.ConfigFile), s3.SecretKeyFile), []byte(server.Config.SecretAccessKey), 0o600))
	testutil.RequireNoError(t, os.WriteFile(replica.ConfigFile, testutil.Must(settings.Marshal()), 0o600))
}

// checkOneRecordPerEntry exports the trail, in which each of the first size entries of the log must be issued once.
func checkOneRecordPerEntry(a auditor, size uint64) {
	testutil.WaitUntil(a.t, testcluster.Timeout, func() error {
		counts := map[string]int{}
		for _, entry := range a.find() {
			if entry.Event == "certificate-issued" {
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
