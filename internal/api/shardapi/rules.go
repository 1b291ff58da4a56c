package shardapi

import (
	"cmp"
	"fmt"
	"strings"

	"heliotrope.example/mtca/internal/rpc"
)

//msgp:vartuple Rule RuleList StoreRulesRequest SuspensionRequest BlockedEntryRequest BlockedEntryReply

// Rules are the settings that operators change while the CA runs. Every account shard stores the whole list, so that no shard's outage hides it.
// The first shard orders the changes, and frontends copy the highest version to the others. Each AccountReply names its shard's version, and a
// frontend loads that before it uses the account. So once all account shards have a version and WithholdTime has passed, every request meets it.
var (
	GetRules = rpc.NewMethod[rpc.Empty, RuleList](440, "shard.GetRules", rpc.RoleFrontend)
	// StoreRules returns the list that is stored afterwards.
	StoreRules = rpc.NewMethod[StoreRulesRequest, RuleList](441, "shard.StoreRules", rpc.RoleFrontend)
)

// MaxRuleBytes bounds the subjects and comments of all rules, which every frontend copies after a change.
const MaxRuleBytes = 2 << 20

// Every other kind of rule is the key of a rate limit.
const (
	RuleBlockedName = "blocked_name"
	RuleBlockedKey  = "blocked_key"
	// RuleCAShare gives the CA whose ID is the subject a percentage of the names. All rules of this kind are replaced together.
	RuleCAShare = "ca_share"
	// RuleSuspendedAccount is a suspension that the account's shard was unavailable for. It applies in addition to Account.Suspended.
	RuleSuspendedAccount = "suspended_account"
)

// Rule blocks a name or a key, or replaces the count of one rate limit for one subject. A subject names an account by its ID.
type Rule struct {
	Kind    string `json:"kind"`
	Subject string `json:"subject"`
	Count   int64  `json:"count,omitzero"`
	Comment string `json:"comment,omitempty"`
}

// CompareRules orders rules by kind and subject.
func CompareRules(a, b Rule) int {
	return cmp.Or(cmp.Compare(a.Kind, b.Kind), cmp.Compare(a.Subject, b.Subject))
}

// RuleList is sorted by CompareRules.
type RuleList struct {
	// Version is 0 before the first change. It follows the clock, so that a list never shares it with one that a shard has lost.
	Version uint64 `json:"-"`
	Rules   []Rule `json:"rules"`
	// ChangeIDs contains the IDs of the latest MaxRuleChangeIDCount changes, newest first. A frontend finds in it whether a repeated
	// StoreRules call has committed.
	ChangeIDs []uint64 `json:"-"`
}

// ListBlocked returns the subjects of the rules that block names and keys.
func (l *RuleList) ListBlocked() (names, keyHashes []string) {
	for _, rule := range l.Rules {
		switch rule.Kind {
		case RuleBlockedName:
			names = append(names, rule.Subject)
		case RuleBlockedKey:
			keyHashes = append(keyHashes, rule.Subject)
		}
	}
	return names, keyHashes
}

// MaxRuleChangeIDCount bounds RuleList.ChangeIDs.
const MaxRuleChangeIDCount = 256

// StoreRulesRequest stores List if its version is higher than the stored one, and that is at most MaxPreviousVersion.
type StoreRulesRequest struct {
	List               RuleList
	MaxPreviousVersion uint64
}

// FindBlockedEntry searches one page of the backlog for an entry that the request's rules block. A shard sends no such entry once it
// has those rules, but one that it has sent before can be certified until the shard has its outcome.
var FindBlockedEntry = rpc.NewMethod[BlockedEntryRequest, BlockedEntryReply](444, "shard.FindBlockedEntry", rpc.RoleFrontend)

// BlockedEntryRequest starts the search at the first undecided entry from Start on, in the order of epochs and sequence numbers.
type BlockedEntryRequest struct {
	Rules []Rule
	Start Position
	// SkipsLogged omits the entries that the sequencer has acknowledged to this leader.
	SkipsLogged bool
}

// BlockedEntryReply is empty at the end of the backlog.
type BlockedEntryReply struct {
	// Next is where the search continues. If Order is not nil, that is its blocked entry.
	Next  *Position
	Order *OrderID
}

// SuspendAccount sets Account.Suspended. Unlike UpdateAccount it ignores Account.Version, so the subscriber's own updates cannot delay it.
var SuspendAccount = rpc.NewMethod[SuspensionRequest, AccountReply](442, "shard.SuspendAccount", rpc.RoleFrontend)

// SuspensionRequest starts or ends a suspension.
type SuspensionRequest struct {
	ID        AccountID
	Suspended bool
	// Number is the Account.SuspensionNumber that the command has read, plus 1. A repeated or late request therefore changes nothing.
	// It is 0 in the stored commands of earlier releases.
	Number uint64
}

// ParseAccountReference parses an account as an operator gives it: its URL, or the ID with which that ends.
func ParseAccountReference(text string) (AccountID, error) {
	id, ok := ParseAccountID(text[strings.LastIndexByte(text, '/')+1:])
	if !ok {
		return id, fmt.Errorf("%.200q is neither an account URL nor an account ID", text)
	}
	return id, nil
}
