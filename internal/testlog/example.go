package testlog

import (
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/testutil"
	"heliotrope.example/mtca/mtc"
)

// Example is what the Example functions of the public packages start from: a served log of 100 entries with one landmark, and
// the files that "mtca request" writes for the last entry, a certificate of example.test.
type Example struct {
	LogURL, TrustPath, KeyPath, CertificatePath string

	test *exampleTest
}

// exampleTest has the methods of testing.TB that this package calls.
type exampleTest struct {
	testing.TB
	cleanups []func()
}

func (*exampleTest) Helper()                             {}
func (t *exampleTest) Cleanup(cleanup func())            { t.cleanups = append(t.cleanups, cleanup) }
func (*exampleTest) Fatal(values ...any)                 { panic(fmt.Sprint(values...)) }
func (*exampleTest) Fatalf(format string, values ...any) { panic(fmt.Sprintf(format, values...)) }

// StartExample panics on failure.
func StartExample() *Example {
	test, directory, now := &exampleTest{}, testutil.Must(os.MkdirTemp("", "mtca-example-")), time.Now()
	test.Cleanup(func() { _ = os.RemoveAll(directory) })
	writeFile := func(name string, contents []byte) string {
		testutil.RequireNoError(test, os.WriteFile(filepath.Join(directory, name), contents, 0o600))
		return filepath.Join(directory, name)
	}
	ca := NewCA(test, mtc.SchemeMLDSA44)
	log := ca.NewLog(1)
	log.Grow(99, "other.test", now.Add(-time.Hour))
	certificate := log.BuildStandalone(log.Append(ca.NewEntry("example.test", now.Add(-time.Hour))))
	log.AllocateLandmark(now)
	return &Example{
		LogURL: ca.NewServer().Publish(log, View{}), test: test,
		TrustPath:       writeFile("trust.json", testutil.Must(ca.Trust.Marshal())),
		KeyPath:         writeFile("key.pem", pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: testutil.Must(x509.MarshalPKCS8PrivateKey(ca.SubscriberKey))})),
		CertificatePath: writeFile("standalone.pem", pem.EncodeToMemory(&pem.Block{Type: mtc.PEMTypeCertificate, Bytes: certificate})),
	}
}

// Close stops the server and deletes the files.
func (e *Example) Close() {
	for _, cleanup := range e.test.cleanups {
		cleanup()
	}
}
