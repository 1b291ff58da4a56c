package shard

import (
	"bytes"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/shard/shardapi"
	"heliotrope.example/mtca/internal/writebuffer"
)

const (
	// listPageSize is the number of orders that one ListOrders call examines.
	listPageSize = 500
	// partitionSize is the number of finalized orders after which tableAccountOrders starts a partition.
	// Compaction then no longer rewrites the earlier ones, and a listing needs one more seek.
	partitionSize = 1 << 16
)

// indexOrder adds order to the list of its account.
func (s *state) indexOrder(buffer *writebuffer.Buffer, order *shardapi.Order) {
	finalizedCount, _ := s.countEntries()
	prefix := makePartitionKey(toDay(order.ID.CreatedAt()), uint32(finalizedCount/partitionSize))
	buffer.Set(appendAccountOrder(prefix, order.Account, order.ID), nil)
}

// findOrderIDs returns the lowest listPageSize IDs that request asks for, from firstDay on.
func findOrderIDs(view writebuffer.View, firstDay uint32, request *shardapi.ListOrdersRequest) ([]shardapi.OrderID, error) {
	iterator, err := view.Flushed.NewIter(&pebble.IterOptions{UpperBound: []byte{tableAccountOrders + 1}})
	if err != nil {
		return nil, err
	}
	var ids []shardapi.OrderID
	last := shardapi.OrderID(bytes.Repeat([]byte{0xff}, len(request.After))) // No higher ID belongs to the page.
	trimPage := func() {
		slices.SortFunc(ids, compareOrderIDs)
		if ids = slices.Compact(ids); len(ids) >= listPageSize {
			ids, last = ids[:listPageSize], ids[listPageSize-1]
		}
	}
	view.VisitBufferedKeys(tableAccountOrders, func(key []byte) {
		if day, account, id := parseAccountOrderKey(key); account == request.Account && day >= firstDay && compareOrderIDs(id, request.After) > 0 {
			ids = append(ids, id)
		}
	})
	trimPage()
	for next := makePartitionKey(firstDay, 0); iterator.SeekGE(next); {
		day, partition := parsePartitionKey(iterator.Key())
		lower := append(appendAccountOrder(makePartitionKey(day, partition), request.Account, request.After), 0)
		upper := appendAccountOrder(makePartitionKey(day, partition), request.Account, last)
		valid := iterator.SeekGE(lower)
		for count := 0; valid && count < listPageSize && bytes.Compare(iterator.Key(), upper) < 0; count++ {
			ids = append(ids, shardapi.OrderID(iterator.Key()[len(upper)-len(last):]))
			valid = iterator.Next()
		}
		if iterator.Error() != nil { // The next seek would clear it.
			break
		}
		trimPage() // The partitions of a day overlap, because orders do not arrive in the order of their IDs.
		next = makePartitionKey(day, partition+1)
	}
	return ids, iterator.Close()
}

// listOrders requires a view off the loop.
func (v orderView) listOrders(request *shardapi.ListOrdersRequest) (_ *shardapi.ListOrdersReply, err error) {
	var reply shardapi.ListOrdersReply
	reply.Last, err = v.visitOrders(request, func(current *shardapi.OrderState) {
		if current.CurrentStatus() != acme.StatusInvalid {
			reply.Orders = append(reply.Orders, current.Order.ID)
		}
	})
	return &reply, err
}

// visitOrders calls visit with one page of orders, and returns the last ID of a full page.
func (v orderView) visitOrders(request *shardapi.ListOrdersRequest, visit func(*shardapi.OrderState)) (last *shardapi.OrderID, _ error) {
	ids, err := findOrderIDs(v.reader.(writebuffer.View), max(toDay(request.After.CreatedAt()), toDay(v.metadata.getTime().Add(-shardapi.OrderRetention))), request)
	if err != nil {
		return nil, err
	}
	if len(ids) == listPageSize {
		last = &ids[listPageSize-1]
	}
	for _, id := range ids {
		current, err := v.getOrderState(id, v.metadata.getTime())
		if err != nil {
			return nil, err
		}
		if current != nil {
			visit(current)
		}
	}
	return last, nil
}
