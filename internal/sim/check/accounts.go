package check

import (
	"cmp"
	"fmt"
	"net/http"

	"heliotrope.example/mtca/internal/sim/history"
)

// accountState models an account as a flag that is set at most once. Such a history is linearizable exactly if the
// flag is not seen before a request to set it, and is not missed by a request that starts after it was seen.
type accountState struct {
	url                   history.Digest
	deactivationRequested bool
	deactivationSeen      history.Time // the end of the first response that revealed it, or 0
}

func (p *partition) checkAccountOperation(operation *history.AccountOperation) {
	call, account := operation.Call, p.accounts[operation.Account]
	if operation.Action == history.ActionRegister {
		p.checkRegistration(operation)
		return
	}
	if operation.Action == history.ActionFinalize {
		p.ordersByKey[operation.Key] = &orderState{isDeactivated: account != nil && account.isSeenDeactivatedBy(call)}
	}
	if account == nil {
		return
	}
	account.deactivationRequested = account.deactivationRequested || operation.Action == history.ActionDeactivate
	if call.Status != http.StatusOK && !isRejection(call) {
		return
	}
	showsDeactivation := call.Problem == "unauthorized" || operation.AccountStatus == "deactivated"
	if account.isSeenDeactivatedBy(call) {
		var err error
		if call.Status == http.StatusOK && !showsDeactivation {
			err = fmt.Errorf("%s: action %d of account %d succeeded at %v, but its deactivation was visible at %v",
				p.name, operation.Action, operation.Account, call.Start, account.deactivationSeen)
		}
		p.summary.addCase(Deactivation, err)
	}
	if showsDeactivation && !account.deactivationRequested {
		p.summary.addViolation(DurableAccount, "%s: account %d is refused as deactivated at %v without a request for that", p.name, operation.Account, call.Start)
	} else if showsDeactivation {
		account.deactivationSeen = min(cmp.Or(account.deactivationSeen, call.End), call.End)
	}
	p.checkAccountExists(operation.Account, call.Problem)
}

func (a *accountState) isSeenDeactivatedBy(call history.Call) bool {
	return a.deactivationSeen != 0 && a.deactivationSeen < call.Start
}

func (p *partition) checkRegistration(operation *history.AccountOperation) {
	if operation.Call.Status != http.StatusOK {
		return
	}
	account := p.accounts[operation.Account]
	if account == nil {
		p.accounts[operation.Account] = &accountState{url: operation.URL}
	} else if operation.Created || operation.URL != account.url {
		p.summary.addViolation(DurableAccount, "%s: the key of account %d got a second account at %v", p.name, operation.Account, operation.Call.Start)
	}
}

// checkAccountExists takes the problem type of a request that an account signed after its registration.
func (p *partition) checkAccountExists(number uint64, problem string) {
	var err error
	if problem == "accountDoesNotExist" {
		err = fmt.Errorf("%s: account %d does not exist after its registration", p.name, number)
	}
	p.summary.addCase(DurableAccount, err)
}

// checkNonceProbe counts a probe as a case only if a replay of an accepted request got a response.
func (p *partition) checkNonceProbe(probe *history.NonceProbe) {
	acceptedCount, responseCount := 0, 0
	for _, attempt := range probe.Attempts {
		if attempt.Status == http.StatusOK {
			acceptedCount++
		}
		if attempt.Status != 0 {
			responseCount++
		}
	}
	if acceptedCount > 1 {
		p.summary.addCase(Nonces, fmt.Errorf("%s: nonce %016x was accepted %d times from %v", p.name, probe.Nonce, acceptedCount, probe.Attempts[0].Start))
	} else if acceptedCount == 1 && responseCount > 1 {
		p.summary.addCase(Nonces, nil)
	}
}
