package simulation

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"time"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/shard/shardapi"
	"heliotrope.example/mtca/internal/sim/simenv"
	"heliotrope.example/mtca/mtc"
)

const (
	subscriberCount = 4
	retryDelay      = 150 * time.Millisecond
	maxThinkTime    = 1200 * time.Millisecond
)

// client makes a frontend's calls to the shard and checks the answers. Its machine never fails.
type client struct {
	*cluster
	process *simenv.Process
	orders  []*order
	// activeCount is the number of calls that are not answered yet.
	activeCount int
}

func newClient(c *cluster) *client {
	machine := c.AddMachine("client", rpc.RoleFrontend, func(*simenv.Process) func() { return nil })
	machine.Start()
	return &client{cluster: c, process: machine.Process()}
}

// callUntilAnswered repeats an idempotent call. Each attempt starts at a random replica, so that
// deposed leaders receive requests too.
func callUntilAnswered[Request, Reply any](c *client, method *rpc.Method[Request, Reply], request *Request, done func(*Reply)) {
	c.activeCount++
	var attempt func(replicaIndex int)
	attempt = func(replicaIndex int) {
		method.Go(c.process.Dial(c.shard.nodes[replicaIndex].Name), request, callTimeout, func(reply *Reply, err error) {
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

type order struct {
	expectation
	id shardapi.OrderID
	// progress is the highest that the shard has acknowledged.
	progress int
}

// The values of order.progress.
const (
	orderCreated = iota + 1
	orderValidated
	orderFinalized
	orderDecided
)

func getProgress(state *shardapi.OrderState) int {
	switch {
	case state == nil:
		return 0
	case state.Serial != 0 || state.Finalization.Stage == shardapi.FinalizationFailed:
		return orderDecided
	case state.Finalization.Stage == shardapi.FinalizationSequenced:
		return orderFinalized
	case state.Validations[0].Stage == shardapi.ValidationSucceeded:
		return orderValidated
	}
	return orderCreated
}

// observeOrder checks the reply to a call that implies minimumProgress.
func (c *client) observeOrder(o *order, minimumProgress int, state *shardapi.OrderState) {
	progress := getProgress(state)
	if progress < minimumProgress {
		c.report("I7", "%s has progress %d after progress %d was acknowledged", o.name, progress, minimumProgress)
		return
	}
	o.progress = max(o.progress, progress)
	if state.Serial != 0 && state.Finalization.Stage != shardapi.FinalizationFailed {
		c.audit.recordValid(&o.expectation, state.Serial)
	} else if progress == orderDecided {
		c.report("I5", "%s failed with %v", o.name, state.Finalization.Problem)
	}
}

// prepareOrder creates an order and validates its name.
func (c *client) prepareOrder(account shardapi.AccountID, done func(*order)) {
	o := &order{id: shardapi.FirstOrderID(0, c.Now()), expectation: expectation{name: fmt.Sprintf("order-%d.test", len(c.orders))}}
	binary.BigEndian.PutUint64(o.id[8:], uint64(len(c.orders)))
	c.orders = append(c.orders, o)
	creation := &shardapi.CreateOrderRequest{Order: shardapi.Order{
		ID: o.id, Account: account, Identifiers: []acme.Identifier{{Type: acme.IdentifierDNS, Value: o.name}},
	}}
	callUntilAnswered(c, shardapi.CreateOrder, creation, func(reply *shardapi.OrderReply) {
		c.observeOrder(o, orderCreated, reply.State)
		validation := &shardapi.ValidationRequest{
			ID:         shardapi.AuthorizationID{Order: o.id},
			Validation: shardapi.Validation{Stage: shardapi.ValidationSucceeded, Time: c.Now().Unix()},
		}
		callUntilAnswered(c, shardapi.RecordValidation, validation, func(*shardapi.AuthorizationReply) {
			o.progress = max(o.progress, orderValidated)
			done(o)
		})
	})
}

// makeEntry returns a log entry that no other call returns, and tells the auditor whose it is.
func (c *cluster) makeEntry(owner *expectation) []byte {
	entry := requireValue((&mtc.TBSEntry{
		Issuer: mtc.MarshalIssuerName(c.ca.verifier.ID()), NotBefore: c.Now().Truncate(time.Second), NotAfter: c.Now().Truncate(time.Second).Add(24 * time.Hour),
		PublicKeyAlgorithm: []byte{0x30, 0x05, 0x06, 0x03, 0x2b, 0x65, 0x70}, // Ed25519
		PublicKeyInfoHash:  sha256.Sum256(fmt.Append(nil, len(c.audit.entries))),
	}).Marshal())
	c.audit.entries[string(entry)] = owner
	return entry
}

func (c *client) makeFinalization(o *order) *shardapi.FinalizeRequest {
	entry := c.makeEntry(&o.expectation)
	return &shardapi.FinalizeRequest{
		Stage: shardapi.FinalizationSequenced, WaitMilliseconds: 1000,
		Issuance: shardapi.Issuance{Order: o.id, Entry: entry, LeafHash: mtc.HashLeaf(entry), CAATime: c.Now().Unix()},
	}
}

// finalizeOrder calls done once the order is decided.
func (c *client) finalizeOrder(o *order, done func()) {
	var poll func(*shardapi.OrderReply)
	poll = func(reply *shardapi.OrderReply) {
		if c.observeOrder(o, orderFinalized, reply.State); o.progress == orderDecided {
			done()
			return
		}
		callUntilAnswered(c, shardapi.GetOrder, &shardapi.OrderRequest{ID: o.id, WaitMilliseconds: 1000}, poll)
	}
	callUntilAnswered(c, shardapi.FinalizeOrder, c.makeFinalization(o), poll)
}

func (c *client) rereadOrder(o *order) {
	if minimumProgress := o.progress; minimumProgress > 0 {
		callUntilAnswered(c, shardapi.GetOrder, &shardapi.OrderRequest{ID: o.id}, func(reply *shardapi.OrderReply) {
			c.observeOrder(o, minimumProgress, reply.State)
		})
	}
}

func (c *client) createAccount(number byte, done func(*shardapi.Account)) {
	account := &shardapi.Account{ID: shardapi.AccountID{2: number}, Thumbprint: shardapi.Thumbprint{number}}
	claim := &shardapi.ClaimRequest{Thumbprint: account.Thumbprint, Claim: shardapi.KeyClaim{Account: account.ID}, NewAccount: account}
	callUntilAnswered(c, shardapi.ClaimKey, claim, func(*shardapi.KeyClaim) { done(account) })
}

func (c *client) deactivateAccount(account shardapi.Account, done func()) {
	account.Deactivated = true
	callUntilAnswered(c, shardapi.UpdateAccount, &account, func(reply *shardapi.AccountReply) {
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
	if c.DrawChance(0.25) {
		w.filler = startFiller(c)
	}
	return w
}

func (w *workload) runSubscriber(account *shardapi.Account) {
	if w.stopped {
		return
	}
	if w.DrawChance(0.05) {
		w.deactivateAccount(*account, func() {
			callUntilAnswered(w.client, shardapi.GetAccount, &shardapi.AccountRequest{ID: account.ID}, w.checkDeactivated)
		})
		return
	}
	w.prepareOrder(account.ID, func(o *order) {
		w.rereadOrder(w.orders[w.Random.IntN(len(w.orders))])
		if w.DrawChance(0.3) {
			w.finalizeOrder(o, func() {}) // A second frontend, with another entry.
		}
		w.finalizeOrder(o, func() { w.rereadOrder(o) })
		w.process.After(w.DrawDuration(maxThinkTime), func() { w.runSubscriber(account) })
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
