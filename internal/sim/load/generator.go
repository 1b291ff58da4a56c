package load

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"heliotrope.example/mtca/internal/sim/history"
	"heliotrope.example/mtca/internal/sim/testkey"
	"heliotrope.example/mtca/internal/socketloop"
	"heliotrope.example/mtca/internal/testdns"
	"heliotrope.example/mtca/internal/timeutil"
	"heliotrope.example/mtca/internal/tuning"
	"heliotrope.example/mtca/internal/workerpool"
)

const (
	// minSetupConcurrency is the number of parallel requests before and after the load, at a low rate.
	minSetupConcurrency = 512
	// minSleep groups arrivals, which saves a wake-up per order. Latency includes the delay.
	minSleep = time.Millisecond
	// arrivalQuantum is the span of arrivals that start between two waits for a backlog probe.
	arrivalQuantum = 100 * time.Millisecond
	// tickInterval separates the reads of all sockets under load. Latency includes the delay, and a longer one saves little CPU time.
	tickInterval = time.Millisecond
)

// Generator runs one load test.
type Generator struct {
	config      Config
	subscribers *subscriberPool
	accounts    *accountSet
	checker     *certificateChecker
	unit        *verifyUnit
	responder   *responder
	aged        *populationCursor // nil without Workload.Population

	// Prepare sets these.
	reusable   []*plannedOrder // orders whose authorizations are valid
	reuseCount int             // of the orders that were sampled from reusable
	idleUnit   float64
	stock      subscriptionStock
	// capacity is the result of MeasureCapacity, or 0.
	capacity float64

	statistics *statistics // replaced by Run
	workers    workerpool.Pool
	// largeStacks runs what may use ML-DSA. Otherwise each of the thousands of workers would grow its stack for it.
	largeStacks workerpool.Pool
	pending     sync.WaitGroup // orders
	// A backlog probe waits until this process has handled the input that is ready. Go runs new goroutines before it polls
	// the network, so a busy generator would otherwise keep starting orders while the responses of older ones time out.
	backlogProbes   [2]*tuning.Probe
	inFlight        [2]atomic.Int64
	landmarkFetches atomic.Int64
	dueLandmarks    chan *landmarkFetch // has room for all of them
	acknowledged    orderSample
}

// Indexes of Generator.inFlight, of Generator.backlogProbes and of the random streams.
const (
	streamOrdinary = iota
	streamFlood
	streamSetup
	streamCapacity
	streamStock
)

// New checks config and starts the DNS server and challenge responder. The caller calls Prepare,
// PrepareStock, Run and Close.
func New(config Config) (_ *Generator, err error) {
	if err := config.Check(); err != nil {
		return nil, err
	}
	socketloop.SetTickInterval(tickInterval)
	g := &Generator{config: config, statistics: newStatistics(time.Now(), &config.Workload)}
	g.accounts = &accountSet{config: &g.config, keys: testkey.NewFactory()}
	if config.Population != "" {
		if g.aged, err = newPopulationCursor(&config); err != nil {
			return nil, err
		}
		g.accounts.population, g.config.Accounts = g.aged.Population, g.aged.Accounts
	}
	g.accounts.slots = make([]accountSlot, g.config.Accounts+1)
	g.accounts.keys.StandardECDSA = config.StandardECDSA
	g.accounts.ownCount.Store(rand.Uint32())
	if g.subscribers, err = newSubscriberPool(&config); err != nil {
		return nil, err
	}
	if g.checker, err = newCertificateChecker(&config); err != nil {
		return nil, err
	}
	if g.unit, err = newVerifyUnit(); err != nil {
		return nil, err
	}
	if g.responder, err = startResponder(&g.config, g.accounts); err != nil {
		return nil, err
	}
	return g, nil
}

// DNS returns the DNS server, or nil without Target.DNSListen.
func (g *Generator) DNS() *testdns.Server { return g.responder.dns }

// CountAgedCertificates returns the size of Workload.Population, or 0. They are the first entries of the log.
func (g *Generator) CountAgedCertificates() int64 {
	if g.aged == nil {
		return 0
	}
	return int64(g.aged.Size)
}

// Close stops the servers and closes all connections.
func (g *Generator) Close() error {
	g.workers.Close()
	g.largeStacks.Close()
	g.subscribers.Close()
	return g.responder.Close()
}

// Prepare registers the shared accounts and validates the names that later orders reuse.
func (g *Generator) Prepare(ctx context.Context) error {
	g.idleUnit = g.unit.measureMicroseconds(21)
	err := g.runInParallel(ctx, "fetching the directory", 1, func(ctx context.Context, s *subscriber, _ int) error {
		err := s.FetchDirectory(ctx, g.config.Directory)
		g.subscribers.directory = s.Directory
		return err
	})
	if err == nil && !g.config.LazyAccounts {
		err = g.runInParallel(ctx, "registering accounts", g.config.Accounts, func(ctx context.Context, s *subscriber, index int) error {
			_, err := g.accounts.ensureAccount(ctx, s, uint32(index))
			return err
		})
	}
	if err != nil || g.config.ReuseFraction == 0 {
		return err
	}
	random, accounts := g.newRandomStream(streamSetup)
	for range g.config.ReuseSites {
		g.reusable = append(g.reusable, g.planOrder(random, uint32(accounts.Uint64()), defectNone))
	}
	return g.runInParallel(ctx, "validating names for reuse", len(g.reusable), func(ctx context.Context, s *subscriber, index int) error {
		// The order is completed because some servers return an unfinished order for the same names again.
		order := *g.reusable[index]
		order.scheduled = time.Now()
		return g.obtainCertificate(ctx, s, &order)
	})
}

// runInParallel calls task for each index below count, with retrying subscribers, until one fails.
func (g *Generator) runInParallel(ctx context.Context, activity string, count int, task func(context.Context, *subscriber, int) error) error {
	var next atomic.Int64
	group, groupCtx := errgroup.WithContext(ctx)
	for range min(count, max(minSetupConcurrency, min(int(g.getSustainableRate()), g.config.MaxInFlight/2))) {
		group.Go(func() error {
			s := g.subscribers.acquireSubscriber(ClientHTTP1, true)
			defer g.subscribers.releaseSubscriber(s)
			for index := int(next.Add(1)) - 1; index < count && groupCtx.Err() == nil; index = int(next.Add(1)) - 1 {
				taskCtx, cancel := context.WithTimeout(groupCtx, g.config.OrderTimeout)
				err := task(taskCtx, s, index)
				cancel()
				if err != nil {
					return fmt.Errorf("%s: %w", activity, err)
				}
			}
			return ctx.Err()
		})
	}
	defer showProgress(func() {
		fmt.Fprintf(g.config.Progress, "%s: %d of %d started\n", activity, min(int(next.Load()), count), count)
	})()
	return group.Wait()
}

// showProgress calls writeLine after each second until stop is called.
func showProgress(writeLine func()) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var group sync.WaitGroup
	group.Go(func() {
		if timeutil.Sleep(ctx, time.Second) == nil {
			repeatUntilDone(ctx, time.Second, writeLine)
		}
	})
	return func() {
		cancel()
		group.Wait()
	}
}

// Run offers the load until its duration has passed or ctx ends, and waits for the orders in progress.
// It returns both a report and an error if only a profile is missing.
func (g *Generator) Run(ctx context.Context) (_ *Report, err error) {
	start, err := g.waitForStart(ctx)
	if err != nil {
		return nil, err
	}
	for stream := range g.backlogProbes {
		if g.backlogProbes[stream], err = tuning.NewProbe(); err != nil {
			return nil, err
		}
		defer g.backlogProbes[stream].Close()
	}
	g.statistics = newStatistics(start, &g.config.Workload)
	g.responder.isSlow.Store(true)
	report := g.statistics.report
	loadCtx, cancel := context.WithDeadline(ctx, g.statistics.measureEnd)
	defer cancel()
	stopProgress := showProgress(func() {
		g.statistics.writeProgress(g.config.Progress, g.inFlight[streamOrdinary].Load()+g.inFlight[streamFlood].Load())
	})

	stopLandmarkWorkers := g.startLandmarkWorkers()
	var group sync.WaitGroup
	group.Go(func() { g.scheduleArrivals(loadCtx, streamOrdinary, g.config.Rate) })
	if g.config.FloodRate > 0 {
		group.Go(func() { g.scheduleArrivals(loadCtx, streamFlood, g.config.FloodRate) })
	}
	if g.config.History != nil {
		group.Go(func() { g.runProbes(loadCtx) })
	}
	if timeutil.Sleep(loadCtx, time.Until(g.statistics.measureStart)) == nil {
		profileCtx, cancel := context.WithTimeout(ctx, g.config.Duration+g.config.OrderTimeout)
		defer cancel()
		finishProfiles := startProfiles(profileCtx, &g.config)
		defer func() { err = finishProfiles() }()
		g.subscribers.traffic.takeCounts()
		report.Nodes, report.LoadedVerifyUnit = measureResources(loadCtx, &g.config, start, g.unit)
		report.Traffic = g.subscribers.traffic.takeCounts()
	}
	g.statistics.endMeasurement()
	group.Wait()
	g.pending.Wait()
	g.waitForLandmarkFetches(ctx)
	stopLandmarkWorkers()
	stopProgress()

	report.VerifyUnit, report.ProofsVerified = g.idleUnit, g.config.Trust != ""
	report.summarize()
	return report, nil
}

// waitForStart returns the start of the run, with a monotonic clock reading.
func (g *Generator) waitForStart(ctx context.Context) (time.Time, error) {
	now := time.Now()
	if g.config.StartAt.IsZero() {
		return now, nil
	}
	delay := g.config.StartAt.Sub(now)
	if delay < 0 {
		return now, fmt.Errorf("the setup ended %v after --start-at %s", -delay.Round(time.Millisecond), g.config.StartAt.Format(time.RFC3339))
	}
	return now.Add(delay), timeutil.Sleep(ctx, delay)
}

// newRandomStream returns a seeded source and a distribution of account numbers on it.
func (g *Generator) newRandomStream(stream int) (*rand.Rand, *rand.Zipf) {
	random := rand.New(rand.NewPCG(g.config.Seed, uint64(g.config.Instance)<<8|uint64(stream)))
	return random, rand.NewZipf(random, g.config.Zipf, 1, uint64(g.config.Accounts-1))
}

// scheduleArrivals starts orders at the times of a Poisson process, however slow the server is. If
// this process falls behind, it finishes orders first, and starts the overdue ones with their original times.
func (g *Generator) scheduleArrivals(ctx context.Context, stream int, rate float64) {
	random, accounts := g.newRandomStream(stream)
	var nextProbe time.Time
	end, _ := ctx.Deadline()
	orderCtx := context.WithoutCancel(ctx)
	for arrival := g.statistics.start; ; {
		delay := min(random.ExpFloat64()/rate, end.Sub(arrival).Seconds()+1)
		if arrival = arrival.Add(time.Duration(delay * float64(time.Second))); !arrival.Before(end) {
			return
		}
		// Thinning a Poisson process gives a Poisson process of the lower rate.
		if elapsed := arrival.Sub(g.statistics.start); elapsed < g.config.Ramp && time.Duration(random.Int64N(int64(g.config.Ramp))) > elapsed {
			continue
		}
		if wait := time.Until(arrival); wait > 0 {
			_ = timeutil.Sleep(ctx, max(wait, minSleep)) // A deadline must not drop the last arrivals.
		}
		if errors.Is(ctx.Err(), context.Canceled) {
			return
		}
		var order *plannedOrder
		if stream == streamFlood {
			order = g.planOrder(random, uint32(g.config.Accounts), defectNone)
			order.flood = true
		} else {
			order = g.planArrival(random, accounts, arrival.Sub(g.statistics.start))
		}
		order.scheduled = arrival
		if arrival.After(nextProbe) {
			g.backlogProbes[stream].WaitForCPU()
			g.statistics.recordLag(arrival, time.Since(arrival))
			nextProbe = arrival.Add(arrivalQuantum)
		}
		g.startOrder(orderCtx, order, &g.inFlight[stream], rate)
	}
}

// planArrival samples an ordinary order that arrives elapsed after the start. One goroutine at a time calls it.
func (g *Generator) planArrival(random *rand.Rand, accounts *rand.Zipf, elapsed time.Duration) *plannedOrder {
	account, defect := uint32(accounts.Uint64()), defectNone
	if sample := random.Float64(); sample < g.config.FailFraction {
		defect = defectWrongResponse
	} else if sample < g.config.FailFraction+g.config.HangFraction {
		defect = defectHang
	}
	order := g.planOrder(random, account, defect)
	ownKey := clientProfiles[order.clientType].ownAccountKey
	order.fetchLandmark = random.Float64() < g.config.LandmarkFraction && ownKey == ""
	if defect == defectNone && random.Float64() < g.config.ReuseFraction {
		order.subscription = g.reusable[g.reuseCount%len(g.reusable)].subscription
		g.reuseCount++
		return order
	}
	order.usesDNS01 = defect != defectHang && sampleBoolean(random, g.config.DNS01Fraction)
	isRenewal := defect == defectNone && sampleBoolean(random, g.config.RenewalFraction)
	if g.config.RenewAfter > 0 {
		isRenewal, order.willBeRenewed = defect == defectNone && elapsed >= g.config.RenewAfter, elapsed < g.config.RenewAfter
	}
	g.assignSubscription(order, isRenewal)
	return order
}

// sampleBoolean leaves random alone if probability is 0, so that an unused flag does not change a seed's arrivals.
func sampleBoolean(random *rand.Rand, probability float64) bool {
	return probability > 0 && random.Float64() < probability
}

func (g *Generator) startOrder(ctx context.Context, order *plannedOrder, inFlight *atomic.Int64, rate float64) {
	// The arrivals that are overdue count as orders in flight.
	if overdueCount := rate * max(time.Since(order.scheduled)-arrivalQuantum, 0).Seconds(); inFlight.Load()+int64(overdueCount) >= int64(g.config.MaxInFlight) {
		g.recordResult(order, OutcomeDropped, nil)
		g.config.History.Write(history.Record{Order: &history.Order{
			Scheduled: g.config.History.ConvertTime(order.scheduled), MustFail: order.site.mustFail(), Flood: order.flood,
		}})
		return
	}
	inFlight.Add(1)
	g.pending.Add(1)
	g.workers.Go(func() {
		defer g.pending.Done()
		defer inFlight.Add(-1)
		g.runOrder(ctx, order)
	})
}
