// Package shardapi defines the records that a shard stores and the calls that it serves.
package shardapi

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"time"
)

//go:generate go tool msgp -file . -o messages_gen.go -io=false -tests=false

// AccountID is a shard number (2 bytes) followed by random bytes.
type AccountID [12]byte

// OrderID is a shard number (2 bytes), the creation time in milliseconds (6 bytes) and random
// bytes, so the orders of a shard sort by age.
type OrderID [16]byte

// Thumbprint is the RFC 7638 SHA-256 thumbprint of an account key.
type Thumbprint [sha256.Size]byte

// NewAccountID returns a random ID on shard.
func NewAccountID(shard uint16) (id AccountID) {
	binary.BigEndian.PutUint16(id[:], shard)
	rand.Read(id[2:])
	return id
}

// NewOrderID returns a random ID on shard.
func NewOrderID(shard uint16, now time.Time) OrderID {
	id := FirstOrderID(shard, now)
	rand.Read(id[8:])
	return id
}

// FirstOrderID returns the lowest ID of an order created on shard at createdAt.
func FirstOrderID(shard uint16, createdAt time.Time) (id OrderID) {
	binary.BigEndian.PutUint64(id[:], uint64(shard)<<48|uint64(max(createdAt.UnixMilli(), 0)))
	return id
}

// Shard returns the number of the shard that stores the account.
func (id AccountID) Shard() uint16 { return binary.BigEndian.Uint16(id[:]) }

// Shard returns the number of the shard that stores the order.
func (id OrderID) Shard() uint16 { return binary.BigEndian.Uint16(id[:]) }

// CreatedAt returns the creation time.
func (id OrderID) CreatedAt() time.Time {
	return time.UnixMilli(int64(binary.BigEndian.Uint64(id[:]) & (1<<48 - 1)))
}

func (id AccountID) String() string { return idEncoding.EncodeToString(id[:]) }
func (id OrderID) String() string   { return idEncoding.EncodeToString(id[:]) }

// AppendTo appends the result of String.
func (id OrderID) AppendTo(text []byte) []byte { return idEncoding.AppendEncode(text, id[:]) }

// ParseAccountID reverses AccountID.String.
func ParseAccountID(text string) (id AccountID, ok bool) {
	ok = decodeID(id[:], text)
	return id, ok
}

// ParseOrderID reverses OrderID.String.
func ParseOrderID(text string) (id OrderID, ok bool) {
	ok = decodeID(id[:], text)
	return id, ok
}

var idEncoding = base64.RawURLEncoding.Strict()

func decodeID(id []byte, text string) bool {
	if len(text) != idEncoding.EncodedLen(len(id)) {
		return false
	}
	size, err := idEncoding.Decode(id, []byte(text))
	return err == nil && size == len(id)
}
