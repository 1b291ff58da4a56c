package mtctls

import (
	"crypto/tls"
	"errors"
	"strings"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/testutil"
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
