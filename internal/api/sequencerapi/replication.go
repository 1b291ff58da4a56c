package sequencerapi

import (
	"time"

	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/mtc"
)

//msgp:vartuple HeadRequest Head LogHead SealedSizeRequest SealedSizeReply CRLRequest CRLReply
//msgp:vartuple EntriesRequest EntriesReply EntryTile BatchesRequest BatchList Event LandmarkRecord BlockedKey
//msgp:vartuple EventsRequest EventList RevocationListRequest RevocationListReply CRLSet

var (
	// GetHead returns what readers may publish.
	GetHead = rpc.NewMethod[HeadRequest, Head](210, "sequencer.GetHead", rpc.RoleFrontend, rpc.RoleReader, rpc.RoleSequencer)
	// GetSealedSize is a linearizable read of the largest tree size that the CA may have signed.
	GetSealedSize = rpc.NewMethod[SealedSizeRequest, SealedSizeReply](211, "sequencer.GetSealedSize", rpc.RoleReader)
	// FetchCRL returns a part of a signed CRL.
	FetchCRL = rpc.NewMethod[CRLRequest, CRLReply](212, "sequencer.FetchCRL", rpc.RoleReader)
	// FetchRevocationList returns a part of the encoded verify.RevocationList.
	FetchRevocationList = rpc.NewMethod[RevocationListRequest, RevocationListReply](219, "sequencer.FetchRevocationList", rpc.RoleReader)

	// FetchEntries returns log entries. Every sequencer replica and reader serves it, and the
	// other fetch methods, from its own disk.
	FetchEntries = rpc.NewMethod[EntriesRequest, EntriesReply](213, "sequencer.FetchEntries", rpc.RoleSequencer, rpc.RoleReader)
	// FetchBatches returns batch records.
	FetchBatches = rpc.NewMethod[BatchesRequest, BatchList](214, "sequencer.FetchBatches", rpc.RoleSequencer, rpc.RoleReader)
	// FetchEvents returns events.
	FetchEvents = rpc.NewMethod[EventsRequest, EventList](215, "sequencer.FetchEvents", rpc.RoleReader, rpc.RoleSequencer)

	// RepeatRevocations commits the revocations, ranges, blocked keys, renewal windows and incidents that a reader stores of
	// closed logs, at new positions and with their Event.OriginalTime. One that is in effect changes nothing.
	RepeatRevocations = rpc.NewMethod[EventList, rpc.Empty](233, "sequencer.RepeatRevocations", rpc.RoleReader)
)

// HeadRequest asks for a head other than the one with Version, for up to LongPollTimeout.
// Version 0 makes the read linearizable and immediate.
type HeadRequest struct {
	Version uint64
	// AllowRollback, with Version 0, also accepts a state that may be rolled back. It is for operators.
	AllowRollback bool
}

// Head describes the committed state that readers publish.
type Head struct {
	Version          uint64    // positive; changes whenever another field does
	Logs             []LogHead // log number n has index n-1; the last one is the current log
	NextEvent        EventPosition
	CRLNumber        uint64 // of the CRLs that FetchCRL returns; 0 until they are signed
	LandmarkInterval int64  // nanoseconds
	// The remaining fields are set only in the stored head of a reader.
	LastEvents []Event
	// IsComplete and RecordsSeals have no effect. The heads that readers have stored include them.
	IsComplete, RecordsSeals bool
	SealedTrees              []SealedTree // of its seal records
}

// LogHead is the certified part of one log.
type LogHead struct {
	Size       uint64
	Root       mtc.Hash
	Checkpoint []byte // the note for Size with the CA's and a mirror quorum's signatures; empty at size 0
	// Every entry below ExpiredSize has expired, so its batch record may be deleted.
	ExpiredSize uint64
	// HasLostLandmarks means that the log gets no further landmark, because the next numbers may be in use.
	HasLostLandmarks bool
	// RetainedCount is the number of entries before ExpiredSize whose revocations are not deleted.
	RetainedCount uint64
}

// GetRevocationStart returns the index below which the revocations may be deleted.
func (h *LogHead) GetRevocationStart() uint64 { return h.ExpiredSize - h.RetainedCount }

// SealedSizeRequest names a log.
type SealedSizeRequest struct {
	LogNumber uint16
	NonceRoot mtc.Hash // of a mirrorapi.NonceTree; zero asks for no signature
}

// SealedSizeReply contains 0 for a log without a seal.
type SealedSizeReply struct {
	Size      uint64
	Signature []byte // from mirrorapi.SignSealedSize
}

// CRLRequest asks for the DER bytes from Offset of one partition's CRL with Number.
type CRLRequest struct {
	Number    uint64
	Partition uint8
	Offset    uint64
}

// CRLReply contains at least one byte of a CRL of Size bytes.
type CRLReply struct {
	Size uint64
	Data []byte
}

// CRLSet contains the DER CRL of each partition, as a reader stores them.
type CRLSet struct {
	Number     uint64
	Partitions [][]byte
}

// RevocationListRequest asks for the bytes from Offset of the list with Number. With Offset 0 it
// instead waits for a list with a higher number, for up to LongPollTimeout.
type RevocationListRequest struct {
	Number, Offset uint64
}

// RevocationListReply contains a part of the list with Number, which is 0 after a timeout.
type RevocationListReply struct {
	Number uint64
	Part   CRLReply
}

// EntriesRequest asks for entries from Start of the tree with TreeSize entries.
type EntriesRequest struct {
	LogNumber       uint16
	Start, TreeSize uint64
}

// EntriesReply contains at least one entry, and the consistency proof from the tree that ends with
// the last of them to the requested tree.
type EntriesReply struct {
	Tiles []EntryTile
	Proof []mtc.Hash
	// If the first requested entry is pruned, the roots of all pruned segments replace Tiles. If they
	// extend beyond the requested tree, there is no proof.
	SegmentRoots []mtc.Hash
}

// EntryTile contains the requested entries of one tile: a full tile as it is stored, so that neither
// side compresses it again, and a partial one as a list.
type EntryTile struct {
	Bundle  []byte   `msg:",zerocopy"`
	Entries [][]byte `msg:",zerocopy"`
}

// BatchesRequest asks for records from the one that contains index Start to the one that ends at End.
type BatchesRequest struct {
	LogNumber  uint16
	Start, End uint64
	// AcceptsExpiredSize permits a reply with ExpiredSize.
	AcceptsExpiredSize bool
}

// BatchList contains consecutive batch records.
type BatchList struct {
	Records []BatchRecord
	// If the first requested record has expired, the start of the unexpired ones replaces Records.
	ExpiredSize uint64
}

// EventPosition orders events. Its high 16 bits are the log number that was current, so that
// positions are not reused after a rollback that ends in a move to the next log.
type EventPosition uint64

// GetFirstEvent returns the position of the first event while a log is current.
func GetFirstEvent(logNumber uint16) EventPosition { return EventPosition(mtc.NewSerial(logNumber, 0)) }

// Event is a committed change that is not a log entry. Exactly one of its pointers is set.
type Event struct {
	Position      EventPosition
	Landmark      *LandmarkRecord
	Revocation    *Revocation
	BlockedKey    *BlockedKey
	RevokedRange  *RevokedRange
	RenewalWindow *RenewalWindow
	SetBlock      *SetBlock
	RevokedSet    *RevokedSet
	// OriginalTime, unless it is 0, is the Unix time of the lost revocation that the event repeats. RevokedAt is then the time
	// of the repetition. Such an event precedes every revocation with a later time, whatever their positions.
	OriginalTime int64
}

// LandmarkRecord is a landmark with the hashes of its two subtrees.
type LandmarkRecord struct {
	LogNumber     uint16
	Number, Size  uint64
	Expiry        int64 // Unix seconds
	SubtreeHashes [2]mtc.Hash
	AllocatedAt   int64 // Unix nanoseconds
}

// GetDelayToNext returns the time from now, in Unix nanoseconds, until the next landmark may be
// allocated: at the end of the interval of the wall clock in which this one was.
func (r *LandmarkRecord) GetDelayToNext(now int64, interval time.Duration) time.Duration {
	if now/int64(interval) != r.AllocatedAt/int64(interval) {
		return 0
	}
	return interval - time.Duration(now)%interval
}

// BlockedKey is a compromised public key.
type BlockedKey struct {
	Hash         mtc.Hash // SHA-256 of the SubjectPublicKeyInfo
	IsByOperator bool     // as in RevokeRequest
}

// EventsRequest asks for events with positions in [Start, End).
type EventsRequest struct {
	Start, End    EventPosition
	AllowRollback bool // as in HeadRequest
}

// EventList contains all retained events from the requested start to Next.
type EventList struct {
	Events []Event
	Next   EventPosition
}
