package load

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"sync"
	"time"

	"github.com/alecthomas/kong"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/acmeclient"
	"heliotrope.example/mtca/internal/sim/testkey"
	"heliotrope.example/mtca/internal/timeutil"
)

// StormMix is a flag that changes the defaults of other flags to stormMixFlags.
type StormMix bool

var stormMixFlags = map[string]any{
	"clients":          "http2=45,http1=25,certbot=14,lego=8,caddy=7,acme.sh=1",
	"accounts":         "3000",
	"certificate-keys": "p256=60,rsa2048=30,p384=5,mldsa44=5",
	"name-counts":      "1=60,2=35,10=5",
	"renewal-fraction": "0.5",
	"dns01-fraction":   "0.15",
	"fail-fraction":    "0.02",
	"hang-fraction":    "0.005",
	"dns-delay":        "30ms",
	"site-delay":       "100ms",
}

// BeforeResolve is a hook of the parser, which calls it if the flag is given.
func (StormMix) BeforeResolve(parsed *kong.Context, path *kong.Path) error {
	if isSet, _ := parsed.FlagValue(path.Flag).(StormMix); isSet {
		parsed.AddResolver(kong.ResolverFunc(func(_ *kong.Context, _ *kong.Path, flag *kong.Flag) (any, error) {
			return stormMixFlags[flag.Name], nil
		}))
	}
	return nil
}

// NewStormMix returns the workload of --storm-mix.
func NewStormMix() *Workload {
	var workload Workload
	if _, err := kong.Must(&workload).Parse([]string{"--storm-mix"}); err != nil {
		panic(err) // The flags are constants.
	}
	return &workload
}

// ClientType names a clientProfile.
type ClientType string

// Client types.
const (
	ClientHTTP1         ClientType = "http1"
	ClientHTTP2         ClientType = "http2"
	ClientNewConnection ClientType = "new"
	ClientCertbot       ClientType = "certbot"
	ClientLego          ClientType = "lego"
	ClientCaddy         ClientType = "caddy"
	ClientAcmeSh        ClientType = "acme.sh"
)

// clientProfile is how an ACME client connects and in which sequence it sends its requests. Those of real clients
// were recorded (journal/load-generator.md).
type clientProfile struct {
	userAgent    string
	keyExchanges []tls.CurveID // nil for Go's default, X25519MLKEM768
	usesHTTP2    bool
	// A pooled client keeps its connections, directory and nonce between orders, and validates the names of an order
	// concurrently. The others connect for each order or request.
	isPooled, connectsPerRequest bool
	// ownAccountKey, if set, is the key type of an account that has no other site.
	ownAccountKey testkey.Type

	// fetchPause precedes the first read of each authorization.
	fetchPause time.Duration
	// A client with one of the next two pauses responds to all challenges, and then reads every authorization again even
	// if it is valid. It sleeps before the first of these reads, or before each.
	firstRereadPause, eachRereadPause time.Duration
	// orderPause, if set, follows finalize. The client then reads the order even if it is valid.
	orderPause time.Duration
	// checksNewCertificate makes the client fetch renewal information after the download.
	checksNewCertificate bool
}

// opensslKeyExchanges is what OpenSSL before 3.5 negotiates.
var opensslKeyExchanges = []tls.CurveID{tls.X25519}

var clientProfiles = map[ClientType]*clientProfile{
	ClientHTTP1:         {userAgent: acmeclient.UserAgent, isPooled: true},
	ClientHTTP2:         {userAgent: acmeclient.UserAgent, isPooled: true, usesHTTP2: true},
	ClientNewConnection: {userAgent: acmeclient.UserAgent},
	ClientCertbot: {
		userAgent:    "CertbotACMEClient/2.1.0 (certbot; simulated by mtca-sim) Authenticator/standalone Installer/None (certonly; flags: n)",
		keyExchanges: opensslKeyExchanges, ownAccountKey: testkey.RSA2048, firstRereadPause: time.Second, orderPause: time.Second,
	},
	ClientLego: {userAgent: "xenolf-acme/5.11.0 (simulated by mtca-sim)", ownAccountKey: testkey.P256, fetchPause: time.Second / 18},
	ClientCaddy: {
		userAgent: "CertMagic acmez (simulated by mtca-sim)", usesHTTP2: true, ownAccountKey: testkey.P256,
		eachRereadPause: 250 * time.Millisecond, checksNewCertificate: true,
	},
	ClientAcmeSh: {
		userAgent: "acme.sh/3.1.9 (simulated by mtca-sim)", keyExchanges: opensslKeyExchanges, usesHTTP2: true, connectsPerRequest: true,
		ownAccountKey: testkey.P384, checksNewCertificate: true,
	},
}

// pause is a sleep that the server did not ask for.
func (o *plannedOrder) pause(ctx context.Context, duration time.Duration) error {
	if duration == 0 {
		return nil
	}
	o.paused += duration
	return timeutil.Sleep(ctx, duration)
}

// authorizeOrder completes the authorizations of a pending order in the sequence of s.profile.
func (g *Generator) authorizeOrder(ctx context.Context, s *subscriber, order *plannedOrder) (err error) {
	var solver acmeclient.Solver = statelessSolver{}
	if order.usesDNS01 {
		solver = &g.responder.records
	}
	if s.profile.isPooled {
		return g.authorizeConcurrently(ctx, s, order, solver)
	}
	authorizations := make([]*acmeclient.Authorization, len(order.state.Authorizations))
	for index, url := range order.state.Authorizations {
		if err := order.pause(ctx, s.profile.fetchPause); err != nil {
			return err
		}
		if authorizations[index], err = s.FetchAuthorization(ctx, order.account, order.state, url); err != nil {
			return err
		}
	}
	if s.profile.firstRereadPause+s.profile.eachRereadPause > 0 {
		return s.respondToAllThenPoll(ctx, order, authorizations, solver)
	}
	for _, authorization := range authorizations {
		if err := s.CompleteAuthorization(ctx, order.account, authorization, solver); err != nil {
			return err
		}
	}
	return nil
}

func (g *Generator) authorizeConcurrently(ctx context.Context, s *subscriber, order *plannedOrder, solver acmeclient.Solver) error {
	authorize := func(s *subscriber, url string) error {
		authorization, err := s.FetchAuthorization(ctx, order.account, order.state, url)
		if err != nil {
			return err
		}
		return s.CompleteAuthorization(ctx, order.account, authorization, solver)
	}
	urls := order.state.Authorizations
	if len(urls) == 0 {
		return fmt.Errorf("%w: pending order %s has no authorization", errWrongResponse, order.state.URL)
	}
	errs := make([]error, len(urls))
	var group sync.WaitGroup
	// Each further subscriber keeps a connection, so the names that find the pool full take turns on s.
	ownCount := len(urls)
	for ; ownCount > 1 && !g.subscribers.isFull(); ownCount-- {
		index, other := ownCount-1, g.subscribers.acquireSubscriber(s.clientType, s.Retry)
		group.Add(1)
		g.workers.Go(func() {
			defer group.Done()
			defer g.subscribers.releaseSubscriber(other)
			errs[index] = authorize(other, urls[index])
		})
	}
	for _, url := range urls[:ownCount] {
		if errs[0] = authorize(s, url); errs[0] != nil {
			break
		}
	}
	group.Wait()
	return cmp.Or(errs...)
}

func (s *subscriber) respondToAllThenPoll(ctx context.Context, order *plannedOrder, authorizations []*acmeclient.Authorization, solver acmeclient.Solver) error {
	for _, authorization := range authorizations {
		cleanUp, err := s.RespondToChallenge(ctx, order.account, authorization, solver)
		defer cleanUp()
		if err != nil {
			return err
		}
	}
	if err := order.pause(ctx, s.profile.firstRereadPause); err != nil {
		return err
	}
	for _, authorization := range authorizations {
		if err := order.pause(ctx, s.profile.eachRereadPause); err != nil {
			return err
		}
		if err := s.ReadAuthorization(ctx, order.account, authorization); err != nil {
			return err
		}
		if err := s.WaitForAuthorization(ctx, order.account, authorization); err != nil {
			return err
		}
	}
	return nil
}

// finalizeOrder takes a ready order to the status valid.
func (s *subscriber) finalizeOrder(ctx context.Context, order *plannedOrder, csr []byte) error {
	err := s.Finalize(ctx, order.account, order.state, csr)
	if err != nil || s.profile.orderPause == 0 || order.state.WasPolled {
		return err
	}
	if err := order.pause(ctx, s.profile.orderPause); err != nil {
		return err
	}
	if _, err := s.Post(ctx, order.account, order.state.URL, nil, &order.state.Order); err != nil || order.state.Status == acme.StatusValid {
		return err
	}
	return fmt.Errorf("%w: order %s was valid, and is now %s", errWrongResponse, order.state.URL, order.state.Status)
}
