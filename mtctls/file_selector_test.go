package mtctls

import (
	"crypto/tls"
	"encoding/pem"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/testutil"
)

func TestFileSelectorFollowsItsFiles(t *testing.T) {
	first, second, directory := newSite(t, time.Hour), newSite(t, time.Hour), t.TempDir()
	keyPath, standalonePath, landmarkPath := filepath.Join(directory, "key"), filepath.Join(directory, "standalone"), filepath.Join(directory, "landmark")
	errorCount := 0
	selector := &FileSelector{KeyPath: keyPath, CertificatePaths: []string{standalonePath, landmarkPath}, OnError: func(error) { errorCount++ }}
	hello := &tls.ClientHelloInfo{
		ServerName: testName, SupportedVersions: []uint16{tls.VersionTLS13},
		SupportedProtos: AppendTrustAnchorProtocols([]string{"h2"}, first.verifiers[2].TrustAnchorIDs()),
	}
	writeCredential := func(path string, credential Credential) {
		testutil.RequireNoError(t, os.WriteFile(path, encodeCertificate(credential.Certificate.Leaf.Raw, credential.Properties), 0o600))
	}
	checkSelected := func(description string, expected Credential) {
		t.Helper()
		selector.checkTime = time.Time{}
		if actual, err := selector.GetCertificate(hello); err != nil || !actual.Leaf.Equal(expected.Certificate.Leaf) {
			t.Fatalf("%s: another certificate is selected, error %v", description, err)
		}
	}

	testutil.RequireNoError(t, os.WriteFile(keyPath, first.keyPEM, 0o600))
	if _, err := selector.GetCertificate(hello); !errors.Is(err, fs.ErrNotExist) {
		t.Fatalf("without certificates the error is %v", err)
	}
	landmark, standalone := first.credentials[2], first.credentials[3]
	writeCredential(standalonePath, standalone)
	checkSelected("before the landmark", standalone)
	writeCredential(landmarkPath, landmark)
	checkSelected("after the landmark", landmark)
	testutil.RequireNoError(t, os.Remove(landmarkPath))
	checkSelected("after a removal", standalone)

	block, _ := pem.Decode(second.keyPEM)
	testutil.RequireNoError(t, os.WriteFile(keyPath, block.Bytes, 0o600))
	checkSelected("with a mismatched key", standalone)
	checkSelected("with a mismatched key again", standalone)
	writeCredential(standalonePath, second.credentials[3])
	checkSelected("with a new DER key and its certificate", second.credentials[3])
	if errorCount != 1 {
		t.Errorf("OnError had %d calls, expected 1", errorCount)
	}
}

func TestCorruptFileDoesNotKeepTheOthersFromLoading(t *testing.T) {
	site, directory := newSite(t, time.Hour), t.TempDir()
	keyPath, standalonePath, corruptPath := filepath.Join(directory, "key"), filepath.Join(directory, "standalone"), filepath.Join(directory, "corrupt")
	testutil.RequireNoError(t, errors.Join(os.WriteFile(keyPath, site.keyPEM, 0o600), os.WriteFile(corruptPath, nil, 0o600)))
	errorCount := 0
	selector := &FileSelector{KeyPath: keyPath, CertificatePaths: []string{standalonePath, corruptPath}, OnError: func(error) { errorCount++ }}
	for _, standalone := range []Credential{site.credentials[1], site.credentials[3]} {
		testutil.RequireNoError(t, os.WriteFile(standalonePath, encodeCertificate(standalone.Certificate.Leaf.Raw, standalone.Properties), 0o600))
		selector.checkTime = time.Time{}
		if actual, err := selector.GetCertificate(&tls.ClientHelloInfo{}); err != nil || !actual.Leaf.Equal(standalone.Certificate.Leaf) {
			t.Fatalf("another certificate is selected, error %v", err)
		}
	}
	if err := selector.Reload(); err == nil || errorCount != 1 {
		t.Errorf("Reload returns %v after %d calls of OnError, expected the corrupt file and 1", err, errorCount)
	}
}
