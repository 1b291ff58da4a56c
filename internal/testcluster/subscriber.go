package testcluster

import (
	"context"
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/acmeclient"
	"heliotrope.example/mtca/internal/testdns"
	"heliotrope.example/mtca/verify"
)

// LoadBalancer spreads connections over frontends, and skips one that refuses them. It is safe for concurrent use.
type LoadBalancer struct {
	mutex     sync.Mutex
	addresses []string
}

// AddAddress adds a frontend.
func (b *LoadBalancer) AddAddress(address string) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.addresses = append(b.addresses, address)
}

func (b *LoadBalancer) dial(ctx context.Context, network, _ string) (connection net.Conn, err error) {
	b.mutex.Lock()
	b.addresses = slices.Concat(b.addresses[1:], b.addresses[:1])
	addresses := b.addresses
	b.mutex.Unlock()
	for _, address := range addresses {
		if connection, err = new(net.Dialer).DialContext(ctx, network, address); err == nil {
			break
		}
	}
	return connection, err
}

// NewHTTPClient returns a client that trusts the cluster's TLS root and sends every request through c.LoadBalancer.
func (c *Cluster) NewHTTPClient(t testing.TB) *http.Client {
	t.Helper()
	roots, err := acmeclient.ReadTLSRoots(c.TLSRoot)
	if err != nil {
		t.Fatal(err)
	}
	transport := &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots}, DialContext: c.LoadBalancer.dial, ForceAttemptHTTP2: true}
	t.Cleanup(transport.CloseIdleConnections)
	return &http.Client{Transport: transport, Timeout: 30 * time.Second}
}

// NewVerifier returns a verifier of the cluster's standalone certificates.
func (c *Cluster) NewVerifier(t testing.TB) *verify.Verifier {
	t.Helper()
	trust, err := verify.LoadTrust(c.TrustConfig)
	if err != nil {
		t.Fatal(err)
	}
	verifier, err := verify.NewVerifier(trust, nil)
	if err != nil {
		t.Fatal(err)
	}
	return verifier
}

// Subscriber is a registered account that responds to dns-01. It makes one request at a time. Like most stock clients, it
// gives up at the first 503, unless Client.Retry is set.
type Subscriber struct {
	Client  *acmeclient.Client
	Account *acmeclient.Account
	Solver  acmeclient.Solver
	// Key is the key with which Account was registered.
	Key crypto.Signer

	httpClient *http.Client
	verifier   *verify.Verifier
}

// Certificate is a certificate that a subscriber received and verified.
type Certificate struct {
	*verify.Result
	PEM   []byte
	Key   *ecdsa.PrivateKey
	Order *acmeclient.Order
	Owner *Subscriber
}

// NewSubscriber registers an account. The cluster must use its own test DNS server.
func (c *Cluster) NewSubscriber(t testing.TB) *Subscriber {
	t.Helper()
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		t.Fatal(err)
	}
	return c.RegisterSubscriber(t, key, c.NewHTTPClient(t))
}

// RegisterSubscriber is NewSubscriber with a given account key and HTTP client.
func (c *Cluster) RegisterSubscriber(t testing.TB, key crypto.Signer, httpClient *http.Client) *Subscriber {
	t.Helper()
	s := &Subscriber{Key: key, httpClient: httpClient, verifier: c.NewVerifier(t)}
	var err error
	if s.Account, err = acmeclient.NewAccount(key); err != nil {
		t.Fatal(err)
	}
	control := testdns.ControlClient{URL: c.DNSControlURL}
	s.Solver = acmeclient.DNSSolver{Output: io.Discard, ChangeRecord: func(ctx context.Context, action, name, value string) error {
		if action == "add" {
			return control.AddRecord(ctx, name, "TXT", value)
		}
		return control.RemoveRecord(ctx, name, "TXT", value)
	}}
	transport := acmeclient.HTTPTransport{RoundTripper: s.httpClient.Transport, Timeout: s.httpClient.Timeout}
	s.Client = &acmeclient.Client{Transport: nonceCheckingTransport{transport, c, t}}
	if err := s.Client.FetchDirectory(t.Context(), c.ACMEDirectory); err != nil {
		t.Fatal(err)
	}
	register := func() error {
		_, err := s.Client.Register(t.Context(), s.Account, acme.AccountRequest{TermsOfServiceAgreed: true})
		return err
	}
	if c.RetryRequests {
		err = RetryOverloadRejections(register)
	} else {
		err = register()
	}
	if err != nil {
		t.Fatal(err)
	}
	s.Client.Retry = c.RetryRequests
	return s
}

// RetryOverloadRejections repeats send up to 4 times, a second apart, if admission control rejects it, as it may on a busy machine.
func RetryOverloadRejections(send func() error) error {
	err := send()
	for retryCount := 0; retryCount < 4 && err != nil && strings.Contains(err.Error(), "the service is overloaded"); retryCount++ {
		time.Sleep(time.Second)
		err = send()
	}
	return err
}

// PrepareOrder returns an order for names that is ready to be finalized.
func (s *Subscriber) PrepareOrder(ctx context.Context, names ...string) (*acmeclient.Order, error) {
	var request acme.OrderRequest
	for _, name := range names {
		request.Identifiers = append(request.Identifiers, acme.Identifier{Type: acme.IdentifierDNS, Value: name})
	}
	order, err := s.Client.CreateOrder(ctx, s.Account, request)
	if err != nil {
		return nil, err
	}
	return order, s.Client.Authorize(ctx, s.Account, order, s.Solver)
}

// CompleteOrder finalizes order with a new key, and downloads and verifies the certificate.
func (s *Subscriber) CompleteOrder(ctx context.Context, order *acmeclient.Order) (*Certificate, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, err
	}
	var template x509.CertificateRequest
	for _, identifier := range order.Identifiers {
		template.DNSNames = append(template.DNSNames, identifier.Value)
	}
	csr, err := x509.CreateCertificateRequest(rand.Reader, &template, key)
	if err != nil {
		return nil, err
	}
	if err := s.Client.Finalize(ctx, s.Account, order, csr); err != nil {
		return nil, err
	}
	download, err := s.Client.DownloadCertificate(ctx, s.Account, order.Certificate, acme.MediaTypeChain)
	if err != nil {
		return nil, err
	}
	result, err := VerifyPEM(s.verifier, download.PEM, template.DNSNames...)
	if err == nil && !key.PublicKey.Equal(result.Certificate.PublicKey) {
		err = fmt.Errorf("the certificate of %s is for another key", order.URL)
	}
	return &Certificate{Result: result, PEM: slices.Clone(download.PEM), Key: key, Order: order, Owner: s}, err
}

// ObtainCertificate runs a whole order for names.
func (s *Subscriber) ObtainCertificate(ctx context.Context, names ...string) (*Certificate, error) {
	order, err := s.PrepareOrder(ctx, names...)
	if err != nil {
		return nil, err
	}
	return s.CompleteOrder(ctx, order)
}

// VerifyPEM verifies the first certificate of chain, and checks that it is for exactly names.
func VerifyPEM(verifier *verify.Verifier, chain []byte, names ...string) (*verify.Result, error) {
	certificates, err := verify.DecodeCertificates(chain)
	if err != nil {
		return nil, err
	}
	result, err := verifier.Verify(certificates[0], verify.Options{Time: time.Now()})
	if err != nil {
		return nil, err
	}
	if actual := result.Certificate.DNSNames; !slices.Equal(slices.Sorted(slices.Values(actual)), slices.Sorted(slices.Values(names))) {
		return nil, fmt.Errorf("the certificate is for %q, expected %q", actual, names)
	}
	return result, nil
}
