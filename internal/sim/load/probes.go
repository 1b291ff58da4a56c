package load

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/acmeclient"
	"heliotrope.example/mtca/internal/sim/history"
	"heliotrope.example/mtca/internal/timeutil"
)

// Probes are requests that test promises which ordinary orders do not. They only record what
// happens, in the history; "mtca-sim check" evaluates it.
const (
	rereadInterval       = 50 * time.Millisecond
	nonceInterval        = 200 * time.Millisecond
	deactivationInterval = 500 * time.Millisecond
	// maxReplayDelay is long enough for a frontend to restart between two uses of a nonce.
	maxReplayDelay = 4 * time.Second
	// maxProbeConcurrency bounds the probes of each kind. A probe beyond it is skipped.
	maxProbeConcurrency = 64
	// maxProbedFrontends bounds the frontends to which one probe sends.
	maxProbedFrontends = 4
	// maxSampleSize bounds the orders and the accounts that Reread reads.
	maxSampleSize = 100_000
)

type acknowledgedOrder struct {
	accountNumber uint32
	account       *acmeclient.Account
	url           string
}

// orderSample is a uniform random sample of the acknowledged orders.
type orderSample struct {
	mutex     sync.Mutex
	orders    []acknowledgedOrder
	seenCount int
}

func (s *orderSample) addOrder(order acknowledgedOrder) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.seenCount++
	if len(s.orders) < maxSampleSize {
		s.orders = append(s.orders, order)
	} else if index := rand.IntN(s.seenCount); index < maxSampleSize {
		s.orders[index] = order
	}
}

func (s *orderSample) chooseOrder() (acknowledgedOrder, bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.orders) == 0 {
		return acknowledgedOrder{}, false
	}
	return s.orders[rand.IntN(len(s.orders))], true
}

// runProbes starts probes until ctx ends, and waits for them.
func (g *Generator) runProbes(ctx context.Context) {
	var kinds sync.WaitGroup
	repeatProbe := func(interval time.Duration, probe func(context.Context, *subscriber, acknowledgedOrder)) {
		var group errgroup.Group
		group.SetLimit(maxProbeConcurrency)
		repeatUntilDone(ctx, interval, func() {
			if order, ok := g.acknowledged.chooseOrder(); ok {
				group.TryGo(func() error {
					ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), g.config.OrderTimeout)
					defer cancel()
					s := g.subscribers.acquireSubscriber(ClientHTTP1, false)
					defer g.subscribers.releaseSubscriber(s)
					s.isProbe = true
					probe(ctx, s, order)
					return nil
				})
			}
		})
		_ = group.Wait() // Probes return no errors.
	}
	kinds.Go(func() {
		repeatProbe(rereadInterval, func(ctx context.Context, s *subscriber, order acknowledgedOrder) {
			g.rereadOrder(ctx, s, order)
			g.rereadAccount(ctx, s, order.accountNumber, order.account)
		})
	})
	kinds.Go(func() { repeatProbe(nonceInterval, g.probeNonce) })
	kinds.Go(func() {
		repeatProbe(deactivationInterval, func(ctx context.Context, s *subscriber, _ acknowledgedOrder) { g.probeDeactivation(ctx, s) })
	})
	kinds.Wait()
}

// Reread reads acknowledged orders, their certificates and accounts once more, for the history. It
// follows Run, when the cluster is healthy again.
func (g *Generator) Reread(ctx context.Context) error {
	orders := g.acknowledged.orders
	err := g.runInParallel(ctx, "reading orders again", len(orders), func(ctx context.Context, s *subscriber, index int) error {
		g.rereadOrder(ctx, s, orders[index])
		return ctx.Err()
	})
	if err != nil {
		return err
	}
	stride := len(g.accounts.slots)/maxSampleSize + 1
	return g.runInParallel(ctx, "reading accounts again", len(g.accounts.slots)/stride, func(ctx context.Context, s *subscriber, index int) error {
		if account := g.accounts.slots[index*stride].registered.Load(); account != nil {
			g.rereadAccount(ctx, s, uint32(index*stride), account)
		}
		return ctx.Err()
	})
}

func (g *Generator) rereadOrder(ctx context.Context, s *subscriber, order acknowledgedOrder) {
	writer := g.config.History
	read := history.OrderRead{URL: history.ComputeDigest(order.url)}
	start := writer.Now()
	var state acme.Order
	_, err := s.Post(ctx, order.account, order.url, nil, &state)
	read.OrderStatus = string(state.Status)
	if err == nil && state.Status == acme.StatusValid {
		var download acmeclient.Download
		if download, err = s.DownloadCertificate(ctx, order.account, state.Certificate, acme.MediaTypeChain); err == nil {
			read.Body = history.ComputeDigest(download.PEM)
			if result, err := verifyCertificate(g.checker.standalone, download.PEM); err == nil {
				read.Serial, read.Issuer = uint64(result.Serial), g.checker.formatIssuer(result)
			} else {
				g.recordRejection(download.PEM, false)
			}
		}
	}
	read.Call = describeCall(writer, start, err)
	writer.Write(history.Record{OrderRead: &read})
}

func (g *Generator) rereadAccount(ctx context.Context, s *subscriber, number uint32, account *acmeclient.Account) {
	g.postAccountOperation(ctx, s, account, history.AccountOperation{Account: uint64(number), Action: history.ActionRead}, account.URL, nil)
}

// postAccountOperation sends one request and records it as operation.
func (g *Generator) postAccountOperation(ctx context.Context, s *subscriber, account *acmeclient.Account, operation history.AccountOperation, url string, payload any) {
	var result acme.Account
	start := g.config.History.Now()
	_, err := s.Post(ctx, account, url, payload, &result)
	operation.Call = describeCall(g.config.History, start, err)
	if url == account.URL {
		operation.AccountStatus = string(result.Status)
	}
	g.config.History.Write(history.Record{Account: &operation})
}

// sendToFrontends calls send concurrently, each time with a new connection to a different frontend.
func (g *Generator) sendToFrontends(send func(s *subscriber, index int)) {
	first := rand.IntN(len(g.subscribers.frontends))
	var group sync.WaitGroup
	for index := range min(max(len(g.subscribers.frontends), 2), maxProbedFrontends) {
		group.Go(func() {
			s := g.subscribers.newSubscriber(ClientNewConnection, first+index)
			defer s.http1.Close()
			s.isProbe = true
			send(s, index)
		})
	}
	group.Wait()
}

// probeNonce sends one signed read of order to several frontends at once, and again after a delay.
func (g *Generator) probeNonce(ctx context.Context, s *subscriber, order acknowledgedOrder) {
	request, nonce, err := s.SignRequest(ctx, order.account, order.url, nil)
	if err != nil {
		return
	}
	writer := g.config.History
	probe := history.NonceProbe{Nonce: history.ComputeDigest(nonce)}
	var mutex sync.Mutex
	send := func(s *subscriber, _ int) {
		start := writer.Now()
		_, err := s.SendRequest(ctx, request)
		call := describeCall(writer, start, err)
		mutex.Lock()
		defer mutex.Unlock()
		probe.Attempts = append(probe.Attempts, call)
	}
	g.sendToFrontends(send)
	if timeutil.Sleep(ctx, rand.N(maxReplayDelay)) == nil {
		g.sendToFrontends(send)
	}
	writer.Write(history.Record{Nonce: &probe})
}

// probeDeactivation prepares an order for a new account, lets several frontends cache the account,
// deactivates it, and at once uses it on those frontends.
func (g *Generator) probeDeactivation(ctx context.Context, s *subscriber) {
	random := rand.New(rand.NewPCG(rand.Uint64(), 0))
	// The number is random so that a later run with the same seed does not reuse a deactivated key.
	number := uint32(len(g.accounts.slots)) + random.Uint32N(firstOwnAccount-uint32(len(g.accounts.slots)))
	account, err := g.accounts.registerAccount(ctx, s, number)
	if err != nil {
		return
	}
	order := g.planOrder(random, number, defectNone)
	order.account = account
	if g.prepareOrder(ctx, s, order) != nil {
		return
	}
	csr, err := g.createCSR(order)
	if err != nil {
		return
	}
	post := func(s *subscriber, action history.AccountAction, url string, payload any) {
		operation := history.AccountOperation{Account: uint64(number), Action: action}
		if action == history.ActionFinalize {
			operation.Key = history.ComputeDigest(order.publicKeyInfo)
		}
		g.postAccountOperation(ctx, s, account, operation, url, payload)
	}
	g.sendToFrontends(func(s *subscriber, _ int) { post(s, history.ActionRead, account.URL, nil) })
	post(s, history.ActionDeactivate, account.URL, acme.AccountRequest{Status: acme.StatusDeactivated})
	g.sendToFrontends(func(s *subscriber, index int) {
		// The first request is the likeliest to meet a stale cache, so it varies.
		actions := []func(){
			func() { post(s, history.ActionReadOrder, order.state.URL, nil) },
			func() { post(s, history.ActionNewOrder, s.Directory.NewOrder, makeOrderRequest(order.names)) },
			func() { post(s, history.ActionRead, account.URL, nil) },
		}
		if index == 0 {
			actions = append(actions, func() { post(s, history.ActionFinalize, order.state.Finalize, acmeclient.NewFinalizeRequest(csr)) })
		}
		for _, actionIndex := range rand.Perm(len(actions)) {
			actions[actionIndex]()
		}
	})
}
