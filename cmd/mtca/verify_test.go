package main

import (
	"bytes"
	"crypto/rand"
	"crypto/x509"
	"encoding/json/v2"
	"encoding/pem"
	"math/big"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/inputfile"
	"heliotrope.example/mtca/internal/monitor"
	"heliotrope.example/mtca/internal/testlog"
	"heliotrope.example/mtca/internal/testutil"
	"heliotrope.example/mtca/mtc"
)

// prepareTrust changes to a directory with the trust.json of a new CA.
func prepareTrust(t *testing.T) *testlog.CA {
	t.Chdir(t.TempDir())
	ca := testlog.NewCA(t, mtc.SchemeMLDSA44)
	writeFile(t, "trust.json", testutil.Must(ca.Trust.Marshal()))
	return ca
}

func TestVerifyReportsTheFormOfACoveredCertificate(t *testing.T) {
	ca := prepareTrust(t)
	log := ca.NewLog(1)
	log.Grow(4, "example", time.Now())
	log.AllocateLandmark(time.Now())
	checkCommand(t, "snapshot --trust trust.json --out snapshot.json --log-url "+ca.NewServer().Publish(log, testlog.View{}), 0)
	for form, signers := range map[string][]*mtc.Signer{"standalone": ca.SelectSigners(0, 1, 2), "landmark-relative": nil} {
		writeFile(t, "certificate.der", log.BuildCertificate(0, mtc.Subtree{End: 2}, signers))
		checkCommand(t, "verify --trust trust.json --snapshot snapshot.json certificate.der", 0, "in landmark 1")
		checkCommand(t, "verify --trust trust.json --snapshot snapshot.json --json certificate.der", 0, `"form":"`+form+`"`)
	}
}

func TestVerifyChecksEveryName(t *testing.T) {
	prepareFiles(t)
	checkCommand(t, "verify --trust trust.json --name host-5.example --name HOST-5.example standalone.der", 0)
	checkCommand(t, "verify --trust trust.json --name wrong.example --name host-5.example standalone.der", exitFailure, "name mismatch")
	checkCommand(t, "verify --trust trust.json --name host-5.example --name wrong.example standalone.der", exitFailure, "name mismatch")
}

func TestRequestedCheckIsNeverSkipped(t *testing.T) {
	ca := prepareTrust(t)
	log := ca.NewLog(1)
	log.Grow(1, "example", time.Now())
	note := string(log.SignCheckpoint(1, ca.SelectSigners()).Marshal())
	evidence := testutil.Must(json.Marshal(monitor.Evidence{Version: 1, Smaller: note, Larger: note}))
	writeFile(t, "fork.json", evidence)
	checkCommand(t, "inspect --trust= fork.json", exitUsage, "no such file")
	writeFile(t, "fork.json", append(evidence, "\n-----BEGIN X-----\n-----END X-----\n"...))
	checkCommand(t, "inspect --trust trust.json fork.json", exitFailure, "fork evidence")
	checkCommand(t, "monitor --trust trust.json --state-dir state --once --watch= --log-url "+ca.NewServer().Publish(log, testlog.View{}), exitUsage, "watched domain")
}

func TestInspectPrintsACRL(t *testing.T) {
	ca := prepareTrust(t)
	block, _ := pem.Decode([]byte(ca.Trust.CACertificate))
	der := testutil.Must(x509.CreateRevocationList(rand.Reader, &x509.RevocationList{
		Number: big.NewInt(77), ThisUpdate: time.Now(), NextUpdate: time.Now().Add(time.Hour),
		RevokedCertificateEntries: []x509.RevocationListEntry{{SerialNumber: big.NewInt(1<<48 + 42), RevocationTime: time.Now(), ReasonCode: 1}},
	}, testutil.Must(x509.ParseCertificate(block.Bytes)), ca.Key))
	for _, file := range [][]byte{der, pem.EncodeToMemory(&pem.Block{Type: "X509 CRL", Bytes: der})} {
		writeFile(t, "list.crl", file)
		checkCommand(t, "inspect --trust trust.json --json list.crl", 0, `"type":"CRL"`, `"number":"77"`, `"signature":"valid"`, "log 1 index 42", "keyCompromise")
	}
	der[len(der)-1] ^= 1
	writeFile(t, "list.crl", der)
	checkCommand(t, "inspect --trust trust.json --json list.crl", 0, `"signature":"invalid"`)
}

// Text before the PEM block stands in for 1.7 million entries, which take seconds to encode and parse.
func TestVerifyReadsACRLBeyondTheLimitOfOtherFiles(t *testing.T) {
	ca := prepareTrust(t)
	log := ca.NewLog(1)
	log.Grow(1, "example", time.Now())
	writeFile(t, "standalone.der", log.BuildStandalone(0))
	issuer, _ := pem.Decode([]byte(ca.Trust.CACertificate))
	crl := testutil.Must(x509.CreateRevocationList(rand.Reader, &x509.RevocationList{
		Number: big.NewInt(1), ThisUpdate: time.Now(), NextUpdate: time.Now().Add(time.Hour),
		RevokedCertificateEntries: []x509.RevocationListEntry{{SerialNumber: big.NewInt(int64(mtc.NewSerial(1, 0))), RevocationTime: time.Now()}},
	}, testutil.Must(x509.ParseCertificate(issuer.Bytes)), ca.Key))
	padding := append(bytes.Repeat([]byte("x"), inputfile.MaxSize), '\n')
	writeFile(t, "large.crl", append(padding, pem.EncodeToMemory(&pem.Block{Type: "X509 CRL", Bytes: crl})...))
	checkCommand(t, "verify --trust trust.json --crl large.crl standalone.der", exitFailure, "a CRL lists")
}
