package sequencerapi

import (
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/mtc"
)

// The command that revokes a single certificate also stores an OutboxEntry. The leader's node turns that into an audit
// record, and deletes it once a shard has committed that record.

//msgp:vartuple OutboxEntry OutboxRequest OutboxItem OutboxPage OutboxDeletion

// The methods of the outbox.
var (
	// ListOutbox waits up to LongPollTimeout for an event from the request's position on.
	ListOutbox          = rpc.NewMethod[OutboxRequest, OutboxPage](248, "sequencer.ListOutbox", rpc.RoleSequencer)
	DeleteOutboxEntries = rpc.NewMethod[OutboxDeletion, rpc.Empty](249, "sequencer.DeleteOutboxEntries", rpc.RoleSequencer)
)

// MaxOutboxItems bounds an OutboxPage.
const MaxOutboxItems = 256

// The values of OutboxEntry.Cause.
const (
	CauseSubscriber = "subscriber"
	CauseOperator   = "operator"
	CauseBlockedKey = "blocked key"
	CauseDeadline   = "missed deadline"
)

// OutboxEntry describes a committed revocation.
type OutboxEntry struct {
	// Position is that of the command's first event for the certificate.
	Position EventPosition
	Serial   mtc.Serial
	Reason   int
	Time     int64 // Unix seconds
	Cause    string
	// AuditRecord is as in RevokeRequest.
	AuditRecord []byte
}

// OutboxRequest asks for the entries from Start on.
type OutboxRequest struct{ Start EventPosition }

// OutboxItem is an entry with what the log knows about its certificate.
type OutboxItem struct {
	Entry OutboxEntry
	// Both are zero if the entry is pruned. LogEntry is also empty if Entry has an AuditRecord, which has the names.
	LeafHash mtc.Hash
	LogEntry []byte
	Location Location
}

// OutboxPage contains all entries from the request's position to before Next.
type OutboxPage struct {
	Items []OutboxItem
	Next  EventPosition
}

// OutboxDeletion names entries by their positions.
type OutboxDeletion struct{ Positions []EventPosition }
