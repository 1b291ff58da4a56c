package clock

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"net/http"
	"net/url"
	"time"

	"heliotrope.example/mtca/internal/useragent"
)

// NewHTTPReader returns a Peer.Read that takes the Date field of the response to a HEAD request for url (RFC 9110,
// Section 6.6.1), unless its status is 503, as from a reader whose clock is wrong. It is for mirrors, which speak only HTTP.
// Nil roots selects those of the system.
func NewHTTPReader(url *url.URL, roots *x509.CertPool) func(time.Duration, func(time.Time, error)) {
	transport := &http.Transport{IdleConnTimeout: time.Minute, TLSClientConfig: &tls.Config{
		InsecureSkipVerify: true, //nolint:gosec // VerifyConnection replaces the default verification.
		VerifyConnection: func(state tls.ConnectionState) error {
			return verifyWithoutClock(state.PeerCertificates, url.Hostname(), roots)
		},
	}}
	return func(timeout time.Duration, done func(time.Time, error)) {
		go func() { done(fetchDate(transport, url.String(), timeout)) }()
	}
}

// verifyWithoutClock verifies chain as of its issuance, because a wrong clock must not keep a node from its peers.
func verifyWithoutClock(chain []*x509.Certificate, host string, roots *x509.CertPool) error {
	options := x509.VerifyOptions{DNSName: host, Roots: roots, Intermediates: x509.NewCertPool()}
	for _, certificate := range chain {
		options.Intermediates.AddCert(certificate)
		if certificate.NotBefore.After(options.CurrentTime) {
			options.CurrentTime = certificate.NotBefore
		}
	}
	_, err := chain[0].Verify(options)
	return err
}

func fetchDate(transport http.RoundTripper, url string, timeout time.Duration) (time.Time, error) {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodHead, url, nil)
	if err != nil {
		return time.Time{}, err
	}
	request.Header.Set("User-Agent", useragent.Get())
	request.Header.Set("Cache-Control", "no-cache")
	response, err := transport.RoundTrip(request)
	if err != nil {
		return time.Time{}, err
	}
	defer response.Body.Close()
	if response.StatusCode == http.StatusServiceUnavailable {
		return time.Time{}, fmt.Errorf("HEAD %s: status 503", url)
	}
	date, err := http.ParseTime(response.Header.Get("Date"))
	// A cache keeps the Date of a stored response (RFC 9111, Section 5.1). Without Age, age is 0.
	age, _ := time.ParseDuration(response.Header.Get("Age") + "s")
	// Date is truncated to seconds.
	return date.Add(age + time.Second/2), err
}
