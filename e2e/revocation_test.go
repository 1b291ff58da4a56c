package e2e

import (
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"heliotrope.example/mtca/internal/testcluster"
	"heliotrope.example/mtca/internal/testutil"
	"heliotrope.example/mtca/mtc"
	"heliotrope.example/mtca/verify"
)

// obtainSite returns a site with both forms of a certificate and snapshot.json, and the certificate's serial number.
func obtainSite(t *testing.T, cluster *testcluster.Cluster) (relyingParty, mtc.Serial) {
	site := relyingParty{cluster, t, t.TempDir()}
	site.requestBothForms("snapshot.json")
	der := testutil.Must(verify.DecodeCertificates(testutil.Must(os.ReadFile(site.getPath("standalone.pem")))))[0]
	return site, testutil.Must(mtc.ParseCertificate(der)).Serial
}

func (r relyingParty) checkRevoked(arguments ...string) {
	r.t.Helper()
	for _, form := range []string{"standalone.pem", "landmark.pem"} {
		checkCommandFails(r.t, r.Program, append([]string{"verify", "--trust", r.TrustConfig, r.getPath(form)}, arguments...), "invalid: revoked")
	}
}

func TestRevocationsReachRelyingParties(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, "--landmark-interval", "1s")
	snapshotPath := filepath.Join(t.TempDir(), "snapshot.json")
	updateSnapshot := func(t *testing.T, isUpdated func() error) {
		testutil.WaitUntil(t, testcluster.Timeout, func() error {
			cluster.RunCommand("snapshot", "--trust", cluster.TrustConfig, "--log-url", cluster.LogURL, "--out", snapshotPath)
			return isUpdated()
		})
	}
	updateSnapshot(t, func() error { return nil }) // The log is empty.
	single, singleSerial := obtainSite(t, cluster)
	ranged, rangedSerial := obtainSite(t, cluster)
	valid, _ := obtainSite(t, cluster)
	runSequencerCommand(cluster, "revoke", "--serial", singleSerial.Format(), "--reason", "superseded")
	runSequencerCommand(cluster, "revoke-range", "--first", rangedSerial.Format(), "--last", rangedSerial.Format(), "--yes")
	updateSnapshot(t, func() error {
		if len(testutil.Must(verify.LoadSnapshot(snapshotPath)).Revoked) == 0 {
			return errors.New("the snapshot lacks the last revocation")
		}
		return nil
	})

	t.Run("a snapshot rejects both forms", func(t *testing.T) {
		single.t, ranged.t = t, t
		single.checkRevoked("--snapshot", snapshotPath)
		ranged.checkRevoked("--snapshot", snapshotPath)
		valid.runWithTrust("verify", "--snapshot", snapshotPath, valid.getPath("standalone.pem"), valid.getPath("landmark.pem"))
	})

	t.Run("a proxy cannot withhold the list", func(t *testing.T) {
		target := testutil.Must(url.Parse(strings.TrimSuffix(cluster.LogURL, "/1")))
		proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
			if strings.Contains(request.URL.Path, "/revo") {
				http.NotFound(w, request)
				return
			}
			httputil.NewSingleHostReverseProxy(target).ServeHTTP(w, request)
		}))
		defer proxy.Close()
		before := readText(t, snapshotPath)
		for _, path := range []string{snapshotPath, filepath.Join(t.TempDir(), "new.json")} {
			checkCommandFails(t, cluster.Program, []string{"snapshot", "--trust", cluster.TrustConfig, "--log-url", proxy.URL + "/1", "--out", path}, "not found")
		}
		if readText(t, snapshotPath) != before {
			t.Error("a failed refresh changed the snapshot")
		}
	})

	t.Run("CRLs have the ranges", func(t *testing.T) {
		certificate := testutil.Must(testcluster.VerifyPEM(cluster.NewVerifier(t), []byte(readText(t, ranged.getPath("standalone.pem"))), "site.test")).Certificate
		crlPath := ranged.getPath("list.crl")
		arguments := []string{"verify", "--trust", cluster.TrustConfig, "--crl", crlPath, ranged.getPath("standalone.pem")}
		testutil.WaitUntil(t, testcluster.Timeout, func() error {
			testutil.RequireNoError(t, os.WriteFile(crlPath, fetchBody(t, http.DefaultClient, certificate.CRLDistributionPoints[0]), 0o600))
			if output, _ := exec.Command(cluster.Program, arguments...).Output(); !strings.Contains(string(output), "revoked range of a CRL") {
				return fmt.Errorf("verify printed %q", output)
			}
			return nil
		})
		if output := ranged.runWithTrust("inspect", "--json", crlPath); !strings.Contains(output, `"signature":"valid"`) || !strings.Contains(output, rangedSerial.Describe()) {
			t.Errorf("inspect printed %s, expected a valid signature and the range", output)
		}
	})
}
