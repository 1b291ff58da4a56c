package audit

import (
	"time"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/api/sequencerapi"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/mtc"
)

//go:generate go tool msgp -file messages.go -o messages_gen.go -io=false -tests=false -unexported
//msgp:replace mtc.Serial with:uint64
//msgp:replace Kind with:uint8
//msgp:replace MethodSet with:uint8
//msgp:replace TrailID with:uint8
//msgp:vartuple Record OrderDetail EvidenceLocation IssuanceDetail AccountDetail NodeDetail Uptime segment
//msgp:vartuple Query Cursor FindRequest Page AppendRequest
//msgp:limit arrays:16777216

// Record is one event. It repeats the account, order and names of earlier records, so that selecting it needs no join.
type Record struct {
	Kind Kind
	Time int64 // Unix seconds
	// Address is that of the client in 4 or 16 bytes, Account a shardapi.AccountID, and Order a shardapi.OrderID. Each may be empty.
	Address []byte `msg:",zerocopy"`
	Account []byte `msg:",zerocopy"`
	Order   []byte `msg:",zerocopy"`
	Names   []string
	Serials []mtc.Serial
	// CANumber is 1 plus the index of the CA that the record concerns, or 0 for none. Each CA has its own serial numbers.
	CANumber uint8
	Methods  MethodSet
	// Evidence is empty, or as package validation encodes it.
	Evidence []byte `msg:",zerocopy"`
	Problem  *acme.Problem

	// Location is set if the shard stores the evidence outside the trail. A search then sets Evidence or IssuanceDetail from there.
	Location       *EvidenceLocation
	IssuanceDetail *IssuanceDetail
	OrderDetail    *OrderDetail
	AccountDetail  *AccountDetail
	NodeDetail     *NodeDetail
}

// OrderDetail is the rest of a newOrder request.
type OrderDetail struct {
	Profile, Replaces string
	// ReusedOrders contains the ID of each order whose validation this one reuses.
	ReusedOrders [][]byte
}

// EvidenceLocation is the position of an issuance record or, in KindValidationSucceeded, the index of an authorization in its order.
type EvidenceLocation struct {
	Epoch uint16
	Index uint64
}

// IssuanceDetail is a part of an issuance record. It exists only in a Page.
type IssuanceDetail struct {
	NotAfter int64  // Unix seconds
	KeyHash  []byte // the SHA-256 of the SubjectPublicKeyInfo
	// Validations contains the evidence for each name.
	Validations [][]byte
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
	// Block, if not nil, has further serial numbers, which would be too many for Record.Serials.
	Block *sequencerapi.SerialBlock
	// Nanosecond is the fraction of Record.Time.
	Nanosecond int
	// Uptime is set if the node's clock was not confirmed.
	Uptime *Uptime
}

// Uptime is a reading of the monotonic clock of one process.
type Uptime struct {
	ProcessID uint64 // random
	Elapsed   time.Duration
}

// segment describes one segment of a Trail. That of the open segment is zero.
type segment struct {
	Size             uint32
	MinTime, MaxTime int64
}

// Query selects the records that match all of its fields that are not zero.
type Query struct {
	Name     string     `json:"name,omitempty"`
	Account  []byte     `json:"account,omitempty"`
	Order    []byte     `json:"order,omitempty"`
	Serial   mtc.Serial `json:"serial,omitzero"`
	CANumber uint8      `json:"ca_number,omitzero"`
	Kinds    []Kind     `json:"kinds,omitempty"`
	// Domain matches itself, all names below it, and the wildcard that covers it.
	Domain string `json:"domain,omitempty"`
	// Methods matches a record with any of them.
	Methods MethodSet `json:"methods,omitzero"`
	// Network matches the client addresses of the same length that share its first NetworkBitCount bits.
	Network         []byte `json:"network,omitempty"`
	NetworkBitCount uint8  `json:"network_bit_count,omitzero"`
	// Since and Until are Unix seconds. Until is excluded.
	Since int64 `json:"since,omitzero"`
	Until int64 `json:"until,omitzero"`
}

// Cursor is a position in a Trail. It is the same on all replicas.
type Cursor struct {
	Segment uint32 `json:"segment"`
	Block   uint32 `json:"block"`
	// Record is an index among the records of the block.
	Record uint32 `json:"record"`
}

// FindRequest asks for the records that match Query, from Start on.
type FindRequest struct {
	Query Query   `json:"query"`
	Trail TrailID `json:"trail"`
	Start Cursor  `json:"start"`
}

// Page is a part of the result of a query, and may be empty.
type Page struct {
	// Records contains encoded records, in the order in which they were stored.
	Records []byte `json:"records"`
	// Next is the Start of the next request, or nil at the end.
	Next *Cursor `json:"next"`
}

// AppendRequest contains encoded records.
type AppendRequest struct {
	Records []byte `msg:",zerocopy"`
	// Uptime is the sender's, if a record has NodeDetail.Uptime. The shard derives that record's age from both.
	Uptime *Uptime
}

// The calls that a shard serves.
var (
	// Append returns once the records are committed. Its callers can fill the disk, so it accepts only roles that can issue certificates.
	Append = rpc.NewMethod[AppendRequest, rpc.Empty](470, "audit.Append", rpc.RoleFrontend, rpc.RoleShard, rpc.RoleSequencer)
	// Find is linearizable.
	Find = rpc.NewMethod[FindRequest, Page](471, "audit.Find", rpc.RoleFrontend)
)
