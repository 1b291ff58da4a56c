package quota

import (
	"sync"
	"time"

	"heliotrope.example/mtca/internal/rpc"
)

const (
	// A frontend sends this many charges per second at once, and collects the others in lists.
	promptChargeRate, promptChargeBurst = 100, 200
	// chargeInterval is the shortest mean time between a frontend's lists, to all peers together.
	// Their cost therefore does not grow with the cluster (journal/rpc-and-quotas.md).
	chargeInterval = 4 * time.Millisecond
)

// peer is a frontend that counts some subjects.
type peer struct {
	caller   rpc.Caller
	interval time.Duration // the longest delay of a charge

	mutex   sync.Mutex
	pending []charge
}

func (p *peer) addCharge(added charge, isPrompt bool) {
	if isPrompt {
		chargeSubjects.Notify(p.caller, &chargeList{[]charge{added}})
		return
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.pending = append(p.pending, added); len(p.pending) == 1 {
		time.AfterFunc(p.interval, p.sendPending)
	}
}

func (p *peer) sendPending() {
	p.mutex.Lock()
	list := chargeList{p.pending}
	p.pending = make([]charge, 0, len(p.pending))
	p.mutex.Unlock()
	chargeSubjects.Notify(p.caller, &list)
}
