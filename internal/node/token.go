package node

import (
	"context"
	"sync/atomic"

	"heliotrope.example/mtca/internal/api/nodeapi"
	"heliotrope.example/mtca/internal/audit"
	"heliotrope.example/mtca/internal/raftgroup"
	"heliotrope.example/mtca/internal/signingkey"
)

// connectToken keeps the node logged in to the token of its key, if it has one, until disconnect is called.
func (n *node) connectToken() (disconnect func()) {
	ctx, cancel := context.WithCancel(context.Background())
	if key := n.keys.GetTokenKey(); key != nil {
		recordChange := n.newTokenRecorder(key)
		go key.Run(ctx, n.logger, func() {
			n.loop.Post(n.reportToken)
			recordChange()
		})
	}
	return cancel
}

// newTokenRecorder returns a function that records each change between a key that signs and one that does not.
func (n *node) newTokenRecorder(key *signingkey.TokenKey) func() {
	var lastKind atomic.Uint32
	return func() {
		kind, err := audit.KindTokenConnected, key.Err()
		if err != nil {
			kind = audit.KindTokenFailed
		}
		if lastKind.Swap(uint32(kind)) != uint32(kind) && !n.stopping.Load() {
			go n.audit.spoolRecord(audit.NewNodeRecord(kind, map[string]string{"token_key": key.String()}, err))
		}
	}
}

// reportToken makes a replica ineligible to lead while its token fails. It runs on the loop.
func (n *node) reportToken() {
	if started := n.role.Load(); started != nil && started.Replica != nil {
		started.Replica.SetIneligible(raftgroup.CauseKey, n.keys.DescribeTokenFailure())
	}
}

func (n *node) applyTokenStatus(status *nodeapi.RoleStatus) {
	if failure := n.keys.DescribeTokenFailure(); failure != "" {
		status.Ready, status.Reason = false, failure
	}
}
