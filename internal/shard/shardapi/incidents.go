package shardapi

import (
	"cmp"
	"fmt"
	"strings"

	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/mtc"
)

//msgp:vartuple SerialsReply Override OverrideChange OverridesRequest OverrideList SuspensionRequest

// ListSerials pages through the certificates of an account on one shard, as ListOrders does.
var ListSerials = rpc.NewMethod[ListOrdersRequest, SerialsReply](430, "shard.ListSerials", rpc.RoleFrontend, rpc.RoleSequencer)

// SerialsReply describes one page of orders. It includes certificates that expired within OrderRetention of their order.
type SerialsReply struct {
	Serials []mtc.Serial
	// UncertifiedCount is the number of orders whose entry has no serial number yet.
	UncertifiedCount int
	Last             *OrderID // as in ListOrdersReply
	// HasAccount means that this shard stores the account.
	HasAccount bool
}

// SuspendAccount sets Account.Suspended. Unlike UpdateAccount it has no precondition, so the subscriber's own updates cannot delay it.
var SuspendAccount = rpc.NewMethod[SuspensionRequest, AccountReply](433, "shard.SuspendAccount", rpc.RoleFrontend)

// SuspensionRequest starts or ends a suspension.
type SuspensionRequest struct {
	ID        AccountID
	Suspended bool
}

// The rate limit overrides that operators set at run time. The first shard stores them.
var (
	// ChangeOverride returns the resulting list. It changes nothing if the list would exceed MaxOverrideBytes.
	ChangeOverride = rpc.NewMethod[OverrideChange, OverrideList](431, "shard.ChangeOverride", rpc.RoleFrontend)
	ListOverrides  = rpc.NewMethod[OverridesRequest, OverrideList](432, "shard.ListOverrides", rpc.RoleFrontend)
)

// MaxOverrideBytes bounds the subjects and comments of all overrides, which every frontend copies after a change.
const MaxOverrideBytes = 2 << 20

// Override replaces the count of one rate limit for one subject.
type Override struct {
	Limit   string `json:"limit"`
	Subject string `json:"subject"`
	Count   int64  `json:"count"`
	Comment string `json:"comment"`
}

// OverrideChange stores an override, or removes it if its Count is 0.
type OverrideChange struct {
	Override Override
	// Version is nonzero and random, so that a list never shares it with one that a restore has lost.
	Version uint64
}

// OverridesRequest gives the version that the caller has. If it is current, the reply has no overrides.
type OverridesRequest struct{ Version uint64 }

// OverrideList is sorted by CompareOverrides. Its Version is that of the last change, or 0.
type OverrideList struct {
	Version   uint64     `json:"-"`
	Overrides []Override `json:"overrides"`
}

// CompareOverrides orders overrides by limit and subject.
func CompareOverrides(a, b Override) int {
	return cmp.Or(cmp.Compare(a.Limit, b.Limit), cmp.Compare(a.Subject, b.Subject))
}

// ParseAccountReference parses an account as an operator gives it: its URL, or the ID with which that ends.
func ParseAccountReference(text string) (AccountID, error) {
	id, ok := ParseAccountID(text[strings.LastIndexByte(text, '/')+1:])
	if !ok {
		return id, fmt.Errorf("%.200q is neither an account URL nor an account ID", text)
	}
	return id, nil
}
