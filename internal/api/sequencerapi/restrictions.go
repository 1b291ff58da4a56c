package sequencerapi

import "heliotrope.example/mtca/internal/rpc"

//msgp:vartuple Restriction RestrictionBatch RestrictionsRequest RestrictionPage RestrictionCursor

// The sequencer is a second holder of each shard's restrictions, for a loss of the shard together with its WAL archive.
var (
	// StoreRestrictions is idempotent.
	StoreRestrictions = rpc.NewMethod[RestrictionBatch, RestrictionCursor](260, "sequencer.StoreRestrictions", rpc.RoleShard)
	// ListRestrictions is linearizable.
	ListRestrictions = rpc.NewMethod[RestrictionsRequest, RestrictionPage](261, "sequencer.ListRestrictions", rpc.RoleShard)
)

// Restriction is a record of a shard's state after a key change, a deactivation, or a change of a suspension or of the rules.
// The sequencer does not interpret Key and Value.
type Restriction struct {
	Key, Value []byte
	// Number orders the restrictions of one shard, across its overrides. It is not 0.
	Number uint64
}

// RestrictionBatch contains the shard's next restrictions above the number After, in ascending order. It has no effect if the
// sequencer's last number is below After.
type RestrictionBatch struct {
	Shard   uint16
	After   uint64
	Records []Restriction
	// Unarchived, unless it is zero, is an entry that the shard has applied while its WAL archive was suspended.
	Unarchived CopyPosition
}

// RestrictionCursor has the number of the last stored restriction of a shard, or 0, and its latest RestrictionBatch.Unarchived.
type RestrictionCursor struct {
	Number     uint64
	Unarchived CopyPosition
}

// RestrictionsRequest asks for the restrictions from StartKey on whose number exceeds After.
type RestrictionsRequest struct {
	Shard    uint16
	After    uint64
	StartKey []byte
}

// RestrictionPage contains restrictions in the order of their keys. NextKey is the next request's StartKey, or empty at the end.
type RestrictionPage struct {
	Records []Restriction
	NextKey []byte
}
