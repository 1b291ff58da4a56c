package load

import (
	"context"
	"errors"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"heliotrope.example/mtca/internal/sim/testkey"
)

// maxStockAttempts bounds the attempts to prepare one subscription, which can fail while the setup overloads the server.
const maxStockAttempts = 4

// subscription is what a subscriber knows before its order. It takes about 200 bytes; keys are derived again on use.
type subscription struct {
	site      site
	nameCount int
	replaced  issuedCertificate // the zero value for a new site
	// accountURL is that of a registered own account, and lastFrontend the index of the frontend that may have the
	// account in its cache, or noFrontend. The order starts at another one, because in a real storm the account is cold.
	accountURL   string
	lastFrontend int
}

// stockKey is a class of subscriptions that can replace each other.
type stockKey struct {
	ownAccountKey  testkey.Type // empty for the shared accounts
	hasCertificate bool
}

// subscriptionStock contains the own accounts and the certificates that later orders use, each of them once.
type subscriptionStock struct {
	mutex  sync.Mutex
	unused map[stockKey][]subscription
}

func (s *subscriptionStock) addSubscription(key stockKey, added subscription) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.unused == nil {
		s.unused = map[stockKey][]subscription{}
	}
	s.unused[key] = append(s.unused[key], added)
}

// takeSubscription chooses at random, because renewals in the order of issuance would all hit the server's caches.
func (s *subscriptionStock) takeSubscription(key stockKey) (taken subscription, found bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	unused := s.unused[key]
	if len(unused) == 0 {
		return subscription{}, false
	}
	index, last := rand.IntN(len(unused)), len(unused)-1
	taken, unused[index], unused[last] = unused[index], unused[last], subscription{}
	s.unused[key] = unused[:last]
	return taken, true
}

func (s *subscriptionStock) countSubscriptions(key stockKey) int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.unused[key])
}

// assignSubscription gives order, which is for a new site, a certificate to renew or its client's own account.
func (g *Generator) assignSubscription(order *plannedOrder, isRenewal bool) {
	ownKey := clientProfiles[order.clientType].ownAccountKey
	if isRenewal {
		if g.aged != nil && g.aged.assignAgedSite(order) {
			return
		}
		if taken, found := g.stock.takeSubscription(stockKey{ownKey, true}); found {
			order.subscription = taken
			return
		}
		order.isUnprepared = true
	}
	if ownKey == "" {
		return
	}
	if taken, found := g.stock.takeSubscription(stockKey{ownKey, false}); found {
		order.site.account, order.accountURL, order.lastFrontend = taken.site.account, taken.accountURL, taken.lastFrontend
		return
	}
	order.site.account = g.accounts.allocateOwnAccount(ownKey)
	order.isUnprepared = order.isUnprepared || !g.config.LazyAccounts
}

func (w *Workload) estimateOrders(duration time.Duration) float64 {
	return w.Rate * (duration - w.Ramp/2).Seconds()
}

func (w *Workload) estimateRenewals(duration time.Duration) float64 {
	renewableCount := w.estimateOrders(duration) * (1 - w.FailFraction - w.HangFraction) * (1 - w.ReuseFraction)
	if w.RenewAfter > 0 {
		return renewableCount * max(duration-w.RenewAfter, 0).Seconds() / duration.Seconds()
	}
	return renewableCount * w.RenewalFraction
}

// estimateDemand returns the expected number of orders for each stockKey that the setup prepares.
func (w *Workload) estimateDemand(duration time.Duration) map[stockKey]float64 {
	orderCount, renewalCount := w.estimateOrders(duration), w.estimateRenewals(duration)
	demand := map[stockKey]float64{}
	for clientType, share := range w.Clients.listShares() {
		ownKey := clientProfiles[clientType].ownAccountKey
		if w.RenewAfter == 0 && w.Population == "" {
			demand[stockKey{ownKey, true}] += share * renewalCount
		}
		if ownKey != "" && !w.LazyAccounts {
			demand[stockKey{ownKey, false}] += share * (orderCount - renewalCount)
		}
	}
	return demand
}

func (w *Workload) needsStock() bool {
	return slices.ContainsFunc(slices.Collect(maps.Values(w.estimateDemand(w.Ramp+time.Second))), func(count float64) bool { return count > 0 })
}

// PrepareStock registers the own accounts and obtains the certificates that a load of duration uses. It follows Prepare.
func (g *Generator) PrepareStock(ctx context.Context, duration time.Duration) error {
	g.responder.isSlow.Store(false)
	demand := g.config.estimateDemand(duration)
	if g.aged != nil {
		if err := g.aged.checkDemand(g.config.estimateRenewals(duration)); err != nil {
			return err
		}
	}
	keys := slices.Collect(maps.Keys(demand))
	var keyIndexes []uint8
	for index, key := range keys {
		// The demand is a Poisson variable, and the margin four of its standard deviations.
		for range int(math.Ceil(demand[key]+4*math.Sqrt(demand[key]))) - g.stock.countSubscriptions(key) {
			keyIndexes = append(keyIndexes, uint8(index))
		}
	}
	random, accounts := g.newRandomStream(streamStock)
	random.Shuffle(len(keyIndexes), func(i, j int) { keyIndexes[i], keyIndexes[j] = keyIndexes[j], keyIndexes[i] })
	var planning sync.Mutex
	return g.runInParallel(ctx, "preparing own accounts and certificates to renew", len(keyIndexes), func(_ context.Context, s *subscriber, index int) (err error) {
		for range maxStockAttempts {
			planning.Lock()
			order := g.planOrder(random, uint32(accounts.Uint64()), defectNone)
			planning.Unlock()
			if err = g.prepareSubscription(ctx, s, keys[keyIndexes[index]], order); err == nil || errors.Is(err, errWrongResponse) || ctx.Err() != nil {
				break
			}
		}
		return err
	})
}

func (g *Generator) prepareSubscription(ctx context.Context, s *subscriber, key stockKey, order *plannedOrder) error {
	ctx, cancel := context.WithTimeout(ctx, g.config.OrderTimeout)
	defer cancel()
	if key.ownAccountKey != "" {
		order.site.account = g.accounts.allocateOwnAccount(key.ownAccountKey)
	}
	if !key.hasCertificate {
		account, err := g.accounts.registerAccount(ctx, s, order.site.account)
		if err == nil {
			g.stock.addSubscription(key, subscription{site: order.site, accountURL: account.URL, lastFrontend: s.current})
		}
		return err
	}
	order.scheduled, order.willBeRenewed, order.isSetup = time.Now(), true, true
	if err := g.obtainCertificate(ctx, s, order); err != nil {
		return err
	}
	return g.retainForRenewal(ctx, s, order)
}
