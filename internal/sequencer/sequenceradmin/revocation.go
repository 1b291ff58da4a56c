package sequenceradmin

import (
	"context"
	"fmt"
	"math/rand/v2"

	"heliotrope.example/mtca/internal/admin"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/sequencer/sequencerapi"
	"heliotrope.example/mtca/internal/shard/shardapi"
	"heliotrope.example/mtca/mtc"
)

// The operations of `mtca admin revoke`, which frontends accept too.
const (
	Revoke        admin.Operation[RevokeRequest, RevokeReply]                   = "revoke"
	RevokeSerials admin.Operation[SerialList, sequencerapi.BulkRevocationReply] = "revoke-serials"
	// CheckSerials is RevokeSerials as a dry run.
	CheckSerials       admin.Operation[SerialList, sequencerapi.BulkRevocationReply]                 = "check-serials"
	SearchNames        admin.Operation[sequencerapi.NameSearchRequest, sequencerapi.NameSearchReply] = "search-names"
	ListAccountSerials admin.Operation[AccountCursor, AccountPage]                                   = "list-account-serials"
	ListLogs           admin.Operation[admin.Empty, LogList]                                         = "list-logs"
)

// RevokeRequest is described by sequencerapi.RevokeRequest.
type RevokeRequest struct {
	Serial   mtc.Serial `json:"serial"`
	Reason   int        `json:"reason"`
	BlockKey bool       `json:"block_key"`
}

// RevokeReply is described by sequencerapi.RevokeReply.
type RevokeReply struct {
	AlreadyRevoked bool `json:"already_revoked"`
}

// AddSubjects lets the audit trail index the request.
func (r *RevokeRequest) AddSubjects(subjects *admin.Subjects) {
	subjects.Serials = append(subjects.Serials, r.Serial)
}

// SerialList is described by sequencerapi.BulkRevocationRequest.
type SerialList struct {
	Serials []mtc.Serial `json:"serials"`
	Reason  int          `json:"reason"`
}

// AddSubjects lets the audit trail index the request.
func (l *SerialList) AddSubjects(subjects *admin.Subjects) {
	subjects.Serials = append(subjects.Serials, l.Serials...)
}

// AccountCursor is a position among the orders of an account. At the start, only Account is set.
type AccountCursor struct {
	Account shardapi.AccountID `json:"account"`
	Shard   int                `json:"shard"`
	After   shardapi.OrderID   `json:"after"`
	// IsKnown means that an earlier page has shown the account, or a certificate of it.
	IsKnown bool `json:"is_known"`
}

// AccountPage is described by shardapi.SerialsReply.
type AccountPage struct {
	Serials          []mtc.Serial `json:"serials"`
	UncertifiedCount int          `json:"uncertified_count"`
	// Next is nil after the last shard.
	Next *AccountCursor `json:"next"`
}

// RegisterRevocation adds the operations of `mtca admin revoke` to server. They need only Sequencer and ListShards.
func (s *Service) RegisterRevocation(server *admin.Server) {
	Revoke.Handle(server, func(_ context.Context, request *RevokeRequest) (*RevokeReply, error) {
		reply, err := sequencerapi.Revoke.Call(s.Sequencer, &sequencerapi.RevokeRequest{
			Serial: request.Serial, Reason: request.Reason, BlockKey: request.BlockKey, RequestID: rand.Uint64(),
		}, callTimeout)
		if err != nil {
			return nil, err
		}
		return &RevokeReply{AlreadyRevoked: reply.AlreadyRevoked}, nil
	})
	RevokeSerials.Handle(server, s.newBulkHandler(false))
	CheckSerials.HandleQuery(server, s.newBulkHandler(true))
	SearchNames.HandleQuery(server, func(_ context.Context, request *sequencerapi.NameSearchRequest) (*sequencerapi.NameSearchReply, error) {
		return sequencerapi.SearchNames.Call(s.Sequencer, request, callTimeout)
	})
	ListAccountSerials.HandleQuery(server, func(_ context.Context, cursor *AccountCursor) (*AccountPage, error) {
		return listAccountSerials(s.ListShards(), *cursor)
	})
	ListLogs.HandleQuery(server, s.listLogs)
}

func (s *Service) newBulkHandler(isDryRun bool) func(context.Context, *SerialList) (*sequencerapi.BulkRevocationReply, error) {
	return func(_ context.Context, list *SerialList) (*sequencerapi.BulkRevocationReply, error) {
		return sequencerapi.RevokeSerials.Call(s.Sequencer, &sequencerapi.BulkRevocationRequest{Serials: list.Serials, Reason: list.Reason, DryRun: isDryRun}, callTimeout)
	}
}

// listAccountSerials does not rely on the shard in the account's ID, which may be retired or may have lost the account.
func listAccountSerials(shards []rpc.Caller, cursor AccountCursor) (*AccountPage, error) {
	if cursor.Shard < 0 || cursor.Shard >= len(shards) {
		return nil, fmt.Errorf("the cursor has shard index %d, expected less than %d", cursor.Shard, len(shards))
	}
	reply, err := shardapi.ListSerials.Call(shards[cursor.Shard], &shardapi.ListOrdersRequest{Account: cursor.Account, After: cursor.After}, callTimeout)
	if err != nil {
		return nil, fmt.Errorf("shard %d of the %d that are not retired: %w", cursor.Shard+1, len(shards), err)
	}
	page := &AccountPage{Serials: reply.Serials, UncertifiedCount: reply.UncertifiedCount}
	cursor.IsKnown = cursor.IsKnown || reply.HasAccount || len(reply.Serials)+reply.UncertifiedCount > 0
	switch {
	case reply.Last != nil:
		cursor.After, page.Next = *reply.Last, &cursor
	case cursor.Shard+1 < len(shards):
		page.Next = &AccountCursor{Account: cursor.Account, Shard: cursor.Shard + 1, IsKnown: cursor.IsKnown}
	case !cursor.IsKnown:
		return nil, fmt.Errorf("account %s does not exist", cursor.Account)
	}
	return page, nil
}
