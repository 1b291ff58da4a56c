package mtctls

import (
	"bytes"
	"crypto/tls"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/testutil"
	"heliotrope.example/mtca/verify"
)

func TestDialerRequestsTheSmallForm(t *testing.T) {
	s := newSite(t, 5*24*time.Hour)
	for _, config := range []*tls.Config{{}, {MaxVersion: tls.VersionTLS12}, {CurvePreferences: []tls.CurveID{tls.CurveP384}}} {
		address := s.startServer(t, config)
		for landmarkCount, credentialIndex := range []int{3, 0, 2} {
			dialer := Dialer{Verifier: s.verifiers[landmarkCount], ServerName: testName}
			conn := testutil.Must(dialer.DialContext(t.Context(), "tcp", address)).(Conn)
			testutil.Must(io.ReadFull(conn, make([]byte, 1)))
			if der := conn.ConnectionState().PeerCertificates[0].Raw; !bytes.Equal(der, s.credentials[credentialIndex].Certificate.Leaf.Raw) {
				t.Errorf("%d landmarks: received %d bytes, expected credential %d", landmarkCount, len(der), credentialIndex)
			}
			_ = conn.Close()
		}
	}
}

func TestDialerVerifiesWithBothLibraries(t *testing.T) {
	s := newSite(t, 2*time.Hour)
	verifier, otherCA := s.verifiers[0], newSite(t, 2*time.Hour).verifiers[0]
	// uTLS does not support the second group.
	for _, group := range []tls.CurveID{tls.X25519MLKEM768, tls.SecP384r1MLKEM1024} {
		address := s.startServer(t, &tls.Config{CurvePreferences: []tls.CurveID{group}})
		_ = testutil.Must((&Dialer{Verifier: verifier, ServerName: testName}).DialContext(t.Context(), "tcp", address)).Close()
		for expected, dialer := range map[string]*Dialer{
			"name mismatch":            {Verifier: verifier, ServerName: "other.example"},
			"IP SANs":                  {Verifier: verifier},
			"not trusted":              {Verifier: otherCA, ServerName: testName},
			verify.ErrValidity.Error(): {Verifier: verifier, ServerName: testName, Time: func() time.Time { return time.Now().AddDate(1, 0, 0) }},
		} {
			_, err := dialer.DialContext(t.Context(), "tcp", address)
			if _, isRejection := errors.AsType[*tls.CertificateVerificationError](err); !isRejection || !strings.Contains(err.Error(), expected) {
				t.Errorf("%s: error %v, expected %q", group, err, expected)
			}
		}
	}
}

func TestDialerRejectsAServerWithoutTheKey(t *testing.T) {
	s := newSite(t, 2*time.Hour)
	for _, version := range []uint16{tls.VersionTLS12, tls.VersionTLS13} {
		server := httptest.NewUnstartedServer(nil)
		server.TLS = &tls.Config{MaxVersion: version, Certificates: []tls.Certificate{{
			Certificate: s.credentials[3].Certificate.Certificate, PrivateKey: newSite(t, 2*time.Hour).ca.SubscriberKey,
		}}}
		server.StartTLS()
		defer server.Close()
		_, err := (&Dialer{Verifier: s.verifiers[0], ServerName: testName}).DialContext(t.Context(), "tcp", server.Listener.Addr().String())
		if err == nil || !strings.Contains(err.Error(), "invalid signature") {
			t.Errorf("%s: error %v, expected an invalid signature", tls.VersionName(version), err)
		}
	}
}

func TestDialerCarriesHTTP2(t *testing.T) {
	s := newSite(t, 2*time.Hour)
	server := httptest.NewUnstartedServer(http.NotFoundHandler())
	server.EnableHTTP2, server.TLS = true, &tls.Config{GetCertificate: testutil.Must(NewSelector(s.credentials)).GetCertificate}
	server.StartTLS()
	defer server.Close()
	dialer := &Dialer{Verifier: s.verifiers[0], ServerName: testName, NextProtos: []string{"h2", "http/1.1"}}
	client := &http.Client{Transport: &http.Transport{DialTLSContext: dialer.DialContext, ForceAttemptHTTP2: true}}
	defer client.CloseIdleConnections()
	response, err := client.Get(server.URL)
	testutil.RequireNoError(t, err)
	defer response.Body.Close()
	if response.ProtoMajor != 2 || len(response.TLS.PeerCertificates) != 1 {
		t.Errorf("protocol %s with the state %+v, expected HTTP/2 and one certificate", response.Proto, response.TLS)
	}
}

func TestDialerSendsTheASCIIFormOfTheName(t *testing.T) {
	s, names := newSite(t, 2*time.Hour), make(chan string, 2)
	address := s.startServer(t, &tls.Config{GetConfigForClient: func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		names <- hello.ServerName
		return nil, nil
	}})
	_, err := (&Dialer{Verifier: s.verifiers[0], ServerName: "Bücher.example"}).DialContext(t.Context(), "tcp", address)
	if name := <-names; name != "xn--bcher-kva.example" || !errors.Is(err, verify.ErrName) {
		t.Errorf("the server got the name %q, and the error is %v; expected the ASCII form and a mismatch", name, err)
	}
}
