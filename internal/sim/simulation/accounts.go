package simulation

import (
	"math"
	"slices"

	"heliotrope.example/mtca/internal/api/shardapi"
)

// runAccountChanges registers and deactivates accounts, from number on. Only a loss of the shard's data may undo a
// deactivation, so it also rereads an earlier account, at any time.
func (r *recovery) runAccountChanges(number byte) {
	if r.stopped || number == math.MaxUint8 {
		return
	}
	r.createAccount(number, func(created *shardapi.Account) {
		account := *created
		account.Deactivated = true
		callUntilResponse(r.client, shardapi.UpdateAccount, &account, func(reply *shardapi.AccountReply) {
			if reply.Account != nil && !r.shard.isRecovering {
				r.checkDeactivated(reply)
				r.deactivatedIDs = append(r.deactivatedIDs, account.ID)
			}
			r.process.After(r.SampleDuration(maxThinkTime), func() { r.runAccountChanges(number + 1) })
		})
	})
	if len(r.deactivatedIDs) > 0 {
		r.rereadAccount(r.deactivatedIDs[len(r.deactivatedIDs)-1])
	}
}

func (r *recovery) rereadAccount(id shardapi.AccountID) {
	callUntilResponse(r.client, shardapi.GetAccount, &shardapi.AccountRequest{ID: id}, func(reply *shardapi.AccountReply) {
		if slices.Contains(r.deactivatedIDs, id) {
			r.checkDeactivated(reply)
		}
	})
}
