package greedy

import (
	"context"
	"crypto"
	"crypto/rand"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"math/big"
	mathrand "math/rand/v2"
	"net"
	"net/http"
	"net/netip"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/acmeclient"
	"heliotrope.example/mtca/internal/api/shardapi"
	"heliotrope.example/mtca/internal/sim/load"
	"heliotrope.example/mtca/internal/sim/testkey"
	"heliotrope.example/mtca/internal/testdns"
	"heliotrope.example/mtca/mtc"
)

const (
	maxNameCount            = 100
	hangingAccountCount     = 80
	hangingOrdersPerAccount = 6
	hangingDomain           = "hanging.test"
)

// repeatCall calls send, without a pause and whatever the server responds, until the connection fails.
func repeatCall(send func() error) error {
	for {
		if err := send(); err != nil && !isProblem(err) {
			return err
		}
	}
}

// repeatUntilAccepted calls send, without a pause, until the server accepts it or the connection fails.
func repeatUntilAccepted(send func() error) error {
	for {
		if err := send(); !isProblem(err) {
			return err
		}
	}
}

func isProblem(err error) bool {
	_, found := errors.AsType[*acme.Problem](err)
	return found
}

func fetchDirectory(ctx context.Context, c *connection) error {
	err := c.acme.FetchDirectory(ctx, c.URL)
	c.directory = c.acme.Directory
	return err
}

func (c *client) newKey(keyType testkey.Type) (crypto.Signer, error) {
	var seed [32]byte
	rand.Read(seed[:])
	return c.keys.DeriveKey(keyType, seed)
}

// newAccount returns an unregistered account with a new key.
func (c *client) newAccount(keyType testkey.Type) (*acmeclient.Account, error) {
	key, err := c.newKey(keyType)
	if err != nil {
		return nil, err
	}
	return acmeclient.NewAccount(key)
}

func (c *connection) registerAccount(ctx context.Context, keyType testkey.Type) (*acmeclient.Account, error) {
	account, err := c.newAccount(keyType)
	if err != nil {
		return nil, err
	}
	return account, repeatUntilAccepted(func() error {
		_, err := c.acme.Register(ctx, account, acme.AccountRequest{TermsOfServiceAgreed: true})
		return err
	})
}

func registerAccounts(count int) func(context.Context, *connection) error {
	return func(ctx context.Context, c *connection) error {
		if err := fetchDirectory(ctx, c); err != nil {
			return err
		}
		c.accounts = make([]*acmeclient.Account, max(count/c.Divisor, 1))
		var registrations errgroup.Group
		for index := range c.accounts {
			registrations.Go(func() error {
				return c.useConnection(ctx, index, protocolHTTP1, func(ctx context.Context, c *connection) (err error) {
					c.accounts[index], err = c.registerAccount(ctx, testkey.P256)
					return err
				})
			})
		}
		return registrations.Wait()
	}
}

func (c *connection) getAccount() *acmeclient.Account { return c.accounts[c.index%len(c.accounts)] }

func (c *connection) post(ctx context.Context, account *acmeclient.Account, url string, payload any) error {
	_, err := c.acme.Post(ctx, account, url, payload, nil)
	return err
}

// sampleOrderRequest returns a request for nameCount new names below domain.
func sampleOrderRequest(domain string, nameCount int) (request acme.OrderRequest) {
	label := strings.ToLower(rand.Text())
	for index := range nameCount {
		request.Identifiers = append(request.Identifiers, acme.Identifier{Type: acme.IdentifierDNS, Value: fmt.Sprintf("%s%d.%s", label, index, domain)})
	}
	return request
}

func (c *connection) createOrder(ctx context.Context, domain string, nameCount int) (order *acmeclient.Order, err error) {
	err = repeatUntilAccepted(func() error {
		order, err = c.acme.CreateOrder(ctx, c.getAccount(), sampleOrderRequest(domain, nameCount))
		return err
	})
	return order, err
}

// prepareRevocation signs one request for all connections. A server checks the signature before the nonce.
func prepareRevocation(ctx context.Context, c *connection) error {
	account, err := c.newAccount(testkey.P384)
	if err = errors.Join(err, fetchDirectory(ctx, c)); err == nil {
		c.request, _, err = c.acme.SignRequest(ctx, account, c.directory.RevokeCert, []byte(`{"certificate":"AAAA"}`))
	}
	return err
}

func repeatPreparedRequest(ctx context.Context, c *connection) error {
	return repeatCall(func() error {
		_, err := c.RoundTrip(ctx, c.request)
		return err
	})
}

// postLargeBodies sends a payload whose JWS is nearly maxBodySize bytes.
func postLargeBodies(ctx context.Context, c *connection) error {
	payload := []byte(`{"padding":[` + strings.Repeat("0,", base64.RawURLEncoding.DecodedLen(maxBodySize-1024)/2) + "0]}")
	return repeatCall(func() error {
		request, _, err := c.acme.SignRequest(ctx, c.getAccount(), c.getAccount().URL, payload)
		if err == nil {
			_, err = c.acme.SendRequest(ctx, request)
		}
		return err
	})
}

func pollOrder(ctx context.Context, c *connection) error {
	order, err := c.createOrder(ctx, "polled.test", 1)
	if err != nil {
		return err
	}
	return repeatCall(func() error { return c.post(ctx, c.getAccount(), order.URL, nil) })
}

func orderWithUnknownAccounts(ctx context.Context, c *connection) error {
	account, request := *c.getAccount(), sampleOrderRequest("unknown.test", 1)
	prefix := account.URL[:strings.LastIndexByte(account.URL, '/')+1]
	return repeatCall(func() error {
		account.URL = prefix + shardapi.NewAccountID(0).String()
		return c.post(ctx, &account, c.directory.NewOrder, request)
	})
}

// prepareHangingSites resolves the names below hangingDomain to a listener that never responds, and is open until ctx ends.
func prepareHangingSites(ctx context.Context, c *connection) error {
	address := c.kind.getAddress(0)
	if err := (testdns.ControlClient{URL: c.DNSControlURL}).AddRecord(ctx, "*."+hangingDomain, "A", address.String()); err != nil {
		return err
	}
	if err := registerAccounts(hangingAccountCount)(ctx, c); err != nil {
		return err
	}
	listener, err := net.Listen("tcp", netip.AddrPortFrom(address, c.HTTP01Port).String())
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { listener.Close() })
	go func() {
		for site, err := listener.Accept(); err == nil; site, err = listener.Accept() {
			go func() {
				_, _ = io.Copy(io.Discard, site)
				site.Close()
			}()
		}
	}()
	return nil
}

// validateHangingSites responds to all challenges of an order at once, as a client for HTTP/2 does.
func validateHangingSites(ctx context.Context, c *connection) error {
	order, err := c.createOrder(ctx, hangingDomain, maxNameCount)
	if err != nil {
		return err
	}
	transport := &http.Transport{TLSClientConfig: c.tlsConfig.Clone(), ForceAttemptHTTP2: true, MaxConnsPerHost: 1}
	transport.DialContext = func(ctx context.Context, _, _ string) (net.Conn, error) {
		return load.DialFrom(ctx, c.getSourceAddress(c.index), c.Server.String())
	}
	defer transport.CloseIdleConnections()
	results := make(chan error)
	for _, url := range order.Authorizations {
		client := &acmeclient.Client{Transport: acmeclient.HTTPTransport{RoundTripper: transport, Timeout: time.Minute}, Directory: c.directory, Retry: true}
		go func() { results <- c.respondToChallenge(ctx, client, url, acme.ChallengeHTTP01) }()
	}
	for range order.Authorizations {
		if result := <-results; result != nil {
			err = result
		}
	}
	return err
}

func (c *connection) respondToChallenge(ctx context.Context, client *acmeclient.Client, authorizationURL string, challengeType acme.ChallengeType) error {
	var authorization acme.Authorization
	if _, err := client.Post(ctx, c.getAccount(), authorizationURL, nil, &authorization); err != nil {
		return err
	}
	for _, challenge := range authorization.Challenges {
		if challenge.Type == challengeType {
			c.countRequests(1)
			_, err := client.Post(ctx, c.getAccount(), challenge.URL, struct{}{}, nil)
			return err
		}
	}
	return fmt.Errorf("authorization %s has no %s challenge", authorizationURL, challengeType)
}

func registerNewAccounts(ctx context.Context, c *connection) error {
	return repeatCall(func() error {
		_, err := c.registerAccount(ctx, testkey.P256)
		return err
	})
}

func createLargeOrders(ctx context.Context, c *connection) error {
	return repeatCall(func() error {
		_, err := c.createOrder(ctx, strings.Repeat(strings.Repeat("a", 60)+".", 3)+"large.test", maxNameCount)
		return err
	})
}

// changeKeys makes the server check two P-384 signatures and write to a shard for each request.
func changeKeys(ctx context.Context, c *connection) error {
	account, err := c.registerAccount(ctx, testkey.P384)
	if err != nil {
		return err
	}
	return repeatCall(func() error {
		next, err := c.newAccount(testkey.P384)
		if err != nil {
			return err
		}
		if err = c.acme.ChangeKey(ctx, account, next); err == nil {
			account = next
		}
		return err
	})
}

// fetchRenewalInfo asks about the first certificates of the first log of a development CA.
func fetchRenewalInfo(ctx context.Context, c *connection) error {
	const indexCount = 2000
	id, err := mtc.ParseTrustAnchorID("32473.1")
	if err != nil {
		return err
	}
	return c.repeatGet(ctx, func() string {
		serial := new(big.Int).SetUint64(1<<48 | mathrand.Uint64N(indexCount))
		return c.directory.RenewalInfo + "/" + acmeclient.FormatCertificateID([]byte(id), serial)
	})
}
