package frontend

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"heliotrope.example/mtca/internal/admin"
	"heliotrope.example/mtca/internal/api/shardapi"
	"heliotrope.example/mtca/internal/frontend/cluster"
	"heliotrope.example/mtca/mtc"
)

// The operator's commands for the shares. SetShares returns once they are in effect on every frontend.
const (
	SetShares  admin.Operation[ShareChange, ShareList] = "set-shares"
	ListShares admin.Operation[admin.Empty, ShareList] = "list-shares"
)

// ShareChange replaces all shares. A CA that it omits gets none.
type ShareChange struct {
	Shares []Share `json:"shares"`
	// SkipsCheck ignores the failures of Config.CheckCA and of blockedkeys.Set.Transfer.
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

// listShares returns the shares that the frontend applies.
func (o *operator) listShares() *ShareList {
	list := new(ShareList)
	for _, ca := range o.view.Load().Issuers {
		state := "reserve"
		if ca.IsActive() {
			state = "active"
		} else if ca.IsRetired {
			state = "retired"
		}
		list.Shares = append(list.Shares, Share{ca.ID, ca.Share, state})
	}
	return list
}

func (o *operator) setShares(ctx context.Context, change *ShareChange) (*ShareList, error) {
	settings := o.view.Load()
	rules := new(RuleChange)
	var addedIndexes []int
	sum := 0
	for i, share := range change.Shares {
		switch ca := settings.FindIssuer(share.CAID); {
		case share.Percent < 0 || share.Percent > cluster.TotalShare:
			return nil, fmt.Errorf("the share of CA %v is %d, expected 0 to %d", share.CAID, share.Percent, cluster.TotalShare)
		case slices.ContainsFunc(change.Shares[:i], func(other Share) bool { return other.CAID == share.CAID }):
			return nil, fmt.Errorf("CA %v has two shares", share.CAID)
		case ca == nil:
			return nil, fmt.Errorf("CA %v is not in this frontend's cluster file", share.CAID)
		case share.Percent == 0:
			continue
		case !ca.IsActive():
			return nil, fmt.Errorf("CA %v is not active in this frontend's cluster file", share.CAID)
		case ca.Share == 0:
			addedIndexes = append(addedIndexes, ca.Index)
		}
		sum += share.Percent
		rules.Rules = append(rules.Rules, shardapi.Rule{Kind: shardapi.RuleCAShare, Subject: share.CAID.String(), Count: int64(share.Percent)})
	}
	if sum != cluster.TotalShare {
		return nil, fmt.Errorf("the shares add up to %d, expected %d", sum, cluster.TotalShare)
	}
	var failures error
	for _, index := range addedIndexes {
		if o.checkCA != nil {
			failures = errors.Join(failures, o.checkCA(index))
		}
		if failures == nil || change.SkipsCheck {
			failures = o.blockedKeys.Transfer(settings, &settings.Issuers[index])
		}
	}
	if failures != nil && !change.SkipsCheck {
		return nil, fmt.Errorf("the shares are unchanged (--force skips this check): %w", failures)
	}
	err := o.view.ChangeRules(ctx, rules.apply)
	return o.listShares(), err
}
