package node

import (
	"context"

	"heliotrope.example/mtca/internal/api/nodeapi"
	"heliotrope.example/mtca/internal/raftgroup"
	"heliotrope.example/mtca/internal/signingkey"
)

// getTokenKey returns nil unless the node's signing key is in a PKCS #11 token.
func (n *node) getTokenKey() *signingkey.TokenKey {
	key, _ := n.keys.signingKey.(*signingkey.TokenKey)
	return key
}

// connectToken keeps the node logged in to the token of its key, if it has one, until disconnect is called.
func (n *node) connectToken() (disconnect func()) {
	ctx, cancel := context.WithCancel(context.Background())
	if key := n.getTokenKey(); key != nil {
		recordChange := n.newTokenRecorder(key)
		go key.Run(ctx, n.logger, func() {
			n.loop.Post(n.reportToken)
			recordChange()
		})
	}
	return cancel
}

// describeTokenFailure returns why the node cannot sign, or "".
func (n *node) describeTokenFailure() string {
	if key := n.getTokenKey(); key != nil {
		if err := key.Err(); err != nil {
			return "the node cannot sign: " + err.Error()
		}
	}
	return ""
}

// reportToken makes a replica ineligible to lead while its token fails. It runs on the loop.
func (n *node) reportToken() {
	if started := n.role.Load(); started != nil && started.replica != nil {
		started.replica.SetUnfit(raftgroup.CauseKey, n.describeTokenFailure())
	}
}

func (n *node) applyTokenStatus(status *nodeapi.RoleStatus) {
	if failure := n.describeTokenFailure(); failure != "" {
		status.Ready, status.Reason = false, failure
	}
}
