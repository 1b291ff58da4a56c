package testlog

import (
	"context"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/testutil"
	"heliotrope.example/mtca/logclient"
	"heliotrope.example/mtca/mtc"
)

// exampleTB implements the methods of testing.TB that this package uses, because an Example function has no testing.T.
type exampleTB struct {
	testing.TB
	cleanups []func()
}

func (*exampleTB) Helper()                  {}
func (*exampleTB) Fatal(arguments ...any)   { panic(fmt.Sprint(arguments...)) }
func (t *exampleTB) Cleanup(cleanup func()) { t.cleanups = append(t.cleanups, cleanup) }

func (t *exampleTB) TempDir() string {
	directory := testutil.Must(os.MkdirTemp("", "mtca-example"))
	t.Cleanup(func() { testutil.RequireNoError(t, os.RemoveAll(directory)) })
	return directory
}

// StartExample serves a log of 8 entries with one landmark, and changes to a temporary directory with trust.json, snapshot.json,
// and key.pem, standalone.pem and landmark.pem of entry 5, for example.test. stop undoes both.
func StartExample() (logURL string, stop func()) {
	t := new(exampleTB)
	ca, notBefore := NewCA(t, mtc.SchemeMLDSA44), time.Now().Add(-time.Hour)
	log := ca.NewLog(1)
	log.Grow(5, "other.test", notBefore)
	index := log.Append(ca.NewEntry("example.test", notBefore))
	log.Grow(2, "other.test", notBefore)
	log.AllocateLandmark(time.Now())
	logURL = ca.NewServer().Publish(log, View{})
	snapshot := testutil.Must(testutil.Must(logclient.New(logURL, nil)).UpdateSnapshot(context.Background(), ca.Policy, nil, logclient.SnapshotOptions{}))
	landmark, properties := log.BuildLandmarkRelative(index)
	encode := func(blockType string, der []byte) []byte {
		return pem.EncodeToMemory(&pem.Block{Type: blockType, Bytes: der})
	}

	previousDirectory := testutil.Must(os.Getwd())
	testutil.RequireNoError(t, os.Chdir(t.TempDir()))
	t.Cleanup(func() { testutil.RequireNoError(t, os.Chdir(previousDirectory)) })
	for name, content := range map[string][]byte{
		"trust.json":     testutil.Must(ca.Trust.Marshal()),
		"snapshot.json":  testutil.Must(snapshot.Marshal()),
		"key.pem":        encode("PRIVATE KEY", testutil.Must(x509.MarshalPKCS8PrivateKey(ca.SubscriberKey))),
		"standalone.pem": encode(mtc.PEMTypeCertificate, log.BuildStandalone(index)),
		"landmark.pem":   append(properties.MarshalPEM(), encode(mtc.PEMTypeCertificate, landmark)...),
	} {
		testutil.RequireNoError(t, os.WriteFile(name, content, 0o600))
	}
	return logURL, func() {
		for _, cleanup := range slices.Backward(t.cleanups) {
			cleanup()
		}
	}
}
