package e2e

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/config"
	"heliotrope.example/mtca/internal/testcluster"
	"heliotrope.example/mtca/internal/testutil"
)

func writeSerialFile(t *testing.T, text string) string {
	path := filepath.Join(t.TempDir(), "serials.txt")
	testutil.RequireNoError(t, os.WriteFile(path, []byte(text), 0o600))
	return path
}

// waitUntilRejected waits until mtca verify reports certificate as revoked, with a new snapshot and with a new CRL.
func waitUntilRejected(t *testing.T, cluster *testcluster.Cluster, certificate *testcluster.Certificate) {
	t.Helper()
	directory := t.TempDir()
	paths := map[string]string{"--snapshot": filepath.Join(directory, "snapshot.json"), "--crl": filepath.Join(directory, "list.crl")}
	certificatePath := filepath.Join(directory, "certificate.pem")
	testutil.RequireNoError(t, os.WriteFile(certificatePath, certificate.PEM, 0o600))
	testutil.WaitUntil(t, testcluster.Timeout, func() error {
		cluster.RunCommand("snapshot", "--trust", cluster.TrustConfig, "--log-url", cluster.LogURL, "--out", paths["--snapshot"])
		testutil.RequireNoError(t, os.WriteFile(paths["--crl"], fetchBody(t, http.DefaultClient, certificate.Certificate.CRLDistributionPoints[0]), 0o600))
		for flag, path := range paths {
			if output, _ := exec.Command(cluster.Program, "verify", "--trust", cluster.TrustConfig, flag, path, certificatePath).Output(); !strings.Contains(string(output), "invalid: revoked") {
				return fmt.Errorf("verify %s printed %q", flag, output)
			}
		}
		return nil
	})
}

// TestIncidentProcedureUnderLoad follows the runbook's mass replacement.
func TestIncidentProcedureUnderLoad(t *testing.T) {
	t.Parallel()
	s := startACMEServer(t)
	cluster, checkCommand := s.Cluster, newAdminCommandChecker(t, s.Cluster)
	checkHistory := startRecordedLoad(t, cluster, "--no-retry")
	prompt, lagging := cluster.NewSubscriber(t), cluster.NewSubscriber(t)
	replaced, unaffected := obtainCertificate(t, prompt, "replaced.test"), obtainCertificate(t, prompt, "unaffected.test")
	first, second := obtainCertificate(t, lagging, "first.test"), obtainCertificate(t, lagging, "second.test")
	usualWindow := s.fetchRenewalInfo(t, unaffected)
	serials := fmt.Sprintf("\ufeff# ticket 4711\r\n%s\r\n%x\r\n%s\r\n%[1]s", formatSerial(replaced), uint64(first.Serial), formatSerial(second))
	create := "incident create --name caa --explanation-url https://ca.test/caa --serials-file "

	checkCommand(nil, create+writeSerialFile(t, serials+"\n1/999999999"), 1, "line 6: log 1 index 999999999 is not a certified entry")
	create += writeSerialFile(t, serials)
	checkCommand(nil, create+" --duration 1h", 2, "only every 3 to 12 hours")
	checkCommand(nil, create+" --duration 3s --allow-short --max-rate 1", 2, "3 certificates need a window of 4s")
	checkCommand(nil, create+" --domain first.test", 2, "expected either --serials-file")
	checkCommand(nil, create+" --dry-run", 0, formatSerial(first)+"\n")
	checkCommand(nil, "incident list", 0, "There is no incident.")
	checkCommand(nil, "incident status --name caa", 1, `no incident has the name "caa"`)

	checkCommand(nil, create, 0, "Its 3 certificates are to be renewed")
	checkCommand(nil, create, 1, `incident "caa" exists`)
	checkCommand(nil, "incident set-window --name caa --duration 13h", 0, "Moved the window")
	waitForCondition(t, "the window has moved", func() bool { return s.fetchRenewalInfo(t, second).ExplanationURL == "https://ca.test/caa" })
	if end := s.fetchRenewalInfo(t, second).SuggestedWindow.End; time.Until(end) > 13*time.Hour {
		t.Errorf("the window ends at %v, expected within 13 hours", end)
	}
	checkEqual(t, "the window outside the incident", s.fetchRenewalInfo(t, unaffected), usualWindow)

	const revoke = "incident revoke --name caa --yes "
	checkCommand(nil, revoke+"--replaced", 0, "There is nothing to revoke.")
	obtainCertificate(t, prompt, "replaced.test")
	checkCommand(nil, "incident status --name caa", 0, " 1 valid and replaced\n           2 valid and not replaced")
	checkCommand(nil, "incident status --name caa", 0, "not replaced:\n           2 "+filepath.Base(lagging.Account.URL)+"\n")
	checkCommand(nil, revoke, 2, "expected either --replaced or --all")
	checkCommand(nil, revoke+"--all", 1, "add --before-renewal")
	checkCommand(nil, revoke+"--all --skip-count", 1, "add --before-renewal")
	checkCommand(nil, fmt.Sprintf("revoke-range --yes --first %s --last %[1]s", formatSerial(first)), 1, "add --before-renewal")
	checkCommand(nil, revoke+"--replaced --dry-run", 0, "Nothing was changed.\n"+formatSerial(replaced)+"\n")
	checkCommand(nil, "incident revoke --name caa --replaced", 2, "confirm with --yes")
	checkCommand(nil, revoke+"--replaced", 0, "Revoked 1 certificates")
	waitUntilRejected(t, cluster, replaced)

	obtainCertificate(t, lagging, "first.test")
	checkCommand(nil, revoke+"--all --before-renewal", 0, "Revoked 2 certificates")
	waitUntilRejected(t, cluster, second)
	checkCommand(nil, "incident status --name caa", 0, " 2 revoked and replaced\n           1 revoked and not replaced")
	checkEqual(t, "the window outside the incident", s.fetchRenewalInfo(t, unaffected), usualWindow)
	a := auditor{t, cluster.GetNode("frontend-1").ConfigFile}
	a.waitForText([]string{"--serial", formatSerial(second), "--event", "admin-finished"}, "action=revoke-sets")
	a.waitForText([]string{"--serial", formatSerial(second), "--event", "admin-started"}, `action=revoke-sets message={"incident_name":"caa","set_id":`)
	a.waitForText([]string{"--serial", formatSerial(second), "--event", "admin-started"}, "action=add-set-block")
	a.waitForText([]string{"--event", "admin-started"}, `"incident_name":"caa"`)
	a.requireEvents("", "--serial", formatSerial(unaffected), "--event", "admin")
	a.requireNoQueries("list-incidents", "select-certificates", "count-by-account", "record-incident-sample")
	checkHistory(nil)

	t.Run("status page", func(t *testing.T) {
		tab := openBrowserTab(t, testutil.RequireProgram(t, "chromium"), cluster.StatusPageURL)
		tab.waitForText("#incidents", "Incident caa", "2 of 3 unexpired certificates were replaced and 3 revoked")
		if path := tab.evaluateScript(`document.querySelector("#incidents .line.replaced").getAttribute("d")`); !strings.Contains(path, "L") || strings.Contains(path, "NaN") {
			t.Errorf("the line of the replaced certificates is %q", path)
		}
	})
}

func TestIncidentSelections(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t)
	owner, other := cluster.NewSubscriber(t), cluster.NewSubscriber(t)
	var serials []string
	for index, name := range []string{"shop.test", "www.shop.test", "myshop.test", "a.other.test", "revoked.shop.test"} {
		serials = append(serials, formatSerial(obtainCertificate(t, []*testcluster.Subscriber{owner, other}[index%2], name)))
	}
	runSequencerCommand(cluster, "revoke", "--serial", serials[4])
	serials = append(serials, formatSerial(obtainCertificate(t, other, "*.wild.test")))
	formatTime := func(offset time.Duration) string { return time.Now().Add(offset).Format(time.RFC3339) }
	for flags, expectedIndexes := range map[string][]int{
		"--domain SHOP.test":                                {0, 1},
		"--domain www.shop.test --domain other.test":        {1, 3},
		"--account " + owner.Account.URL:                    {0, 2},
		"--domain shop.test --account " + other.Account.URL: {1},
		"--method http-01 --method dns-01":                  {0, 1, 2, 3, 5},
		"--domain pay.wild.test":                            {5},
		"--domain a.pay.wild.test":                          nil,
		"--method tls-alpn-01":                              nil,
		"--issued-from " + formatTime(-30*time.Minute) + " --issued-before " + formatTime(time.Minute): {0, 1, 2, 3, 5},
		"--issued-from " + formatTime(time.Minute):                                                     nil,
		"--issued-before " + formatTime(-30*time.Minute):                                               nil,
	} {
		command := exec.CommandContext(t.Context(), cluster.Program, strings.Fields("admin incident create --name test --dry-run "+flags)...)
		command.Args = append(command.Args, "--config", cluster.GetNode("sequencer-2").ConfigFile)
		var expected, errorOutput strings.Builder
		for _, index := range expectedIndexes {
			expected.WriteString(serials[index] + "\n")
		}
		command.Stderr = &errorOutput
		if output, err := command.Output(); string(output) != expected.String() || (err != nil) != strings.Contains(errorOutput.String(), "has no valid certificate") {
			t.Errorf("%s selected %q with error %v, expected %q:\n%s", flags, output, err, expected.String(), errorOutput.String())
		}
	}
	checkCommand := newAdminCommandChecker(t, cluster)
	checkCommand(nil, "incident create --name test --account nobody", 2, "neither an account URL nor an account ID")
	checkCommand(nil, "incident create --name a/b --domain shop.test", 2, "expected a letter or digit")
	checkCommand(nil, "incident list", 0, "There is no incident.")
}

func TestIncidentIncludesOrdersThatAreBeingIssued(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, "--shards", "1")
	owner, checkCommand := cluster.NewSubscriber(t), newAdminCommandChecker(t, cluster)
	obtainCertificate(t, owner, "issued.shop.test")
	order := testutil.Must(owner.PrepareOrder(t.Context(), "processing.shop.test"))
	mirrors := cluster.ListNames(config.RoleMirror)[:3]
	cluster.SignalNodes(syscall.SIGSTOP, mirrors...)
	request := newFinalizeRequest(testutil.Must(ecdsa.GenerateKey(elliptic.P256(), rand.Reader)), "processing.shop.test")
	var state acme.Order
	testutil.Must(owner.Client.Post(t.Context(), owner.Account, order.Finalize, request, &state))
	checkEqual(t, "the status without a quorum of mirrors", state.Status, acme.StatusProcessing)
	checkCommand(nil, "incident create --name shop --domain shop.test", 0, "Its 2 certificates")
	checkCommand(nil, "incident revoke --name shop --all --before-renewal --yes", 0, "Revoked 2 certificates")
	cluster.SignalNodes(syscall.SIGCONT, mirrors...)

	obtainCertificate(t, owner, "later.shop.test")
	cluster.KillNodes(cluster.ListNames(config.RoleShard)...)
	const create = "incident create --name later --domain shop.test"
	checkCommand(nil, create, 1, "could omit orders that are being issued")
	checkCommand(nil, create+" --skip-backlog", 0, "Its 1 certificates")
}
