package state

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"heliotrope.example/mtca/internal/api/shardapi"
	"heliotrope.example/mtca/internal/writebuffer"
)

const (
	// MaxCachedIdentifiers covers several seconds of orders at a shard's highest rate.
	MaxCachedIdentifiers = 1 << 16
	// An order that is not finalized returns to the end of the eviction queue up to maxRequeueCount times, because a slow
	// client takes longer than those seconds, and a follower would then read the order on its loop.
	maxRequeueCount = 3
)

// storedOrder is the decoded form of all the keys of one order.
type storedOrder struct {
	order shardapi.Order
	// validations is indexed by identifier. The element of a reused authorization is unused.
	validations  []validationRecord
	finalization shardapi.Finalization
	requeueCount uint8 // is not stored
}

// orderCache contains recently used orders, so that an order in progress costs no database read.
// Whoever changes a storedOrder writes the same change to the database, and loads no other
// order in between. The contents never influence the result of a command.
type orderCache struct {
	orders          map[shardapi.OrderID]*storedOrder
	queue           []shardapi.OrderID // the keys of orders, in the order of eviction
	identifierCount int
	// Every stored order with an ID above highestUncached is in orders.
	highestUncached shardapi.OrderID
	// loadNumbers identifies the reads in progress off the loop. Each is canceled once a command may change its order.
	loadNumbers map[shardapi.OrderID]uint64
	loadCount   uint64
	// viewOrders replaces orders in a view. It contains the results of the view's reads, which cannot change.
	viewOrders map[shardapi.OrderID]*storedOrder
}

// reset empties the cache.
func (c *orderCache) reset(reader writebuffer.Reader) error {
	*c = orderCache{orders: make(map[shardapi.OrderID]*storedOrder), loadNumbers: make(map[shardapi.OrderID]uint64), loadCount: c.loadCount}
	bound, err := reader.FindKeyBound(tableOrders)
	if bound != nil {
		c.highestUncached = shardapi.OrderID(bound[1:])
	}
	return err
}

// evictBelow follows the deletion of the orders below first.
func (c *orderCache) evictBelow(first shardapi.OrderID) {
	clear(c.loadNumbers)
	c.queue = slices.DeleteFunc(c.queue, func(id shardapi.OrderID) bool {
		isDeleted := bytes.Compare(id[:], first[:]) < 0
		if isDeleted {
			c.identifierCount -= len(c.orders[id].validations)
			delete(c.orders, id)
		}
		return isDeleted
	})
}

func (c *orderCache) insert(stored *storedOrder) {
	c.identifierCount += len(stored.validations)
	for c.identifierCount > MaxCachedIdentifiers {
		oldest := c.queue[0]
		c.queue = c.queue[1:]
		candidate := c.orders[oldest]
		if candidate.finalization.Stage < shardapi.FinalizationSequenced && candidate.requeueCount < maxRequeueCount {
			candidate.requeueCount++
			c.queue = append(c.queue, oldest)
			continue
		}
		c.identifierCount -= len(candidate.validations)
		delete(c.orders, oldest)
		if bytes.Compare(oldest[:], c.highestUncached[:]) > 0 {
			c.highestUncached = oldest
		}
	}
	c.orders[stored.order.ID] = stored
	c.queue = append(c.queue, stored.order.ID)
}

// covers reports whether get needs no database read for id.
func (c *orderCache) covers(id shardapi.OrderID) bool {
	return c.orders[id] != nil || bytes.Compare(id[:], c.highestUncached[:]) > 0
}

// IsCached reports whether the order id, or that it does not exist, is known without a database read.
func (t *OrderTable) IsCached(id shardapi.OrderID) bool { return t.cache.covers(id) }

// ListUncached returns id if it is not cached, and otherwise the ListUncachedSources of that order.
func (t *OrderTable) ListUncached(id shardapi.OrderID) []shardapi.OrderID {
	if stored := t.cache.orders[id]; stored != nil {
		return t.ListUncachedSources(&stored.order)
	}
	if t.IsCached(id) {
		return nil
	}
	return []shardapi.OrderID{id}
}

// ListUncachedSources returns the uncached orders whose authorizations order reuses.
func (t *OrderTable) ListUncachedSources(order *shardapi.Order) (ids []shardapi.OrderID) {
	for _, reused := range order.Reused {
		if reused != (shardapi.AuthorizationID{}) && !t.IsCached(reused.Order) && !slices.Contains(ids, reused.Order) {
			ids = append(ids, reused.Order)
		}
	}
	return ids
}

// OrderLoad is a read of uncached orders off the loop.
type OrderLoad struct {
	ids     []shardapi.OrderID
	numbers []uint64       // from orderCache.loadNumbers
	results []*storedOrder // nil for an order that is missing or not read
}

// StartLoad begins a read of the uncached orders with ids. FinishLoad must follow.
func (t *OrderTable) StartLoad(ids []shardapi.OrderID) *OrderLoad {
	c := &t.cache
	load := &OrderLoad{ids: ids, results: make([]*storedOrder, len(ids))}
	for _, id := range ids {
		if c.loadNumbers[id] == 0 {
			c.loadCount++
			c.loadNumbers[id] = c.loadCount
		}
		load.numbers = append(load.numbers, c.loadNumbers[id])
	}
	return load
}

// Read may run off the loop.
func (l *OrderLoad) Read(reader writebuffer.Reader) (err error) {
	for i := 0; i < len(l.ids) && err == nil; i++ {
		l.results[i], err = readOrder(reader, l.ids[i])
	}
	return err
}

// FinishLoad caches the results of load, except those that may be outdated.
func (t *OrderTable) FinishLoad(load *OrderLoad) {
	for i, id := range load.ids {
		if t.cache.loadNumbers[id] != load.numbers[i] {
			continue
		}
		delete(t.cache.loadNumbers, id)
		if load.results[i] != nil {
			t.cache.insert(load.results[i])
		}
	}
}

// getInView reads each order once, however many names of other orders refer to it.
func (c *orderCache) getInView(reader writebuffer.Reader, id shardapi.OrderID) (*storedOrder, error) {
	if stored, found := c.viewOrders[id]; found {
		return stored, nil
	}
	stored, err := readOrder(reader, id)
	if err != nil {
		return nil, err
	}
	if c.viewOrders == nil || c.identifierCount > MaxCachedIdentifiers {
		c.viewOrders, c.identifierCount = make(map[shardapi.OrderID]*storedOrder), 0
	}
	c.viewOrders[id] = stored
	if c.identifierCount++; stored != nil {
		c.identifierCount += len(stored.validations)
	}
	return stored, nil
}

// get returns the order with id, or nil. The zero cache is that of a view, so each call must pass the same snapshot.
func (c *orderCache) get(reader writebuffer.Reader, id shardapi.OrderID) (*storedOrder, error) {
	if c.orders == nil {
		return c.getInView(reader, id)
	}
	if stored := c.orders[id]; stored != nil || c.covers(id) {
		return stored, nil
	}
	delete(c.loadNumbers, id)
	stored, err := readOrder(reader, id)
	if stored != nil {
		c.insert(stored)
	}
	return stored, err
}

// readOrder returns the order with id from the database, or nil.
func readOrder(reader writebuffer.Reader, id shardapi.OrderID) (*storedOrder, error) {
	var stored storedOrder
	err := reader.Scan(makeOrderKey(id, partOrder), makeOrderKey(id, 0xff), func(key, value []byte) (bool, error) {
		return true, stored.decodePart(key[orderKeySize-1:], value)
	})
	if err != nil {
		return nil, fmt.Errorf("reading order %v: %w", id, err)
	}
	if stored.validations == nil {
		return nil, nil
	}
	return &stored, nil
}

func (o *storedOrder) decodePart(keySuffix, value []byte) (err error) {
	switch keySuffix[0] {
	case partOrder:
		_, err = o.order.UnmarshalMsg(value)
		o.validations = make([]validationRecord, len(o.order.Identifiers))
	case partValidation:
		if int(keySuffix[1]) >= len(o.validations) {
			return errors.New("validation has no identifier")
		}
		_, err = o.validations[keySuffix[1]].UnmarshalMsg(value)
	case partFinalization:
		_, err = o.finalization.UnmarshalMsg(value)
	}
	return err
}
