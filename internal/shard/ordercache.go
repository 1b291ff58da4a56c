package shard

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"heliotrope.example/mtca/internal/shard/shardapi"
	"heliotrope.example/mtca/internal/writebuffer"
)

const (
	// maxCachedIdentifiers covers several seconds of orders at a shard's highest rate.
	maxCachedIdentifiers = 1 << 16
	// Beyond minCachedIdentifiers, an order stays for maxCachedSeconds, in which nearly all finish. The cache is most of
	// what a garbage collection scans (journal/timers.md).
	minCachedIdentifiers = 1 << 13
	maxCachedSeconds     = 10
)

// storedOrder is the decoded form of all the keys of one order.
type storedOrder struct {
	order shardapi.Order
	// validations is indexed by identifier. The element of a reused authorization is unused.
	validations  []validationRecord
	finalization shardapi.Finalization
	replacement  shardapi.OrderID
}

// orderCache holds recently used orders, so that an order in progress costs no database read.
// Whoever changes a storedOrder writes the same change to the database, and loads no other
// order in between. The contents never influence the result of a command.
type orderCache struct {
	orders          map[shardapi.OrderID]*storedOrder
	queue           []insertion // the keys of orders, oldest first
	newestTime      int64       // the latest creation time of an inserted order, in Unix seconds
	identifierCount int
	// Every stored order with an ID above highestUncached is in orders.
	highestUncached shardapi.OrderID
	// prefetches holds the latest read off the loop of each order that has not been in the cache since that read
	// started, and so has not changed.
	prefetches map[shardapi.OrderID]*prefetch
}

type insertion struct {
	id   shardapi.OrderID
	time int64 // newestTime at the insertion
}

// prefetch is a read of one order for the cache.
type prefetch struct {
	id     shardapi.OrderID
	stored *storedOrder
}

func newOrderCache(highestStored shardapi.OrderID) orderCache {
	return orderCache{
		orders: make(map[shardapi.OrderID]*storedOrder), highestUncached: highestStored, prefetches: make(map[shardapi.OrderID]*prefetch),
	}
}

func (c *orderCache) evictAll() {
	clear(c.prefetches)
	for len(c.queue) > 0 {
		c.evictOldest()
	}
}

func (c *orderCache) evictOldest() {
	oldest := c.queue[0].id
	c.queue = c.queue[1:]
	c.identifierCount -= len(c.orders[oldest].validations)
	delete(c.orders, oldest)
	if compareOrderIDs(oldest, c.highestUncached) > 0 {
		c.highestUncached = oldest
	}
}

func (c *orderCache) insert(stored *storedOrder) {
	delete(c.prefetches, stored.order.ID)
	c.identifierCount += len(stored.validations)
	c.newestTime = max(c.newestTime, stored.order.ID.CreatedAt().Unix())
	for c.identifierCount > maxCachedIdentifiers ||
		c.identifierCount > minCachedIdentifiers && c.newestTime-c.queue[0].time > maxCachedSeconds {
		c.evictOldest()
	}
	c.orders[stored.order.ID] = stored
	c.queue = append(c.queue, insertion{stored.order.ID, c.newestTime})
}

// startPrefetches returns a read for each of ids that is not covered. Adjacent equal IDs share one.
func (c *orderCache) startPrefetches(ids []shardapi.OrderID) (reads []*prefetch) {
	for _, id := range slices.Compact(ids) {
		if id != (shardapi.OrderID{}) && !c.covers(id) {
			c.prefetches[id] = &prefetch{id: id}
			reads = append(reads, c.prefetches[id])
		}
	}
	return reads
}

// finishPrefetches caches the results of reads, except those that may be outdated.
func (c *orderCache) finishPrefetches(reads []*prefetch) {
	for _, read := range reads {
		if c.prefetches[read.id] != read {
			continue
		}
		delete(c.prefetches, read.id)
		if read.stored != nil {
			c.insert(read.stored)
		}
	}
}

// findHighestID returns an upper bound of the IDs of all stored orders.
func (c *orderCache) findHighestID() shardapi.OrderID {
	highest := c.highestUncached
	for _, inserted := range c.queue {
		if compareOrderIDs(inserted.id, highest) > 0 {
			highest = inserted.id
		}
	}
	return highest
}

func compareOrderIDs(x, y shardapi.OrderID) int { return bytes.Compare(x[:], y[:]) }

// covers reports whether get needs no database read for id.
func (c *orderCache) covers(id shardapi.OrderID) bool {
	return compareOrderIDs(id, c.highestUncached) > 0 || c.orders[id] != nil
}

// coversWithSources is covers for the order id and for the orders whose authorizations it reuses.
func (c *orderCache) coversWithSources(id shardapi.OrderID) bool {
	if stored := c.orders[id]; stored != nil {
		return !slices.ContainsFunc(stored.order.Reused, func(reused shardapi.AuthorizationID) bool {
			return reused != shardapi.AuthorizationID{} && !c.covers(reused.Order)
		})
	}
	return c.covers(id)
}

// get returns the order with id, or nil.
func (c *orderCache) get(reader writebuffer.Reader, id shardapi.OrderID) (*storedOrder, error) {
	if stored := c.orders[id]; stored != nil || c.covers(id) {
		return stored, nil
	}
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
	case partReplacement:
		_, err = o.replacement.UnmarshalMsg(value)
	}
	return err
}
