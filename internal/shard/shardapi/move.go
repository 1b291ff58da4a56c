package shardapi

import (
	"bytes"

	"heliotrope.example/mtca/internal/rpc"
)

//msgp:vartuple MovedRecord ImportCursor ImportRequest ImportQuery ImportProgress MovedPosition

// A shard that is retired first moves its accounts and issuance records to another, its successor.
var (
	// StartMove starts the move, which the shard's leaders then complete. It is refused while the shard has an order
	// younger than OrderRetention.
	StartMove = rpc.NewMethod[rpc.Empty, rpc.Empty](450, "shard.StartMove", rpc.RoleShard)
	// Import stores a page if it continues the import, and returns the progress in any case.
	Import = rpc.NewMethod[ImportRequest, ImportProgress](451, "shard.Import", rpc.RoleShard)
	// GetImport is linearizable.
	GetImport = rpc.NewMethod[ImportQuery, ImportProgress](452, "shard.GetImport", rpc.ListStatusRoles()...)
	// GetMovedIssuance is GetIssuance for a record of a retired shard.
	GetMovedIssuance = rpc.NewMethod[MovedPosition, IssuanceReply](453, "shard.GetMovedIssuance", rpc.RoleFrontend)
)

// IsMovedMethod reports whether a shard refuses method, with rpc.ErrRejected, from shortly before its successor answers it.
func IsMovedMethod(method uint16) bool {
	switch method {
	case GetAccount.ID(), UpdateAccount.ID(), SuspendAccount.ID(), GetKeyClaim.ID(), ClaimKey.ID(), ListKeyHashes.ID(),
		ChangeOverride.ID(), ListOverrides.ID():
		return true
	default:
		return false
	}
}

// MovedRecord is a key and a value of the source's database.
type MovedRecord struct{ Key, Value []byte }

// ImportCursor is the position of an import. The zero value is its start.
type ImportCursor struct {
	// Key is the first key of the next page.
	Key []byte
	// JournalCount and Digest identify the state of the source from which the previous page was read.
	JournalCount, Digest uint64
	// FenceCount is the number of requests with IsFence.
	FenceCount uint64
}

// Equal reports whether all fields are equal.
func (c ImportCursor) Equal(other ImportCursor) bool {
	return bytes.Equal(c.Key, other.Key) && c.JournalCount == other.JournalCount && c.Digest == other.Digest && c.FenceCount == other.FenceCount
}

// ImportRequest holds the page of Source from the cursor Start to the cursor Next.
type ImportRequest struct {
	Source      uint16
	Start, Next ImportCursor
	Records     []MovedRecord
	IsLast      bool
	// IsRestart makes this the first page again, because the source has lost the state of Start.
	IsRestart bool
	// IsFence, with no other field but Source, invalidates the pages in flight. They may come from a state that the source has lost.
	IsFence bool
}

// ImportQuery names the source of an import.
type ImportQuery struct{ Source uint16 }

// ImportProgress is what a successor has stored of one source.
type ImportProgress struct {
	// Next is the Start of the next page.
	Next        ImportCursor `json:"-"`
	RecordCount uint64       `json:"record_count"`
	// IsComplete means that the successor has all records, and the source changes none of them any more.
	IsComplete bool `json:"is_complete"`
	// HasOverrides means that the successor's rate limit overrides came from this source.
	HasOverrides bool `json:"-"`
}

// MovedPosition is a position in the streams of a retired shard.
type MovedPosition struct {
	Shard    uint16
	Position Position
}
