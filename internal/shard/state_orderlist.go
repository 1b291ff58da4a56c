package shard

import (
	"bytes"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/shard/shardapi"
)

const (
	// listPageSize is the number of orders that one ListOrders call examines.
	listPageSize = 500
	// partitionSize is the number of finalized orders after which tableAccountOrders starts a partition.
	// Compaction then no longer rewrites the earlier ones, and a listing needs one more seek.
	partitionSize = 1 << 18
)

// indexOrder adds order to the list of its account.
func (s *state) indexOrder(batch *pebble.Batch, order *shardapi.Order) error {
	finalizedCount, _ := s.countEntries()
	prefix := makePartitionKey(toDay(order.ID.CreatedAt()), uint32(finalizedCount/partitionSize))
	return batch.Set(appendAccountOrder(prefix, order.Account, order.ID), nil, nil)
}

// findOrderIDs returns the lowest listPageSize IDs that request asks for, from firstDay on.
func findOrderIDs(reader pebble.Reader, firstDay uint32, request *shardapi.ListOrdersRequest) ([]shardapi.OrderID, error) {
	iterator, err := reader.NewIter(&pebble.IterOptions{UpperBound: []byte{tableAccountOrders + 1}})
	if err != nil {
		return nil, err
	}
	var ids []shardapi.OrderID
	last := shardapi.OrderID(bytes.Repeat([]byte{0xff}, len(request.After))) // No higher ID belongs to the page.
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
		// The partitions of a day overlap, because orders do not arrive in the order of their IDs.
		slices.SortFunc(ids, func(x, y shardapi.OrderID) int { return bytes.Compare(x[:], y[:]) })
		if len(ids) >= listPageSize {
			ids, last = ids[:listPageSize], ids[listPageSize-1]
		}
		next = makePartitionKey(day, partition+1)
	}
	return ids, iterator.Close()
}

func (s *state) listOrders(reader pebble.Reader, now time.Time, request *shardapi.ListOrdersRequest) (*shardapi.ListOrdersReply, error) {
	ids, err := findOrderIDs(reader, max(toDay(request.After.CreatedAt()), toDay(now.Add(-shardapi.OrderRetention))), request)
	if err != nil {
		return nil, err
	}
	var reply shardapi.ListOrdersReply
	if len(ids) == listPageSize {
		reply.Last = &ids[listPageSize-1]
	}
	for _, id := range ids {
		current, err := s.getOrderState(reader, id)
		if err != nil {
			return nil, err
		}
		if current != nil && current.CurrentStatus() != acme.StatusInvalid {
			reply.Orders = append(reply.Orders, id)
		}
	}
	return &reply, nil
}
