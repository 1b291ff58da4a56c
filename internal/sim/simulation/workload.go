package simulation

import (
	"errors"
	"time"

	"heliotrope.example/mtca/internal/api/shardapi"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/sim/simenv"
)

const (
	subscriberCount = 4
	retryDelay      = 150 * time.Millisecond
	maxThinkTime    = 1200 * time.Millisecond
)

// client makes a frontend's calls to the shard and checks the responses. Its machine never fails.
type client struct {
	*cluster
	process *simenv.Process
	orders  []*order
	// activeCount is the number of calls that have no response yet.
	activeCount int
}

func newClient(c *cluster) *client {
	machine := c.AddMachine("client", rpc.RoleFrontend, func(*simenv.Process) func() { return nil })
	machine.Start()
	return &client{cluster: c, process: machine.Process()}
}

// callUntilResponse repeats an idempotent call. Each attempt starts at a random replica, so that
// deposed leaders receive requests too.
func callUntilResponse[Request, Reply any](c *client, method *rpc.Method[Request, Reply], request *Request, done func(*Reply)) {
	repeatCall(c, method, func() *Request { return request }, done)
}

// callWithTimestamp is callUntilResponse for a request that build stamps with the clock of a frontend. The subscriber
// starts again, at either frontend, if an attempt fails with a timestamp that is far from the true time.
func callWithTimestamp[Request, Reply any](c *client, method *rpc.Method[Request, Reply], build func(now time.Time) *Request, done func(*Reply)) {
	var request *Request
	var timestamp time.Time
	repeatCall(c, method, func() *Request {
		if request == nil || c.Now().Sub(timestamp).Abs() > timeTolerance/2 {
			timestamp = c.readFrontendClock()
			request = build(timestamp)
		}
		return request
	}, done)
}

func (c *client) readFrontendClock() time.Time {
	if c.SampleChance(0.5) {
		return c.Now().Add(c.frontendOffset)
	}
	return c.Now()
}

func repeatCall[Request, Reply any](c *client, method *rpc.Method[Request, Reply], getRequest func() *Request, done func(*Reply)) {
	c.activeCount++
	var attempt func(replicaIndex int)
	attempt = func(replicaIndex int) {
		method.Go(c.process.Dial(c.shard.nodes[replicaIndex].Name), getRequest(), callTimeout, func(reply *Reply, err error) {
			hint, _ := errors.AsType[rpc.NotLeaderError](err)
			switch {
			case err == nil:
				c.activeCount--
				done(reply)
			case hint.LeaderID != 0:
				attempt(int(hint.LeaderID - 1))
			default:
				c.process.After(retryDelay, func() { attempt(c.Random.IntN(len(c.shard.nodes))) })
			}
		})
	}
	attempt(c.Random.IntN(len(c.shard.nodes)))
}

func (c *client) createAccount(number byte, done func(*shardapi.Account)) {
	account := &shardapi.Account{ID: shardapi.AccountID{2: number}, Thumbprint: shardapi.Thumbprint{number}}
	claim := &shardapi.ClaimRequest{Thumbprint: account.Thumbprint, Claim: shardapi.KeyClaim{Account: account.ID}, NewAccount: account}
	callUntilResponse(c, shardapi.ClaimKey, claim, func(*shardapi.KeyClaim) { done(account) })
}

func (c *client) deactivateAccount(account shardapi.Account, done func()) {
	account.Deactivated = true
	callUntilResponse(c, shardapi.UpdateAccount, &account, func(reply *shardapi.AccountReply) {
		c.checkDeactivated(reply)
		done()
	})
}

func (c *client) checkDeactivated(reply *shardapi.AccountReply) {
	if reply.Account == nil || !reply.Account.Deactivated {
		c.report("I7", "an account is %+v after its deactivation", reply.Account)
	}
}

// workload is a few subscribers that order certificates one after another, and on some seeds a filler.
type workload struct {
	*client
	filler  *filler
	stopped bool
}

func startWorkload(c *cluster) *workload {
	w := &workload{client: newClient(c)}
	c.startMonitor()
	for number := range byte(subscriberCount) {
		w.createAccount(number+1, w.runSubscriber)
	}
	if c.SampleChance(0.25) {
		w.filler = startFiller(c)
	}
	return w
}

// runSubscriber places orders for account, or for no account if that is nil.
func (w *workload) runSubscriber(account *shardapi.Account) {
	if w.stopped {
		return
	}
	if account != nil && w.SampleChance(0.05) {
		w.deactivateAccount(*account, func() {
			callUntilResponse(w.client, shardapi.GetAccount, &shardapi.AccountRequest{ID: account.ID}, w.checkDeactivated)
		})
		return
	}
	var accountID shardapi.AccountID
	if account != nil {
		accountID = account.ID
	}
	w.prepareOrder(accountID, func(o *order) {
		w.rereadOrder(w.orders[w.Random.IntN(len(w.orders))])
		if w.SampleChance(0.3) {
			w.finalizeOrder(o, func() {}) // A second frontend, with another entry.
		}
		if w.SampleChance(0.85) { // The others stay ready until they expire.
			w.finalizeOrder(o, func() { w.rereadOrder(o) })
		}
		w.process.After(w.SampleDuration(maxThinkTime), func() { w.runSubscriber(account) })
	})
}

// stop ends the workload with one more order, which shows that the cluster accepts new work.
func (w *workload) stop() {
	w.stopped = true
	if w.filler != nil {
		w.filler.stopped = true
	}
	w.prepareOrder(shardapi.AccountID{}, func(o *order) { w.finalizeOrder(o, func() {}) })
	for _, o := range w.orders {
		w.rereadOrder(o)
	}
}

func (w *workload) isFinished() bool {
	return w.activeCount == 0 && (w.filler == nil || w.filler.certifiedCount == len(w.filler.entries))
}
