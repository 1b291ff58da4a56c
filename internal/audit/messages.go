package audit

import (
	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/mtc"
)

//go:generate go tool msgp -file messages.go -o messages_gen.go -io=false -tests=false -unexported
//msgp:replace mtc.Serial with:uint64
//msgp:replace Kind with:uint8
//msgp:replace TrailID with:uint8
//msgp:vartuple Record OrderDetail CertificateDetail AccountDetail NodeDetail segment Location
//msgp:vartuple Query Cursor FindRequest Page AppendRequest ArchiveRequest ArchiveReply
//msgp:limit arrays:16777216

// Record is one event. It repeats the account, order and names of earlier records, so that a query needs no join.
type Record struct {
	Kind Kind
	Time int64 // Unix seconds
	// Address is that of the client in 4 or 16 bytes, Account a shardapi.AccountID, and Order a shardapi.OrderID. Each may be empty.
	Address []byte `msg:",zerocopy"`
	Account []byte `msg:",zerocopy"`
	Order   []byte `msg:",zerocopy"`
	Names   []string
	Serials []mtc.Serial
	// Evidence is empty, or as package validation encodes it.
	Evidence []byte `msg:",zerocopy"`
	Problem  *acme.Problem

	OrderDetail       *OrderDetail
	CertificateDetail *CertificateDetail
	AccountDetail     *AccountDetail
	NodeDetail        *NodeDetail
}

// OrderDetail is the rest of a newOrder request.
type OrderDetail struct {
	Profile, Replaces string
	// ReusedOrders holds the ID of each order whose validation this one reuses.
	ReusedOrders [][]byte
}

// CertificateDetail describes a log entry.
type CertificateDetail struct {
	NotAfter int64  // Unix seconds
	KeyHash  []byte `msg:",zerocopy"` // the SHA-256 of the SubjectPublicKeyInfo
}

// AccountDetail is the state of an account after a change.
type AccountDetail struct {
	Version         uint64
	Thumbprint      []byte `msg:",zerocopy"`
	Contact         []string
	TermsAgreed     bool
	ExternalBinding []byte `msg:",zerocopy"`
}

// NodeDetail belongs to each record that a node sends to a shard.
type NodeDetail struct {
	// ID is random. A retry can store a record twice, with the same ID.
	ID   uint64
	Node string
	// Action is an admin operation or the path of a request.
	Action   string
	Operator string
	// Message is a request, a reply or a description, usually in JSON.
	Message string
	// The record also concerns the serial numbers in [RangeStart, RangeEnd).
	RangeStart, RangeEnd mtc.Serial
}

// segment describes one segment of a Trail. That of the open segment is zero.
type segment struct {
	Size             uint32
	MinTime, MaxTime int64
	// Location is nil while the pages are in the database.
	Location *Location
}

// Location says where in the archive a segment is.
type Location struct {
	Segment uint32
	Object  string
	// BlockEnds holds for each block the end of its compressed form in the object, in 4 bytes.
	BlockEnds []byte
}

// Query selects the records that match all of its fields that are not zero.
type Query struct {
	Name    string     `json:"name,omitempty"`
	Account []byte     `json:"account,omitempty"`
	Order   []byte     `json:"order,omitempty"`
	Serial  mtc.Serial `json:"serial,omitzero"`
	Kinds   []Kind     `json:"kinds,omitempty"`
	// Since and Until are Unix seconds. Until is excluded.
	Since int64 `json:"since,omitzero"`
	Until int64 `json:"until,omitzero"`
}

// Cursor is a position in a Trail. It is the same on all replicas.
type Cursor struct {
	Segment uint32 `json:"segment"`
	Block   uint32 `json:"block"`
}

// FindRequest asks for the records that match Query, from Start on.
type FindRequest struct {
	Query Query   `json:"query"`
	Trail TrailID `json:"trail"`
	Start Cursor  `json:"start"`
}

// Page is a part of the result of a query, and may be empty.
type Page struct {
	// Records holds encoded records, in the order in which they were stored.
	Records []byte `json:"records"`
	// Next is the Start of the next request, or nil at the end.
	Next *Cursor `json:"next"`
}

// AppendRequest holds encoded records.
type AppendRequest struct {
	Records []byte `msg:",zerocopy"`
}

// ArchiveRequest asks for the progress of archiving. With Start it first closes the open segment, and makes the leader
// move all closed ones to the archive.
type ArchiveRequest struct {
	Start bool `json:"start"`
}

// ArchiveReply holds the number of closed segments that are still local, and the error of the last attempt to move one.
type ArchiveReply struct {
	RemainingCount uint32 `json:"remaining_count"`
	Error          string `json:"error,omitempty"`
}

// The calls that a shard answers.
var (
	// Append returns once the records are committed. It is refused until all replicas run a version with an audit trail.
	Append = rpc.NewMethod[AppendRequest, rpc.Empty](440, "audit.Append", rpc.RoleFrontend, rpc.RoleShard, rpc.RoleSequencer, rpc.RoleReader)
	// Find is linearizable.
	Find    = rpc.NewMethod[FindRequest, Page](441, "audit.Find", rpc.RoleFrontend)
	Archive = rpc.NewMethod[ArchiveRequest, ArchiveReply](442, "audit.Archive", rpc.RoleFrontend)
	// Probe is answered by every replica whose version has an audit trail.
	Probe = rpc.NewMethod[rpc.Empty, rpc.Empty](443, "audit.Probe", rpc.RoleShard)
)
