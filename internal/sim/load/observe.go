package load

import (
	"time"

	"heliotrope.example/mtca/internal/acme"
)

// OrderResult describes a finished order of Generator.Run that is valid and not of the flooding account.
type OrderResult struct {
	// AccountURL is empty if the account is not registered.
	AccountURL string
	// RenewedIdentifier is the first identifier of the certificate that the order replaces, or nil.
	RenewedIdentifier *acme.Identifier
	// IsOnTime means that the certificate arrived within 10 s.
	IsOnTime bool
}

// recordResult counts an order of Run that finished now.
func (g *Generator) recordResult(order *plannedOrder, outcome Outcome, err error) {
	g.statistics.recordOrder(order, outcome, err)
	if g.config.ObserveOrder == nil || order.flood || order.site.mustFail() {
		return
	}
	result := OrderResult{IsOnTime: outcome == OutcomeIssued && time.Since(order.scheduled) <= latencyTarget}
	if order.account != nil {
		result.AccountURL = order.account.URL
	} else if account, err := g.accounts.findAccount(order.site.account); err == nil {
		result.AccountURL = account.URL
	}
	if order.replaced.id != "" {
		result.RenewedIdentifier = &makeOrderRequest(order.site.listNames(order.nameCount)).Identifiers[0]
	}
	g.config.ObserveOrder(result)
}
