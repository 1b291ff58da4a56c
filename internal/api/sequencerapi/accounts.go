package sequencerapi

import (
	"cmp"

	"heliotrope.example/mtca/internal/rpc"
)

//msgp:vartuple CopyPosition AccountRecord AccountBatch AccountCopy AccountsRequest AccountPage

// MaxAccountBatchBytes is the size of keys and values at which an AccountPage ends. It lets
// one cross a link of 0.2 Mbit/s within an attempt of a call.
const MaxAccountBatchBytes = 64 << 10

// ListAccounts reads the copy of a shard's account records from format version 2. It is linearizable.
var ListAccounts = rpc.NewMethod[AccountsRequest, AccountPage](209, "sequencer.ListAccounts", rpc.RoleShard)

// CopyPosition identifies a state of a shard by its epoch and its last applied Raft entry.
type CopyPosition struct {
	Epoch       uint16
	Term, Index uint64
}

// IsAfter reports whether p is a later state than other. Epochs order the histories, whose terms depend on a clock.
func (p CopyPosition) IsAfter(other CopyPosition) bool {
	return cmp.Or(cmp.Compare(p.Epoch, other.Epoch), cmp.Compare(p.Term, other.Term), cmp.Compare(p.Index, other.Index)) > 0
}

// AccountRecord is a key and a value of a shard's state database. The sequencer does not interpret them.
type AccountRecord struct {
	Key, Value []byte
	// Position is that of the record's last batch. It is set only in an AccountPage.
	Position CopyPosition
}

// AccountBatch contains records of the state at Position, in a stored command.
type AccountBatch struct {
	Shard    uint16
	Position CopyPosition
	Records  []AccountRecord
}

// AccountCopy is the value of a record with the position of its batch, as the sequencer stores it.
type AccountCopy struct {
	Position CopyPosition
	Value    []byte
}

// AccountsRequest asks for the records from StartKey on whose last batch had a position beyond After.
type AccountsRequest struct {
	Shard    uint16
	After    CopyPosition
	StartKey []byte
}

// AccountPage contains records in the order of their keys. NextKey is the next request's StartKey, or empty at the end.
type AccountPage struct {
	Records []AccountRecord
	NextKey []byte
}
