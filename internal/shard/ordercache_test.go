package shard

import (
	"testing"
	"time"

	"heliotrope.example/mtca/internal/shard/shardapi"
)

func TestOrderCacheSizeFollowsTheRate(t *testing.T) {
	for _, test := range []struct{ rate, expectedCount int }{
		{100, minCachedIdentifiers}, {2000, 2000 * (maxCachedSeconds + 1)}, {10_000, maxCachedIdentifiers},
	} {
		cache := newOrderCache(shardapi.OrderID{})
		for i := range 100_000 {
			id := shardapi.NewOrderID(0, time.Unix(int64(1+i/test.rate), 0))
			cache.insert(&storedOrder{order: shardapi.Order{ID: id}, validations: make([]validationRecord, 1)})
		}
		if len(cache.orders) != test.expectedCount {
			t.Errorf("%d orders/s leave %d in the cache, expected %d", test.rate, len(cache.orders), test.expectedCount)
		}
	}
}
