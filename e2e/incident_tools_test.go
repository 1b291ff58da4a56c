package e2e

import (
	"bytes"
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"net/http"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/miekg/dns"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/acmeclient"
	"heliotrope.example/mtca/internal/sim/history"
	"heliotrope.example/mtca/internal/testcluster"
	"heliotrope.example/mtca/internal/testdns"
	"heliotrope.example/mtca/internal/testutil"
)

// incidentRun follows docs/incidents.md.
type incidentRun struct {
	*faultRun
	program string
}

// runAdmin runs a command on a node, requires its exit code and a part of its output, and returns the standard output.
func (r *incidentRun) runAdmin(nodeName string, expectedCode int, expectedText string, arguments ...string) string {
	r.t.Helper()
	node := r.getNode(nodeName)
	var diagnostics bytes.Buffer
	command := exec.CommandContext(r.t.Context(), r.program, slices.Concat([]string{"admin"}, arguments, []string{"--config", node.ConfigFile})...)
	command.Stderr = &diagnostics
	output, _ := command.Output()
	if command.ProcessState.ExitCode() != expectedCode || !strings.Contains(string(output)+diagnostics.String(), expectedText) {
		r.t.Fatalf("%s ended with %v, expected exit status %d and %q:\n%s%s", command, command.ProcessState, expectedCode, expectedText, output, &diagnostics)
	}
	return string(output)
}

func (r *faultRun) complete(subscriber *testcluster.Subscriber, order *acmeclient.Order) *testcluster.Certificate {
	r.t.Helper()
	certificate, err := subscriber.CompleteOrder(r.t.Context(), order)
	testutil.RequireNoError(r.t, err)
	recordCertificate(r.History, certificate.Certificate)
	return certificate
}

// recordCertificate accounts for a leaf that the load generator has not ordered.
func recordCertificate(writer *history.Writer, certificate *x509.Certificate) {
	writer.Write(history.Record{Order: &history.Order{Scheduled: writer.Now(), Step: history.StepDownload, Key: history.ComputeDigest(certificate.RawSubjectPublicKeyInfo)}})
}

func (r *faultRun) obtain(subscriber *testcluster.Subscriber, names ...string) *testcluster.Certificate {
	r.t.Helper()
	order, err := subscriber.PrepareOrder(r.t.Context(), names...)
	testutil.RequireNoError(r.t, err)
	return r.complete(subscriber, order)
}

func waitUntilInCRL(t *testing.T, reason int, certificates ...*testcluster.Certificate) {
	t.Helper()
	for _, certificate := range certificates {
		waitForCondition(t, "the CRL lists "+certificate.Serial.Describe(), func() bool {
			crl, err := x509.ParseRevocationList(fetchBody(t, http.DefaultClient, certificate.Certificate.CRLDistributionPoints[0]))
			return err == nil && slices.ContainsFunc(crl.RevokedCertificateEntries, func(entry x509.RevocationListEntry) bool {
				return entry.SerialNumber.Cmp(certificate.Certificate.SerialNumber) == 0 && entry.ReasonCode == reason
			})
		})
	}
}

func formatSerialLines(certificates ...*testcluster.Certificate) (text string) {
	for _, certificate := range certificates {
		text += certificate.Serial.Format() + "\n"
	}
	return text
}

func checkProblemDetail(err error, expectedType acme.ProblemType, expectedDetail string) error {
	if problem, _ := errors.AsType[*acme.Problem](err); problem == nil || problem.Type != expectedType || !strings.Contains(problem.Detail, expectedDetail) {
		return fmt.Errorf("the error is %v, expected %s with %q", err, expectedType, expectedDetail) //nolint:errorlint // err may be nil.
	}
	return nil
}

func (r *incidentRun) revokeByFile() {
	owner, path := r.newSubscriber(0, nil), filepath.Join(r.t.TempDir(), "serials.txt")
	first, spared, last := r.obtain(owner, "file-1.test"), r.obtain(owner, "file-2.test"), r.obtain(owner, "file-3.test")
	lines := fmt.Sprintf("\ufeff# incident\r\nserial=%014X\r\n%s\r\n", uint64(last.Serial), first.Serial.Format())
	for badLine, cause := range map[string]string{"1/x": `line 4: "1/x"`, "1/99999999": "line 4: log 1 index 99999999 is not in the log"} {
		writeText(r.t, path, lines+badLine)
		r.runAdmin("sequencer-1", 1, cause, "revoke", "--serials-file", path, "--yes")
	}
	writeText(r.t, path, lines)
	r.runAdmin("sequencer-1", 2, "To revoke as unspecified: 2.", "revoke", "--serials-file", path)
	checkEqual(r.t, "the dry run", r.runAdmin("sequencer-2", 0, "Nothing was changed", "revoke", "--serials-file", path, "--dry-run"), formatSerialLines(first, last))
	r.runAdmin("sequencer-1", 0, "Revoked the certificate", "revoke", "--serial", first.Serial.Format(), "--reason", "superseded")
	r.runAdmin("sequencer-3", 0, "Already revoked: 1. Expired: 0. To revoke as superseded: 1.", "revoke", "--serials-file", path, "--reason", "superseded", "--yes")
	r.runAdmin("sequencer-3", 0, "Already revoked: 2.", "revoke", "--serials-file", path, "--reason", "superseded", "--yes")
	waitUntilInCRL(r.t, reasonSuperseded, first, last)
	checkEqual(r.t, "unrevoked", r.runAdmin("frontend-1", 0, "", "revoke", "--account", owner.Account.URL, "--dry-run"), formatSerialLines(spared))
}

func (r *incidentRun) revokeByName() {
	exact, below := r.obtain(r.newSubscriber(0, nil), "other.test", "xn--bcher-kva.test"), r.obtain(r.newSubscriber(1, nil), "*.a.xn--bcher-kva.test")
	r.obtain(r.newSubscriber(0, nil), "axn--bcher-kva.test")
	r.runAdmin("frontend-1", 2, "neither a DNS name nor an IP address", "revoke", "--name", "https://bücher.test/", "--yes")
	r.runAdmin("frontend-1", 2, "exactly one of", "revoke", "--name", "bücher.test", "--serial", "1/0")
	checkEqual(r.t, "the exact name", r.runAdmin("frontend-1", 0, "", "revoke", "--name", "Bücher.test.", "--dry-run"), formatSerialLines(exact))
	r.runAdmin("frontend-2", 0, "Revoked certificates: 2.", "revoke", "--name", "bücher.test", "--subdomains", "--reason", "superseded", "--yes")
	waitUntilInCRL(r.t, reasonSuperseded, exact, below)
}

func (r *incidentRun) suspendAndRevokeAccount() {
	const reasonPrivilegeWithdrawn = 9
	ctx, first := r.t.Context(), r.newSubscriber(0, nil)
	second, url := r.newSubscriber(1, first), first.Account.URL
	certificates := []*testcluster.Certificate{r.obtain(first, "account-1.test"), r.obtain(second, "account-2.test")}
	ready := testutil.Must(second.PrepareOrder(ctx, "account-3.test"))
	for _, command := range [][]string{{"suspend-account"}, {"revoke", "--yes"}} {
		r.runAdmin("frontend-1", 1, "does not exist", append(command, "--account", "AAAAAAAAAAAAAAAA")...)
	}
	r.runAdmin("frontend-1", 0, "Suspended "+url, "suspend-account", "--account", url, "--comment", "phishing")
	for _, subscriber := range []*testcluster.Subscriber{second, first} {
		_, finalizeErr := subscriber.CompleteOrder(ctx, ready)
		_, orderErr := subscriber.PrepareOrder(ctx, "account-4.test")
		_, registerErr := subscriber.Client.Register(ctx, testutil.Must(acmeclient.NewAccount(first.Key)), acme.AccountRequest{})
		for _, err := range []error{finalizeErr, orderErr, registerErr} {
			testutil.RequireNoError(r.t, checkProblemDetail(err, acme.Unauthorized, "suspended"))
		}
	}
	r.runAdmin("frontend-2", 0, "already suspended", "suspend-account", "--account", filepath.Base(url))
	r.runAdmin("sequencer-1", 0, "Revoked certificates: 2.", "revoke", "--account", url, "--reason", "privilegeWithdrawn", "--yes")
	waitUntilInCRL(r.t, reasonPrivilegeWithdrawn, certificates...)
	r.runAdmin("frontend-2", 0, "Lifted the suspension", "resume-account", "--account", url)
	r.complete(first, ready)
}

func (r *incidentRun) overrideRateLimit() {
	owner := r.newSubscriber(0, nil)
	subscribers, selection := []*testcluster.Subscriber{owner, r.newSubscriber(1, owner)}, []string{"--limit", "orders_per_account", "--subject", owner.Account.URL}
	waitForOrders := func(check func(error) error) {
		for _, subscriber := range subscribers {
			subscriber.Client.Retry = false
			testutil.WaitUntil(r.t, testcluster.Timeout, func() error {
				_, err := subscriber.Client.CreateOrder(r.t.Context(), subscriber.Account, newOrderRequest("limited.test"))
				return check(err)
			})
		}
	}
	requireLimit := func(count int) {
		r.runAdmin("frontend-1", 0, "is now", append([]string{"set-override", "--count", fmt.Sprint(count), "--comment", "ticket 7"}, selection...)...)
		waitForOrders(func(err error) error {
			return checkProblemDetail(err, acme.RateLimited, fmt.Sprintf("of %d per", count))
		})
	}
	for cause, flags := range map[string][]string{
		"expected one of":            {"--limit", "orders", "--subject", owner.Account.URL, "--count", "1"},
		"the count is 0":             append([]string{"--count", "0"}, selection...),
		`expected the key "a.test"`:  {"--limit", "certificates_per_domain", "--subject", "www.A.test", "--count", "1"},
		"not an account URL of this": {"--limit", "orders_per_account", "--subject", "https://other.test/account/1", "--count", "1"},
	} {
		r.runAdmin("frontend-1", 1, cause, append([]string{"set-override"}, flags...)...)
	}
	requireLimit(1)
	requireLimit(3)
	r.runAdmin("frontend-2", 0, "Reloaded", "reload")
	waitForOrders(func(err error) error { return checkProblemDetail(err, acme.RateLimited, "of 3 per") })
	checkEqual(r.t, "the list", strings.Join(strings.Fields(r.runAdmin("frontend-2", 0, "", "list-overrides")), " "),
		`LIMIT SUBJECT COUNT COMMENT orders_per_account `+owner.Account.URL+` 3 "ticket 7"`)
	r.runAdmin("frontend-2", 0, "Removed", append([]string{"remove-override"}, selection...)...)
	r.runAdmin("frontend-2", 1, "no stored override", append([]string{"remove-override"}, selection...)...)
	waitForOrders(func(err error) error { return err })
}

func TestIncidentProceduresUnderLoad(t *testing.T) {
	t.Parallel()
	requireEveryPromise(t, recordFaultRun(t, func(faults *faultRun) {
		r := &incidentRun{faults, testcluster.BuildProgram(t, "mtca")}
		r.revokeByFile()
		r.revokeByName()
		r.suspendAndRevokeAccount()
		r.overrideRateLimit()
	}))
}

func TestSuspensionStopsAFinalizationAndOutlastsARestartAsOverridesDo(t *testing.T) {
	t.Parallel()
	resolver := testutil.Must(testdns.Start(testdns.Config{}))
	t.Cleanup(func() { _ = resolver.Close() })
	s := startACMEServer(t, "--resolver", resolver.Address(), "--shards", "2")
	runAdmin := func(arguments ...string) string {
		return s.RunCommand(slices.Concat([]string{"admin"}, arguments, []string{"--config", s.GetNode("frontend-2").ConfigFile})...)
	}
	owner, other := s.newAccount(t), s.newAccount(t)
	owner.Solver = acmeclient.DNSSolver{ChangeRecord: func(_ context.Context, _, name, value string) error { return resolver.AddRecord(name, "TXT", value) }}
	var certificates []*testcluster.Certificate
	for index := range 8 { // The orders of an account are on all shards.
		certificates = append(certificates, owner.obtain(t, fmt.Sprintf("site-%d.test", index)))
	}
	runAdmin("set-override", "--limit", "orders_per_account", "--subject", other.url, "--count", "1")

	order := owner.prepare(t, "caa.test")
	resolver.SetFailure("caa.test", dns.TypeCAA, testdns.Drop)
	finalized, queryCount := make(chan error, 1), resolver.QueryCount()
	go func() {
		_, err := s.selectFrontend(0).postRequest(t.Context(), owner.signer, order.Finalize, newFinalizeRequest(generateKey(t), "caa.test"))
		finalized <- err
	}()
	waitForCondition(t, "the CAA check has started", func() bool { return resolver.QueryCount() > queryCount })
	runAdmin("suspend-account", "--account", owner.url)
	resolver.SetFailure("caa.test", dns.TypeCAA, 0)
	testutil.RequireNoError(t, <-finalized)
	waitForCondition(t, "the CAA check has ended", func() bool {
		return sumMetric(t, s.Cluster, `mtca_validation_checks_total\{method="caa",result="passed"\}`, "frontend-1", "frontend-2") > float64(len(certificates))
	})

	s.Restart()
	checkEqual(t, "the account's certificates", runAdmin("revoke", "--account", owner.url, "--dry-run"), formatSerialLines(certificates...))
	s.post(t, owner.signer, order.URL, nil).checkProblem(t, http.StatusForbidden, acme.Unauthorized, "suspended")
	s.waitUntilOrderIsLimited(t, "orders_per_account", other, newOrderRequest("limited.test"))
}
