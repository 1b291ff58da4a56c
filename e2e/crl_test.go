package e2e

import (
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"heliotrope.example/mtca/internal/testcluster"
	"heliotrope.example/mtca/internal/testutil"
	"heliotrope.example/mtca/verify"
)

func TestVerifyChecksCRLs(t *testing.T) {
	t.Parallel()
	s := startACMEServer(t)
	owner, directory, crlDirectory := s.newAccount(t), t.TempDir(), t.TempDir()
	revoked, valid := owner.obtain(t, "revoked.test"), owner.obtain(t, "valid.test")
	buildArguments := func(certificate *testcluster.Certificate, crlPath string) []string {
		path := filepath.Join(directory, "certificate.pem")
		testutil.RequireNoError(t, os.WriteFile(path, certificate.PEM, 0o600))
		return []string{"verify", "--trust", s.TrustConfig, "--crl", crlPath, path}
	}
	saveCRL := func(url string) (path string, der []byte) {
		path, der = filepath.Join(crlDirectory, filepath.Base(url)), fetchBody(t, http.DefaultClient, url)
		testutil.RequireNoError(t, os.WriteFile(path, der, 0o600))
		return path, der
	}

	s.revoke(t, owner.signer, revoked, reasonSuperseded).decode(t, http.StatusOK, nil)
	verifier := s.NewVerifier(t)
	waitForCondition(t, "the CRL lists the certificate", func() bool {
		_, der := saveCRL(revoked.Certificate.CRLDistributionPoints[0])
		crls, _ := verifier.Policy().DecodeCRLs(der)
		_, err := verifier.Verify(revoked.Certificate.Raw, verify.Options{CRLs: crls})
		return err != nil
	})
	url := valid.Certificate.CRLDistributionPoints[0]
	path, _ := saveCRL(url)
	s.RunCommand(buildArguments(valid, path)...)
	checkCommandFails(t, s.Program, buildArguments(revoked, crlDirectory), "revoked: a CRL lists")

	otherPartition := "0.crl"
	if filepath.Base(url) == otherPartition {
		otherPartition = "1.crl"
	}
	path, _ = saveCRL(strings.TrimSuffix(url, filepath.Base(url)) + otherPartition)
	checkCommandFails(t, s.Program, buildArguments(valid, path), url)
}
