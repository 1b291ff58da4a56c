package frontend

import (
	"context"
	"errors"
	"fmt"
	"math/bits"
	"slices"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/admin"
	"heliotrope.example/mtca/internal/api/shardapi"
	"heliotrope.example/mtca/mtc"
)

// The active CAs divide the names among them. A hash of an order's first name selects one of totalShare buckets, of which
// each CA in turn takes its share. So a site keeps its CA across renewals, and of two CAs only one gains sites in a change.
// The shares are rules, and without any the first active CA has all buckets.
const totalShare = 100

// The operator's commands for the shares. SetShares returns once they are in effect on every frontend.
const (
	SetShares  admin.Operation[ShareChange, ShareList] = "set-shares"
	ListShares admin.Operation[admin.Empty, ShareList] = "list-shares"
)

// ShareChange replaces all shares. A CA that it omits gets none.
type ShareChange struct {
	Shares []Share `json:"shares"`
	// SkipsCheck ignores the failures of Config.CheckCA and of transferBlockedKeys.
	SkipsCheck bool `json:"skips_check"`
}

// Share is the percentage of names for which a CA issues.
type Share struct {
	CAID    mtc.TrustAnchorID `json:"ca_id"`
	Percent int               `json:"percent"`
	// State is set in a ShareList: "active", "reserve" or "retired".
	State string `json:"state,omitempty"`
}

// ShareList has an element for each CA of the cluster file.
type ShareList struct {
	Shares []Share `json:"shares"`
}

// assignShares sets the shares of issuers from rules. Those of unknown CAs stay unassigned.
func assignShares(issuers []issuer, rules []shardapi.Rule) {
	hasShares := false
	for _, rule := range rules {
		if rule.Kind != shardapi.RuleCAShare {
			continue
		}
		hasShares = true
		if index := slices.IndexFunc(issuers, func(ca issuer) bool { return ca.ID.String() == rule.Subject }); index >= 0 {
			issuers[index].share = int(rule.Count)
		}
	}
	if index := slices.IndexFunc(issuers, func(ca issuer) bool { return ca.isActive() }); !hasShares && index >= 0 {
		issuers[index].share = totalShare
	}
}

// selectIssuer returns the CA for an order with the identifier first. It never substitutes another one, which the operator has not chosen.
func (f *Frontend) selectIssuer(settings *activeSettings, first acme.Identifier) (*issuer, error) {
	var bucket uint64
	for index := range settings.issuers {
		ca := &settings.issuers[index]
		if index == 0 && ca.share < totalShare {
			bucket, _ = bits.Mul64(uint64(shardapi.PlaceByName(first)), totalShare) // The remainder of that hash selects the shard.
		}
		switch {
		case bucket >= uint64(ca.share):
			bucket -= uint64(ca.share)
		case !ca.isActive():
			return nil, newUnavailable("CA " + ca.ID.String() + " is not active on this server")
		case !ca.Expiry.IsZero() && f.config.Clock.Now().After(ca.Expiry):
			return nil, newUnavailable("the CA certificate has expired")
		default:
			return ca, nil
		}
	}
	return nil, newUnavailable("this server does not know the order's CA yet")
}

// listIssuingCAs returns the active CAs with a share, the largest first.
func (s *activeSettings) listIssuingCAs() (cas []*issuer) {
	for index := range s.issuers {
		if ca := &s.issuers[index]; ca.isActive() && ca.share > 0 {
			cas = append(cas, ca)
		}
	}
	slices.SortStableFunc(cas, func(a, b *issuer) int { return b.share - a.share })
	return cas
}

// CheckShares returns an error if a part of the names has no active CA on this frontend.
func (f *Frontend) CheckShares() error {
	missingShare := totalShare
	for _, ca := range f.settings.Load().listIssuingCAs() {
		missingShare -= ca.share
	}
	if missingShare > 0 {
		return fmt.Errorf(`%d%% of the names belong to a CA that is not active on this frontend; reload it, or run "mtca admin set-shares"`, missingShare)
	}
	return nil
}

// checkRetirements rejects cas if it withdraws a CA that has a share.
func (f *Frontend) checkRetirements(cas []CA) error {
	if settings := f.settings.Load(); settings != nil {
		for _, ca := range settings.listIssuingCAs() {
			if ca.index >= len(cas) || !cas[ca.index].isActive() {
				return fmt.Errorf(`CA %v cannot retire, because it has %d%% of the names; run "mtca admin set-shares" first`, ca.ID, ca.share)
			}
		}
	}
	return nil
}

// ListShares returns the shares that the frontend applies.
func (f *Frontend) ListShares() *ShareList {
	list := new(ShareList)
	for _, ca := range f.settings.Load().issuers {
		state := "reserve"
		if ca.isActive() {
			state = "active"
		} else if ca.IsRetired {
			state = "retired"
		}
		list.Shares = append(list.Shares, Share{ca.ID, ca.share, state})
	}
	return list
}

func (f *Frontend) setShares(ctx context.Context, change *ShareChange) (*ShareList, error) {
	settings, rules := f.settings.Load(), new(RuleChange)
	var addedIndexes []int
	sum := 0
	for i, share := range change.Shares {
		switch ca := settings.findIssuer(share.CAID); {
		case share.Percent < 0 || share.Percent > totalShare:
			return nil, fmt.Errorf("the share of CA %v is %d, expected 0 to %d", share.CAID, share.Percent, totalShare)
		case slices.ContainsFunc(change.Shares[:i], func(other Share) bool { return other.CAID == share.CAID }):
			return nil, fmt.Errorf("CA %v has two shares", share.CAID)
		case ca == nil:
			return nil, fmt.Errorf("CA %v is not in this frontend's cluster file", share.CAID)
		case share.Percent == 0:
			continue
		case !ca.isActive():
			return nil, fmt.Errorf("CA %v is not active in this frontend's cluster file", share.CAID)
		case ca.share == 0:
			addedIndexes = append(addedIndexes, ca.index)
		}
		sum += share.Percent
		rules.Rules = append(rules.Rules, shardapi.Rule{Kind: shardapi.RuleCAShare, Subject: share.CAID.String(), Count: int64(share.Percent)})
	}
	if sum != totalShare {
		return nil, fmt.Errorf("the shares add up to %d, expected %d", sum, totalShare)
	}
	var failures error
	for _, index := range addedIndexes {
		if f.config.CheckCA != nil {
			failures = errors.Join(failures, f.config.CheckCA(index))
		}
		if failures == nil || change.SkipsCheck {
			failures = f.transferBlockedKeys(settings, &settings.issuers[index])
		}
	}
	if failures != nil && !change.SkipsCheck {
		return nil, fmt.Errorf("the shares are unchanged (--force skips this check): %w", failures)
	}
	err := f.storeRuleChange(ctx, rules)
	return f.ListShares(), err
}
