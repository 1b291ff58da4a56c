package raftgroup

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"heliotrope.example/mtca/internal/rpc"
)

// peerSet is the other replicas of the configuration, whether they vote or not.
type peerSet struct {
	replica *Replica
	// config is the replica's. The set is the only writer of its fields Peers, AppendPeers and VoterCount.
	config *Config
	ids    []uint64 // sorted, without config.ID
}

func (p *peerSet) replace(peers, appendPeers map[uint64]rpc.Caller, voterCount int) {
	p.config.Peers, p.config.AppendPeers, p.config.VoterCount = peers, appendPeers, voterCount
	p.sortIDs()
}

func (p *peerSet) sortIDs() {
	p.ids = slices.DeleteFunc(slices.Sorted(maps.Keys(p.config.Peers)), func(id uint64) bool { return id == p.config.ID })
}

func (p *peerSet) getListedCount() int { return len(p.ids) + 1 }

func (p *peerSet) getTargetCount() int { return cmp.Or(p.config.VoterCount, p.getListedCount()) }

func (p *peerSet) makeAddress(to uint64) address {
	header := address{Group: p.config.Group, From: p.config.ID, To: to}
	if s := p.replica.session; s != nil {
		header.Membership, header.MissingHead = new(s.hardState.Membership), s.getMissingHead()
	}
	return header
}

func (p *peerSet) checkAddress(a address) error {
	if a.Group != p.config.Group || a.To != p.config.ID || !slices.Contains(p.ids, a.From) {
		return fmt.Errorf("%w: a request from replica %d to replica %d of group %q reached replica %d of group %q",
			rpc.ErrRejected, a.From, a.To, a.Group, p.config.ID, p.config.Group)
	}
	return nil
}

// callAll calls method on all other replicas, and then done with the successful responses by ID.
func (p *peerSet) callAll(method *rpc.Method[address, report], done func(map[uint64]*report)) {
	callPeers(p, method, done)
}

func callPeers[Reply any](p *peerSet, method *rpc.Method[address, Reply], done func(map[uint64]*Reply)) {
	responses, awaitedCount := make(map[uint64]*Reply), len(p.ids)+1
	countResponse := func() {
		awaitedCount--
		if awaitedCount == 0 {
			done(responses)
		}
	}
	for _, id := range p.ids {
		method.Go(p.config.Peers[id], new(p.makeAddress(id)), callTimeout, func(response *Reply, err error) {
			p.config.Loop.Post(func() {
				if err == nil {
					responses[id] = response
				}
				countResponse()
			})
		})
	}
	countResponse()
}
