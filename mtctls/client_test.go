package mtctls

import (
	"crypto/tls"
	"errors"
	"strings"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/testutil"
	"heliotrope.example/mtca/mtc"
	"heliotrope.example/mtca/verify"
)

func TestCloneIsVerifiedForItsOwnName(t *testing.T) {
	s := newSite(t, 2*time.Hour)
	address := s.startServer(t, &tls.Config{})
	for _, test := range []struct{ originalName, cloneName, expectedError string }{
		{testName, "other.example", "name mismatch"},
		{testName, "127.0.0.1", "no server name"},
		{testName, "", "no server name"},
		{"other.example", testName, ""},
		{"127.0.0.1", testName, ""},
	} {
		clone := NewClientConfig(s.verifiers[0], test.originalName).Clone()
		clone.ServerName = test.cloneName
		if _, err := dialServer(address, clone); (err == nil) != (test.expectedError == "") || err != nil && !strings.Contains(err.Error(), test.expectedError) {
			t.Errorf("%+v: error is %v", test, err)
		}
	}
}

func TestConfiguredCloneIsVerifiedAtItsOwnTime(t *testing.T) {
	s := newSite(t, 2*time.Hour)
	address, original := s.startServer(t, &tls.Config{}), NewClientConfig(s.verifiers[0], testName)
	clone := original.Clone()
	clone.Time = func() time.Time { return time.Now().AddDate(1, 0, 0) }
	ConfigureClient(clone, s.verifiers[0])
	if _, err := dialServer(address, clone); !errors.Is(err, verify.ErrValidity) {
		t.Errorf("a year after expiry the error is %v", err)
	}
	testutil.Must(dialServer(address, original))
}

func TestRunningClientTakesANewerSnapshot(t *testing.T) {
	for _, version := range []uint16{tls.VersionTLS12, tls.VersionTLS13} {
		s := newSite(t, 2*time.Hour)
		address, verifier := s.startServer(t, &tls.Config{MaxVersion: version}), s.verifiers[2]
		standalone, resuming := NewClientConfig(verifier, testName), NewClientConfig(verifier, testName).Clone()
		resuming.NextProtos = AppendTrustAnchorProtocols(nil, verifier.TrustAnchorIDs())
		resuming.ClientSessionCache = tls.NewLRUClientSessionCache(1)
		testutil.Must(dialServer(address, resuming))
		if state, err := dialServer(address, resuming); err != nil || !state.DidResume {
			t.Fatalf("resumed is %v, error %v", state.DidResume, err)
		}
		revocations := &verify.Revocations{Number: 100, Serials: new(verify.SerialSet)}
		revocations.Serials.Add(mtc.NewSerial(1, 2))
		testutil.RequireNoError(t, verifier.SetSnapshot(&verify.Snapshot{Revocations: revocations}))
		for name, config := range map[string]*tls.Config{"standalone": standalone, "resumed and landmark-relative": resuming} {
			if _, err := dialServer(address, config); !errors.Is(err, verify.ErrRevoked) {
				t.Errorf("%s, %s: error is %v, expected ErrRevoked", tls.VersionName(version), name, err)
			}
		}
	}
}

// The package documents this limit of crypto/tls (journal/revocation-list.md).
func TestUnconfiguredCloneIsVerifiedAtTheTimeOfItsOriginal(t *testing.T) {
	s := newSite(t, time.Hour)
	original := NewClientConfig(s.verifiers[0], testName)
	clone := original.Clone()
	original.Time = func() time.Time { return time.Now().AddDate(1, 0, 0) }
	if _, err := dialServer(s.startServer(t, &tls.Config{}), clone); !errors.Is(err, verify.ErrValidity) {
		t.Errorf("with the original's time a year after the expiry, the error is %v", err)
	}
}
