package frontend

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"time"

	"heliotrope.example/mtca/internal/frontend/routing"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/shard/shardapi"
)

// relayRetryInterval separates the attempts on a shard whose relay has stopped, until the router finds another.
const relayRetryInterval = 50 * time.Millisecond

// storeOrder gives the order of create an ID and stores it. An order that replaces a certificate needs the shard of
// that certificate, or its successor; any other goes to another shard while its own fails.
func (f *Frontend) storeOrder(e *exchange, settings *activeSettings, create *shardapi.CreateOrderRequest) (*shardapi.OrderReply, error) {
	send := func(shard uint16, caller rpc.Caller) (*shardapi.OrderReply, error) {
		// The order's latency includes the wait for admission.
		create.Order.ID = shardapi.NewOrderID(shard, f.config.Clock.Now().Add(-time.Since(e.startTime)))
		return shardapi.CreateOrder.Call(caller, create, e.getTimeout())
	}
	if create.Replaced != nil {
		shard := settings.FindOpenShard(create.Replaced.Shard())
		return send(shard, settings.GetShard(shard))
	}
	shards := settings.Shards
	for {
		shard, hasAlternative := selectOrderShard(&create.Order, settings)
		if !hasAlternative {
			return send(shard, shards[shard])
		}
		// If the failing shard has stored the order too, that copy expires unused.
		reply, err := send(shard, routing.FailFast{Route: shards[shard]})
		if !errors.Is(err, rpc.ErrUnavailable) || e.getHoldTime() <= 0 {
			return reply, err
		}
		if !shards[shard].IsFailing() {
			time.Sleep(relayRetryInterval)
		}
	}
}

// selectOrderShard spreads even one account over all shards, and sends a renewal to the shard that holds its reusable
// authorizations. It spreads the orders of a shard that fails or has a successor over the others. hasAlternative reports
// whether a shard other than the selected one accepts orders.
func selectOrderShard(order *shardapi.Order, settings *activeSettings) (shard uint16, hasAlternative bool) {
	var buffer [280]byte
	hash := sha256.Sum256(append(append(buffer[:0], order.Account[:]...), order.Identifiers[0].Value...))
	shard = uint16(binary.BigEndian.Uint64(hash[:]) % uint64(settings.OrderShardCount))
	isPreferredWorking := settings.AcceptsOrders(shard)
	var working []uint16
	for number := range uint16(settings.OrderShardCount) {
		if number == shard || !settings.AcceptsOrders(number) {
			continue
		}
		if isPreferredWorking {
			return shard, true
		}
		working = append(working, number)
	}
	if len(working) == 0 {
		return settings.FindOpenShard(shard), false
	}
	return working[binary.BigEndian.Uint64(hash[8:])%uint64(len(working))], len(working) > 1
}
