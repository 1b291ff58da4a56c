package frontend

import (
	"context"
	"encoding/hex"
	"fmt"
	"slices"
	"strings"

	"heliotrope.example/mtca/internal/admin"
	"heliotrope.example/mtca/internal/api/shardapi"
	"heliotrope.example/mtca/internal/frontend/cluster"
	"heliotrope.example/mtca/internal/frontend/quota"
	"heliotrope.example/mtca/internal/profile"
)

// The operator's routine changes. Each returns once it is in effect on every frontend.
const (
	ChangeRules  admin.Operation[RuleChange, RuleChange]             = "change-rules"
	ListRules    admin.Operation[admin.Empty, shardapi.RuleList]     = "list-rules"
	SetSuspended admin.Operation[SuspensionRequest, SuspensionReply] = "set-suspended"
)

const maxCommentBytes = 1024

// RuleChange adds, replaces or removes rules. In a reply their subjects are normalized.
type RuleChange struct {
	Rules     []shardapi.Rule `json:"rules"`
	IsRemoval bool            `json:"removal"`
}

// AddSubjects implements admin.Subject.
func (c *RuleChange) AddSubjects(subjects *admin.Subjects) {
	for _, rule := range c.Rules {
		parts := strings.FieldsFunc(rule.Subject, func(separator rune) bool { return separator == ' ' || separator == ',' })
		if quota.Kind(rule.Kind).HasAccount() && len(parts) > 0 {
			subjects.Account, parts = parts[0], parts[1:]
		}
		if rule.Kind != shardapi.RuleBlockedKey {
			subjects.Names = append(subjects.Names, parts...)
		}
	}
}

// SuspensionRequest names an account by its URL or ID. Comment is for the audit trail.
type SuspensionRequest struct {
	Account   string `json:"account"`
	Suspended bool   `json:"suspended"`
	Comment   string `json:"comment"`
}

// AddSubjects implements admin.Subject.
func (r *SuspensionRequest) AddSubjects(subjects *admin.Subjects) { subjects.Account = r.Account }

// SuspensionReply is the result of SetSuspended.
type SuspensionReply struct {
	URL       string `json:"url"`
	IsChanged bool   `json:"changed"`
}

// setSuspended relies on the shard, which withholds the changed account until every lease on the earlier version has ended.
func (o *operator) setSuspended(_ context.Context, request *SuspensionRequest) (*SuspensionReply, error) {
	current, err := o.store.FetchByReference(request.Account)
	if err != nil {
		return nil, err
	}
	reply, err := shardapi.SuspendAccount.Call(o.view.GetShard(current.ID.Shard()), &shardapi.SuspensionRequest{ID: current.ID, Suspended: request.Suspended}, cluster.RuleTimeout)
	if err == nil && (reply.Account == nil || reply.Account.Suspended != request.Suspended) {
		err = fmt.Errorf("another command has changed account %s meanwhile", current.ID)
	}
	return &SuspensionReply{URL: current.URL, IsChanged: current.Suspended != request.Suspended}, err
}

// normalizeRule checks rule, and gives it the subject under which it is stored.
func (o *operator) normalizeRule(rule *shardapi.Rule, isRemoval bool) (err error) {
	if len(rule.Comment) > maxCommentBytes {
		return fmt.Errorf("the comment has %d bytes, expected at most %d", len(rule.Comment), maxCommentBytes)
	}
	rule.Subject = strings.TrimSpace(rule.Subject)
	switch rule.Kind {
	case shardapi.RuleBlockedName:
		rule.Subject, err = profile.NormalizeBlockedName(rule.Subject)
		return err
	case shardapi.RuleBlockedKey:
		hash, err := profile.ParseKeyHash(rule.Subject)
		rule.Subject = hex.EncodeToString(hash[:])
		return err
	}
	kind := quota.Kind(rule.Kind)
	if err := kind.Check(); err != nil {
		return err
	}
	if err := quota.CheckCount(rule.Count); err != nil && !isRemoval {
		return err
	}
	if reference, _, _ := strings.Cut(rule.Subject, " "); kind.HasAccount() {
		owner, err := o.store.FetchByReference(reference)
		if err != nil {
			return err
		}
		rule.Subject = owner.URL + rule.Subject[len(reference):]
	}
	rule.Subject, err = quota.NormalizeSubject(kind, rule.Subject)
	rule.Subject = strings.TrimPrefix(rule.Subject, o.view.GetAccountURLPrefix())
	return err
}

// apply returns a copy of rules with the change.
func (c *RuleChange) apply(rules []shardapi.Rule) ([]shardapi.Rule, error) {
	changed := slices.SortedFunc(slices.Values(c.Rules), shardapi.CompareRules)
	changed = slices.CompactFunc(changed, func(a, b shardapi.Rule) bool { return shardapi.CompareRules(a, b) == 0 })
	for _, rule := range changed {
		if _, found := slices.BinarySearchFunc(rules, rule, shardapi.CompareRules); c.IsRemoval && !found {
			return nil, fmt.Errorf("there is no rule %s for %s; those of the cluster file are changed there", rule.Kind, rule.Subject)
		}
	}
	replacesShares := slices.ContainsFunc(changed, func(rule shardapi.Rule) bool { return rule.Kind == shardapi.RuleCAShare })
	rules = slices.DeleteFunc(slices.Clone(rules), func(rule shardapi.Rule) bool {
		_, found := slices.BinarySearchFunc(changed, rule, shardapi.CompareRules)
		return found || rule.Kind == shardapi.RuleCAShare && replacesShares
	})
	if c.IsRemoval {
		return rules, nil
	}
	rules = slices.SortedFunc(slices.Values(append(rules, changed...)), shardapi.CompareRules)
	byteCount := 0
	for _, rule := range rules {
		byteCount += len(rule.Subject) + len(rule.Comment)
	}
	if byteCount > shardapi.MaxRuleBytes {
		return nil, fmt.Errorf("all rules would have %d bytes, expected at most %d; move some to the cluster file", byteCount, shardapi.MaxRuleBytes)
	}
	return rules, nil
}

func (o *operator) changeRules(ctx context.Context, change *RuleChange) (*RuleChange, error) {
	for index := range change.Rules {
		if err := o.normalizeRule(&change.Rules[index], change.IsRemoval); err != nil {
			return nil, err
		}
	}
	return change, o.view.ChangeRules(ctx, change.apply)
}
