// Package quota defines the rate limits, and applies them through the shards, whose replicated state has the counters
// (journal/rate-limits-in-shards.md).
//
// An Event is one registration, order, validation or certificate. It consists of quota requests, each for one counter on one
// shard. Those for the shard that stores the event are part of the command that stores it. The others are applied before that
// command, and refunded if the event does not occur.
//
// Invariants:
//   - A frontend keeps no count, so neither its crash nor the number of frontends changes a limit.
//   - A crash can leave an event counted that did not occur, but never the reverse.
//   - A repeated quota request counts once, because it has the ID of its event.
//   - While the shard of a counter is down, a working shard counts instead. That allows one more burst, and stops no order.
package quota

import (
	"crypto/sha256"
	"encoding/binary"
	"sync/atomic"
	"time"

	"heliotrope.example/mtca/internal/api/shardapi"
	"heliotrope.example/mtca/internal/rpc"
)

// Shard is a frontend's route to one shard.
type Shard interface {
	rpc.Caller
	IsDown() bool
	// GetOrderAge returns at most the time for which the shard has received orders.
	GetOrderAge() time.Duration
}

// Settings contains what Reload replaces.
type Settings struct {
	Limits Limits
	// Shards is indexed by shard number. The first AccountShardCount have the counters of addresses, accounts and domains, which
	// therefore never move. The first OrderShardCount have those of names and name sets, beside their orders.
	Shards                             []Shard
	AccountShardCount, OrderShardCount int
}

type activeSettings struct {
	Settings
	connections []*connection // for Shards
}

// Limiter creates the events of one frontend. It is safe for concurrent use, after the first Reload.
type Limiter struct {
	settings atomic.Pointer[activeSettings]
}

// Reload applies settings to later events. Calls must not overlap.
func (l *Limiter) Reload(settings Settings) {
	previous, next := l.settings.Load(), &activeSettings{Settings: settings}
	for number, shard := range settings.Shards {
		if previous != nil && number < len(previous.Shards) && previous.Shards[number] == shard {
			next.connections = append(next.connections, previous.connections[number])
		} else {
			next.connections = append(next.connections, newConnection(shard))
		}
	}
	l.settings.Store(next)
}

// SelectShard returns the shard that placement selects among the first shardCount. If that is down, it returns one of the
// working shards that receive orders, and their list.
func (s *Settings) SelectShard(placement shardapi.Placement, shardCount int) (shard uint16, working []uint16) {
	shard = placement.SelectShard(shardCount)
	if !s.Shards[shard].IsDown() {
		return shard, nil
	}
	for number := range uint16(s.OrderShardCount) {
		if !s.Shards[number].IsDown() {
			working = append(working, number)
		}
	}
	if len(working) == 0 {
		return shard, nil
	}
	return placement.SelectAmong(working), working
}

// computeKey returns the key of a counter. Stored counters depend on it.
func computeKey(parts ...string) uint64 {
	var buffer [320]byte
	input := buffer[:0]
	for _, part := range parts {
		input = append(append(input, part...), ' ')
	}
	hash := sha256.Sum256(input)
	return binary.BigEndian.Uint64(hash[:])
}
