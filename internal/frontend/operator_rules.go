package frontend

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"strings"

	"heliotrope.example/mtca/internal/admin"
	"heliotrope.example/mtca/internal/api/shardapi"
	"heliotrope.example/mtca/internal/frontend/accounts"
	"heliotrope.example/mtca/internal/frontend/cluster"
	"heliotrope.example/mtca/internal/frontend/quota"
	"heliotrope.example/mtca/internal/profile"
	"heliotrope.example/mtca/internal/rpc"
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
		if normalized, err := profile.NormalizeBlockedName(strings.TrimSpace(rule.Subject)); rule.Kind == shardapi.RuleBlockedName && err == nil {
			parts = []string{normalized}
		}
		subjects.Names = append(subjects.Names, parts...)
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
// If that shard is unavailable, it stores a suspension as a rule.
func (o *operator) setSuspended(ctx context.Context, request *SuspensionRequest) (*SuspensionReply, error) {
	id, err := shardapi.ParseAccountReference(request.Account)
	if err != nil {
		return nil, err
	}
	change := &RuleChange{Rules: []shardapi.Rule{{Kind: shardapi.RuleSuspendedAccount, Subject: id.String()}}, IsRemoval: !request.Suspended}
	reply := &SuspensionReply{URL: o.view.GetAccountURLPrefix() + id.String(), IsChanged: true}
	current, err := o.store.Fetch(id, cluster.RuleTimeout)
	switch hasRule := o.view.HasSuspensionRule(id); {
	case err != nil && !request.Suspended:
		return nil, fmt.Errorf("nothing was changed: shard-%d: %w", int(id.Shard())+1, err)
	case hasRule && !request.Suspended:
		if err := o.view.ChangeRules(ctx, change.apply); current == nil {
			return reply, err
		} else if err != nil {
			return nil, errors.Join(o.storeSuspension(current, false), err)
		}
	case err == nil && current == nil:
		return nil, fmt.Errorf("account %s does not exist", id)
	}
	if err == nil {
		reply.IsChanged, err = current.IsSuspended() != request.Suspended, o.storeSuspension(current, request.Suspended)
	}
	if request.Suspended && isOutage(err) {
		err = o.view.ChangeRules(ctx, change.apply)
	}
	return reply, err
}

func (o *operator) storeSuspension(current *accounts.Account, isSuspended bool) error {
	request := &shardapi.SuspensionRequest{ID: current.ID, Suspended: isSuspended, Number: current.SuspensionNumber + 1}
	reply, err := shardapi.SuspendAccount.Call(o.view.GetShard(current.ID.Shard()), request, cluster.RuleTimeout)
	if err == nil && (reply.Account == nil || reply.Account.Suspended != isSuspended) {
		return fmt.Errorf("another command has changed account %s meanwhile", current.ID)
	}
	return err
}

func isOutage(err error) bool {
	return errors.Is(err, rpc.ErrUnavailable) || errors.Is(err, rpc.ErrOverloaded)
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
		if _, err := o.store.FetchByReference(reference); err != nil && !isOutage(err) && !isRemoval {
			return err
		}
		id, err := shardapi.ParseAccountReference(reference)
		if err != nil {
			return err
		}
		rule.Subject = o.view.GetAccountURLPrefix() + id.String() + rule.Subject[len(reference):]
	}
	rule.Subject, err = quota.NormalizeSubject(kind, rule.Subject)
	if err == nil && !isRemoval {
		err = quota.CheckSubjectNames(kind, rule.Subject)
	}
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
	err := o.view.ChangeRules(ctx, change.apply)
	if names, keyHashes := (&shardapi.RuleList{Rules: change.Rules}).ListBlocked(); err == nil && !change.IsRemoval && len(names)+len(keyHashes) > 0 {
		err = o.view.WaitForBlockedOrders(ctx, change.Rules)
	}
	return change, err
}
