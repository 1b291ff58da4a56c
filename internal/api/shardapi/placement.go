package shardapi

import (
	"crypto/sha256"
	"encoding/binary"

	"heliotrope.example/mtca/internal/acme"
)

// Placement is a hash that selects a shard.
type Placement uint64

// PlaceByName returns the placement of the orders whose first identifier is first, whatever their account. One shard
// therefore has a name set's renewal record, its counter and its reusable authorizations, and one account's orders
// spread over all shards.
func PlaceByName(first acme.Identifier) Placement { return placeByHash(nil, first) }

// PlaceByAccount returns the placement of the orders without Order.IsPlacedByName.
func PlaceByAccount(owner AccountID, first acme.Identifier) Placement {
	return placeByHash(owner[:], first)
}

func placeByHash(prefix []byte, first acme.Identifier) Placement {
	var buffer [280]byte
	hash := sha256.Sum256(append(append(buffer[:0], prefix...), first.Value...))
	return Placement(binary.BigEndian.Uint64(hash[:]))
}

// SelectShard returns one of the first shardCount shards.
func (p Placement) SelectShard(shardCount int) uint16 { return uint16(uint64(p) % uint64(shardCount)) }

// SelectAmong returns one of shards, which must not be empty.
func (p Placement) SelectAmong(shards []uint16) uint16 { return shards[p.SelectShard(len(shards))] }
