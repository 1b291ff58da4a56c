package main

import (
	"archive/zip"
	"bytes"
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/rsa"
	"crypto/x509"
	"encoding/pem"
	"os"
	"strings"
	"testing"

	"heliotrope.example/mtca/internal/profile"
	"heliotrope.example/mtca/internal/testlog"
	"heliotrope.example/mtca/internal/testutil"
)

func TestHashedKeysAreBlocked(t *testing.T) {
	t.Chdir(t.TempDir())
	encode := func(blockType string, der []byte) []byte {
		return pem.EncodeToMemory(&pem.Block{Type: blockType, Bytes: der})
	}
	marshalPublic := func(key crypto.Signer) []byte { return testutil.Must(x509.MarshalPKIXPublicKey(key.Public())) }
	var keys []*ecdsa.PrivateKey
	for range 6 {
		keys = append(keys, testutil.Must(ecdsa.GenerateKey(elliptic.P256(), rand.Reader)))
	}
	rsaKey, unlisted := testutil.Must(rsa.GenerateKey(rand.Reader, 2048)), keys[5]
	var archive bytes.Buffer
	writer := zip.NewWriter(&archive)
	testutil.Must(writer.Create("2048/"))
	testutil.Must(testutil.Must(writer.Create("2048/1.key")).Write(encode("RSA PRIVATE KEY", x509.MarshalPKCS1PrivateKey(rsaKey))))
	testutil.RequireNoError(t, writer.Close())
	testutil.RequireNoError(t, os.MkdirAll("keys/nested", 0o700))
	for path, content := range map[string][]byte{
		"keys/nested/rsa.zip": archive.Bytes(),
		"keys/sec1.pem":       append(encode("EC PARAMETERS", []byte{5, 0}), encode("EC PRIVATE KEY", testutil.Must(x509.MarshalECPrivateKey(keys[0])))...),
		"keys/pkcs8.der":      testutil.Must(x509.MarshalPKCS8PrivateKey(keys[1])),
		"keys/request.der":    testutil.Must(x509.CreateCertificateRequest(rand.Reader, &x509.CertificateRequest{}, keys[2])),
		"keys/certificate":    testutil.Must(x509.CreateCertificate(rand.Reader, &x509.Certificate{}, &x509.Certificate{}, keys[3].Public(), unlisted)),
		"public.pem":          append(encode("CERTIFICATE PROPERTIES", nil), encode("PUBLIC KEY", marshalPublic(keys[4]))...),
		"encrypted.pem":       encode("ENCRYPTED PRIVATE KEY", []byte("secret")),
	} {
		writeFile(t, path, content)
	}
	checkCommand(t, "hash-keys missing.pem encrypted.pem public.pem", exitFailure, "no such file", "ENCRYPTED PRIVATE KEY", "errors: 2")
	writeFile(t, "blocked.txt", []byte(checkCommand(t, "hash-keys keys public.pem", 0)))

	policy := testutil.Must(profile.New(profile.Config{CAID: testlog.ID, BlockedKeysFile: "blocked.txt"}))
	for index, key := range []crypto.Signer{keys[0], keys[1], keys[2], keys[3], keys[4], rsaKey} {
		if err := policy.CheckKey(marshalPublic(key)); err == nil || !strings.Contains(err.Error(), "blocked") {
			t.Errorf("key %d: error %v, expected it to be blocked", index, err)
		}
	}
	testutil.RequireNoError(t, policy.CheckKey(marshalPublic(unlisted)))
}
