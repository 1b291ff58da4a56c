package shard

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"heliotrope.example/mtca/internal/shard/shardapi"
	"heliotrope.example/mtca/internal/writebuffer"
)

// maxCachedIdentifiers covers several seconds of orders at a shard's highest rate.
const maxCachedIdentifiers = 1 << 16

// storedOrder is the decoded form of all the keys of one order.
type storedOrder struct {
	order shardapi.Order
	// validations is indexed by identifier. The element of a reused authorization is unused.
	validations  []validationRecord
	finalization shardapi.Finalization
}

// orderCache holds recently used orders, so that an order in progress costs no database read.
// Whoever changes a storedOrder writes the same change to the database, and loads no other
// order in between. The contents never influence the result of a command.
type orderCache struct {
	orders          map[shardapi.OrderID]*storedOrder
	queue           []shardapi.OrderID // the keys of orders, oldest insertion first
	identifierCount int
	// Every stored order with an ID above highestUncached is in orders.
	highestUncached shardapi.OrderID
	// loadNumbers identifies the reads in progress off the loop. Each is canceled once a command may change its order.
	loadNumbers map[shardapi.OrderID]uint64
	loadCount   uint64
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
	for c.identifierCount > maxCachedIdentifiers {
		oldest := c.queue[0]
		c.queue = c.queue[1:]
		c.identifierCount -= len(c.orders[oldest].validations)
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

// coversWithSources is covers for id and for the orders whose authorizations it reuses.
func (c *orderCache) coversWithSources(id shardapi.OrderID) bool {
	if stored := c.orders[id]; stored != nil {
		return len(c.listUncachedSources(&stored.order)) == 0
	}
	return c.covers(id)
}

// listUncachedSources returns the orders whose authorizations order reuses, and for which get needs a database read.
func (c *orderCache) listUncachedSources(order *shardapi.Order) (ids []shardapi.OrderID) {
	for _, reused := range order.Reused {
		if reused != (shardapi.AuthorizationID{}) && !c.covers(reused.Order) && !slices.Contains(ids, reused.Order) {
			ids = append(ids, reused.Order)
		}
	}
	return ids
}

// orderLoad is a read of an uncached order off the loop.
type orderLoad struct {
	id     shardapi.OrderID
	number uint64
	stored *storedOrder // the result
}

func (c *orderCache) startLoad(id shardapi.OrderID) orderLoad {
	if c.loadNumbers[id] == 0 {
		c.loadCount++
		c.loadNumbers[id] = c.loadCount
	}
	return orderLoad{id: id, number: c.loadNumbers[id]}
}

// finishLoad adds the result of load, unless that may be outdated.
func (c *orderCache) finishLoad(load orderLoad) {
	if c.loadNumbers[load.id] != load.number {
		return
	}
	if delete(c.loadNumbers, load.id); load.stored != nil {
		c.insert(load.stored)
	}
}

// get returns the order with id, or nil. The zero cache keeps nothing.
func (c *orderCache) get(reader writebuffer.Reader, id shardapi.OrderID) (*storedOrder, error) {
	if c.orders == nil {
		return readOrder(reader, id)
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
