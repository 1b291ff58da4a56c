package cluster

import (
	"fmt"
	"math/bits"
	"slices"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/api/sequencerapi"
	"heliotrope.example/mtca/internal/api/shardapi"
	"heliotrope.example/mtca/internal/frontend/call"
)

// TotalShare is the sum of all shares.
//
// The active CAs divide the names among them. A hash of an order's first name selects one of TotalShare buckets, of which
// each CA in turn takes its share. So a site keeps its CA across renewals, and of two CAs only one gains sites in a change.
// The shares are rules, and without any the first CA has all buckets, even if it is retired: only a
// change of the shares gives another CA the blocked keys. But see detectImplicitTakeover.
const TotalShare = 100

// assignShares sets the shares of issuers from rules. Those of unknown CAs stay unassigned.
func assignShares(issuers []Issuer, rules []shardapi.Rule, defaultIndex int) {
	hasShares := false
	for _, rule := range rules {
		if rule.Kind != shardapi.RuleCAShare {
			continue
		}
		hasShares = true
		if index := slices.IndexFunc(issuers, func(ca Issuer) bool { return ca.ID.String() == rule.Subject }); index >= 0 {
			issuers[index].Share = int(rule.Count)
		}
	}
	if !hasShares && defaultIndex < len(issuers) {
		issuers[defaultIndex].Share = TotalShare
	}
}

// detectImplicitTakeover gives the names of a retired first CA to the first active one that has issued without any shares, which only an
// earlier release can have caused. A CA that is activated later has no entries, so every frontend finds the same one at any time.
func (v *View) detectImplicitTakeover(settings *Snapshot) {
	if len(settings.Issuers) == 0 || settings.Issuers[0].IsActive() || settings.Issuers[0].Share < TotalShare {
		return
	}
	for index := range settings.Issuers {
		ca := &settings.Issuers[index]
		if !ca.IsActive() {
			continue
		}
		head, err := sequencerapi.GetHead.Call(&ca.Routes.Sequencer, &sequencerapi.HeadRequest{}, call.AttemptTimeout)
		if err != nil { // This CA may be the one.
			return
		}
		if slices.ContainsFunc(head.Logs, func(log sequencerapi.LogHead) bool { return log.Size > 0 }) {
			v.rules.defaultCAIndex.Store(int32(index))
			_ = v.update(func(*Snapshot, *shardapi.RuleList) {}) // The rules were valid before.
			return
		}
	}
}

// SelectIssuer returns the CA for an order with the identifier first. It never substitutes another one, which the operator has not chosen.
func (v *View) SelectIssuer(settings *Snapshot, first acme.Identifier) (*Issuer, error) {
	var bucket uint64
	for index := range settings.Issuers {
		ca := &settings.Issuers[index]
		if index == 0 && ca.Share < TotalShare {
			bucket, _ = bits.Mul64(uint64(shardapi.PlaceByName(first)), TotalShare) // The remainder of that hash selects the shard.
		}
		switch {
		case bucket >= uint64(ca.Share):
			bucket -= uint64(ca.Share)
		case !ca.IsActive():
			return nil, call.NewUnavailable("CA " + ca.ID.String() + " is not active on this server")
		case !ca.Expiry.IsZero() && v.Now().After(ca.Expiry):
			return nil, call.NewUnavailable("the CA certificate has expired")
		default:
			return ca, nil
		}
	}
	return nil, call.NewUnavailable("this server does not know the order's CA yet")
}

// ListIssuingCAs returns the active CAs with a share, the largest first.
func (s *Snapshot) ListIssuingCAs() (cas []*Issuer) {
	for index := range s.Issuers {
		if ca := &s.Issuers[index]; ca.IsActive() && ca.Share > 0 {
			cas = append(cas, ca)
		}
	}
	slices.SortStableFunc(cas, func(a, b *Issuer) int { return b.Share - a.Share })
	return cas
}

// checkRetirements rejects cas if it withdraws a CA that has a share.
func (v *View) checkRetirements(cas []CA) error {
	if settings := v.Load(); settings != nil {
		for _, ca := range settings.ListIssuingCAs() {
			if ca.Index >= len(cas) || !cas[ca.Index].IsActive() {
				return fmt.Errorf(`CA %v cannot retire, because it has %d%% of the names; run "mtca admin set-shares" first`, ca.ID, ca.Share)
			}
		}
	}
	return nil
}
