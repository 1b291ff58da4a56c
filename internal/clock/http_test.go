package clock

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"net/url"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/testutil"
)

// readHTTPClock returns the reading in RFC 3339, or "" after an error.
func readHTTPClock(serverURL string, roots *x509.CertPool) string {
	result := make(chan string)
	NewHTTPReader(testutil.Must(url.Parse(serverURL)), roots)(time.Minute, func(reading time.Time, err error) {
		result <- map[bool]string{true: reading.Format(time.RFC3339Nano)}[err == nil]
	})
	return <-result
}

func TestHTTPReaderAddsTheAgeToTheDate(t *testing.T) {
	for _, test := range []struct{ date, age, expected string }{
		{"Fri, 08 Jan 2027 12:00:00 GMT", "", "2027-01-08T12:00:00.5Z"},
		{"Fri, 08 Jan 2027 12:00:00 GMT", "90", "2027-01-08T12:01:30.5Z"},
		{"yesterday", "", ""},
	} {
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
			writer.Header().Set("Date", test.date)
			writer.Header().Set("Age", test.age)
			writer.WriteHeader(http.StatusNotFound)
		}))
		defer server.Close()
		if reading := readHTTPClock(server.URL, nil); reading != test.expected {
			t.Errorf("%+v gives %q", test, reading)
		}
	}
}

func TestHTTPReaderChecksAllOfACertificateButItsValidityPeriod(t *testing.T) {
	for _, test := range []struct {
		address               string
		isTrusted, isAccepted bool
	}{{"127.0.0.1", true, true}, {"127.0.0.2", true, false}, {"127.0.0.1", false, false}} {
		key := testutil.Must(ecdsa.GenerateKey(elliptic.P256(), rand.Reader))
		template := &x509.Certificate{NotBefore: time.Now().AddDate(1, 0, 0), NotAfter: time.Now().AddDate(2, 0, 0), IPAddresses: []net.IP{net.ParseIP(test.address)}}
		der := testutil.Must(x509.CreateCertificate(rand.Reader, template, template, key.Public(), key))
		server := httptest.NewUnstartedServer(http.NotFoundHandler())
		server.TLS = &tls.Config{Certificates: []tls.Certificate{{Certificate: [][]byte{der}, PrivateKey: key}}}
		server.Config.ErrorLog = slog.NewLogLogger(slog.DiscardHandler, slog.LevelDebug)
		server.StartTLS()
		defer server.Close()
		roots := x509.NewCertPool()
		if test.isTrusted {
			roots.AddCert(server.Certificate())
		}
		if reading := readHTTPClock(server.URL, roots); (reading != "") != test.isAccepted {
			t.Errorf("%+v gives %q", test, reading)
		}
	}
}

func TestHTTPReaderIgnoresTheDateOfStatus503(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		writer.WriteHeader(http.StatusServiceUnavailable)
	}))
	defer server.Close()
	if reading := readHTTPClock(server.URL, nil); reading != "" {
		t.Errorf("reading is %q, expected an error", reading)
	}
}
