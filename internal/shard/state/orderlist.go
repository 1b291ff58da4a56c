package state

import (
	"bytes"
	"cmp"
	"slices"
	"sync/atomic"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/api/shardapi"
	"heliotrope.example/mtca/internal/writebuffer"
)

const (
	// listPageSize is the number of orders that one ListOrders call examines.
	listPageSize = 500
	// partitionSize is the number of finalized orders after which tableAccountOrders starts a partition.
	// Compaction then no longer rewrites the earlier ones, and a listing needs one more seek.
	partitionSize = 1 << 18
	// An order is listed until maxListedAge. Neither it nor its span is deleted before then, so its outcome needs no check.
	maxListedAge = shardapi.OrderRetention - MaxTimeFreeze - MaxTimestampLead
)

// orderOutcome is the value of a key in tableAccountOrders, from which a listing knows most statuses without reading the
// orders. It only increases. An order that is finalized in a later partition has a key in both.
type orderOutcome byte

const (
	outcomeOpen      orderOutcome = iota // stored as an empty value; the order has the status
	outcomeSequenced                     // processing or valid
	outcomeFailed
)

type listedOrder struct {
	id      shardapi.OrderID
	outcome orderOutcome
}

// partition is a range of keys in tableAccountOrders.
type partition struct{ day, number uint32 }

func comparePartitions(x, y partition) int {
	return cmp.Or(cmp.Compare(x.day, y.day), cmp.Compare(x.number, y.number))
}

// partitionList contains the partitions that have keys, in ascending order. The slice is replaced, never modified.
type partitionList struct{ sorted atomic.Pointer[[]partition] }

func (l *partitionList) load(reader writebuffer.Reader) (err error) {
	var found []partition
	for next := new(partition); next != nil && err == nil; {
		lower := makePartitionKey(*next)
		next = nil
		err = reader.Scan(lower, []byte{tableAccountOrders + 1}, func(key, _ []byte) (bool, error) {
			first := parsePartitionKey(key)
			found, next = append(found, first), &partition{first.day, first.number + 1}
			return false, nil
		})
	}
	l.sorted.Store(&found)
	return err
}

// getAll may run off the loop.
func (l *partitionList) getAll() []partition { return *l.sorted.Load() }

func (l *partitionList) add(added partition) {
	if index, isFound := slices.BinarySearchFunc(l.getAll(), added, comparePartitions); !isFound {
		l.sorted.Store(new(slices.Insert(slices.Clone(l.getAll()), index, added)))
	}
}

func (l *partitionList) deleteBefore(batch *writebuffer.Buffer, day uint32) {
	batch.DeleteRange([]byte{tableAccountOrders}, makeNumberKey(tableAccountOrders, day))
	l.sorted.Store(new(slices.DeleteFunc(slices.Clone(l.getAll()), func(p partition) bool { return p.day < day })))
}

// indexOrder adds order to the list of its account.
func (t *OrderTable) indexOrder(batch *writebuffer.Buffer, order *shardapi.Order, outcome orderOutcome) {
	finalizedCount, _ := t.streams.CountEntries()
	current := partition{toDay(order.ID.CreatedAt()), uint32(finalizedCount / partitionSize)}
	t.partitions.add(current)
	var value []byte
	if outcome != outcomeOpen {
		value = []byte{byte(outcome)}
	}
	batch.Set(appendAccountOrder(makePartitionKey(current), order.Account, order.ID), value)
}

// indexOutcome follows a change of stored.finalization.
func (t *OrderTable) indexOutcome(batch *writebuffer.Buffer, stored *storedOrder) {
	switch stage := stored.finalization.Stage; {
	case t.metadata.Layout == nil:
	case stage == shardapi.FinalizationSequenced:
		t.indexOrder(batch, &stored.order, outcomeSequenced)
	case stage == shardapi.FinalizationFailed:
		t.indexOrder(batch, &stored.order, outcomeFailed)
	}
}

// findListedOrders returns the listPageSize orders of account with the lowest IDs above after.
func findListedOrders(reader writebuffer.Reader, partitions []partition, account shardapi.AccountID, after shardapi.OrderID) ([]listedOrder, error) {
	var page []listedOrder
	last := shardapi.OrderID(bytes.Repeat([]byte{0xff}, len(after))) // No higher ID belongs to the page.
	for _, searched := range partitions {
		if searched.day < toDay(after.CreatedAt()) || len(page) == listPageSize && searched.day > toDay(last.CreatedAt()) {
			continue
		}
		lower := append(appendAccountOrder(makePartitionKey(searched), account, after), 0)
		upper := append(appendAccountOrder(makePartitionKey(searched), account, last), 0)
		earlierCount := len(page)
		err := reader.Scan(lower, upper, func(key, value []byte) (bool, error) {
			found := listedOrder{id: shardapi.OrderID(key[len(key)-len(after):])}
			if len(value) > 0 {
				found.outcome = orderOutcome(value[0])
			}
			page = append(page, found)
			return len(page) < earlierCount+listPageSize, nil
		})
		if err != nil {
			return nil, err
		}
		if len(page) == earlierCount {
			continue
		}
		// The partitions of a day overlap, because orders do not arrive in the order of their IDs.
		slices.SortFunc(page, func(x, y listedOrder) int {
			return cmp.Or(bytes.Compare(x.id[:], y.id[:]), cmp.Compare(y.outcome, x.outcome))
		})
		if page = slices.CompactFunc(page, func(x, y listedOrder) bool { return x.id == y.id }); len(page) >= listPageSize {
			page, last = page[:listPageSize], page[listPageSize-1].id
		}
	}
	return page, nil
}

func (t *OrderTable) List(reader writebuffer.Reader, request *shardapi.ListOrdersRequest) (*shardapi.ListOrdersReply, error) {
	after := shardapi.FirstOrderID(t.shard, t.metadata.getTime().Add(-maxListedAge))
	if bytes.Compare(request.After[:], after[:]) > 0 {
		after = request.After
	}
	page, err := findListedOrders(reader, t.partitions.getAll(), request.Account, after)
	if err != nil {
		return nil, err
	}
	var reply shardapi.ListOrdersReply
	if len(page) == listPageSize {
		reply.Last = &page[listPageSize-1].id
	}
	for _, listed := range page {
		isListed := listed.outcome == outcomeSequenced
		if listed.outcome == outcomeOpen {
			current, err := t.GetState(reader, listed.id)
			if err != nil {
				return nil, err
			}
			isListed = current != nil && current.CurrentStatus() != acme.StatusInvalid
		}
		if isListed {
			reply.Orders = append(reply.Orders, listed.id)
		}
	}
	return &reply, nil
}
