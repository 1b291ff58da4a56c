package admission

import (
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

type funcWaiter func(admitted bool)

func (f funcWaiter) Resume(admitted bool) { f(admitted) }

func TestIdentityIsTheAddressOrItsIPv6Prefix(t *testing.T) {
	identify := func(text string) Client { return IdentifyAddress(netip.MustParseAddr(text)) }
	for pair, expected := range map[[2]string]bool{
		{"192.0.2.1", "::ffff:192.0.2.1"}: true, {"2001:db8:1::1", "2001:db8:1:ffff::2"}: true,
		{"192.0.2.1", "192.0.2.2"}: false, {"2001:db8:1::1", "2001:db8:2::1"}: false, {"192.0.2.1", "ffff:c000:201::"}: false,
	} {
		if actual := identify(pair[0]) == identify(pair[1]); actual != expected {
			t.Errorf("%v are one client: %v, expected %v", pair, actual, expected)
		}
	}
}

func TestPoolEvictsTheOldestReservationOfTheLargestNetwork(t *testing.T) {
	pool := NewPool[int](100)
	holdings := make([]Holding[int], 10)
	for index := range holdings { // Each account is smaller than the other network.
		holdings[index] = Holding[int]{Client: Client{Network: 1, Account: uint64(index % 5)}, Owner: index}
		if evicted := pool.Resize(&holdings[index], 10); evicted != nil {
			t.Fatalf("evicted %v below the capacity", evicted)
		}
	}
	other := &Holding[int]{Client: Client{Network: 2}, Owner: -1}
	if evicted := slices.Sorted(slices.Values(pool.Resize(other, 50))); !slices.Equal(evicted, []int{0, 1, 2, 3, 4}) {
		t.Errorf("evicted %v, expected the older holding of each account", evicted)
	}
	if evicted := pool.Resize(&holdings[0], 10); evicted != nil {
		t.Errorf("an evicted holding evicted %v", evicted)
	}
	if evicted := pool.Resize(other, 51); !slices.Equal(evicted, []int{-1}) {
		t.Errorf("evicted %v, expected the holding that became the largest", evicted)
	}
	for index := range holdings {
		pool.Resize(&holdings[index], 0)
	}
	if pool.root.size != 0 || !pool.root.isEmpty() {
		t.Errorf("the released pool has the size %d and %d networks", pool.root.size, len(pool.root.children))
	}
}

func TestQueueGivesEqualCostToNetworksAndThenToAccounts(t *testing.T) {
	queue, now := NewQueue(), time.Now()
	costs := map[Client]int64{{1, 0}: 1000, {2, 1}: 10, {2, 2}: 70}
	for account := range uint64(100) {
		costs[Client{3, account}] = 10
	}
	for client, cost := range costs {
		for range 3 {
			queue.Push(Item{Client: client, Cost: cost, Size: 1, StartTime: now}, 1000)
		}
	}
	served, total := map[Client]float64{}, 0.0
	for range 100_000 {
		item := queue.Pop(now)
		queue.Push(item, 1000)
		served[item.Client], total = served[item.Client]+float64(item.Cost), total+float64(item.Cost)
	}
	for client, expected := range map[Client]float64{{1, 0}: 1.0 / 3, {2, 1}: 1.0 / 6, {2, 2}: 1.0 / 6, {3, 7}: 1.0 / 300} {
		if share := served[client] / total; share < 0.95*expected || share > 1.05*expected {
			t.Errorf("client %v got %.4f of the cost, expected %.4f", client, share, expected)
		}
	}
}

func TestFullQueueDisplacesTheLargestClient(t *testing.T) {
	queue, rejected := NewQueue(), map[Client]int{}
	push := func(client Client) bool {
		return queue.Push(Item{Client: client, Cost: 1, Size: 1, Waiter: funcWaiter(func(bool) { rejected[client]++ })}, 10)
	}
	flooding := Client{1, 1}
	for push(flooding) {
	}
	if !push(Client{1, 2}) || !push(Client{2, 0}) || push(flooding) || rejected[flooding] != 2 || queue.Len() != 10 {
		t.Errorf("rejected %v with %d items left, expected 2 of the flooding account and 10", rejected, queue.Len())
	}
}

func TestStaleQueueServesTheNewestFirst(t *testing.T) {
	for name, test := range map[string]struct {
		networks      []uint64 // of the items of the first 4 s
		expectedStart time.Duration
	}{
		"one network":                {[]uint64{9, 9, 9, 9}, 5 * time.Second},
		"many networks":              {[]uint64{1, 2, 3, 4}, 5 * time.Second},
		"only a large one is behind": {[]uint64{1, 1, 1, 1}, 4 * time.Second},
	} {
		queue, start := NewQueue(), time.Now()
		push := func(network uint64, seconds int) {
			cost := []int64{10, 20, 30, 40, 1, 2}[seconds] // Distinct turns make the order definite.
			queue.Push(Item{Client: Client{Network: network}, Cost: cost, Size: 1, StartTime: start.Add(time.Duration(seconds) * time.Second)}, 10)
		}
		for seconds, network := range test.networks {
			push(network, seconds)
		}
		queue.Pop(start.Add(4 * time.Second))
		push(max(test.networks[0], 8), 4)
		push(9, 5)
		if actual := queue.Pop(start.Add(5 * time.Second)).StartTime.Sub(start); actual != test.expectedStart {
			t.Errorf("%s: served the item that arrived after %v, expected %v", name, actual, test.expectedStart)
		}
	}
}

func TestQueueResumesEveryItemOnce(t *testing.T) {
	queue, now, random, openCount := NewQueue(), time.Now(), rand.New(rand.NewPCG(1, 2)), 0
	waiter := funcWaiter(func(bool) { openCount-- })
	for range 50_000 {
		now = now.Add(time.Duration(random.IntN(50)) * time.Millisecond)
		item := Item{Client: Client{random.Uint64N(8), random.Uint64N(4)}, Cost: 1 + random.Int64N(100), Size: 1 + random.Int64N(5), StartTime: now, Waiter: waiter}
		if queue.Push(item, 100) {
			openCount++
		}
		if queue.Len() > 0 && random.IntN(3) == 0 {
			queue.Pop(now).Waiter.Resume(true)
		}
		queue.RejectBefore(now.Add(-3 * time.Second))
		if queue.Len() != openCount || queue.root.size > 100 {
			t.Fatalf("%d items of size %d, expected %d and at most 100", queue.Len(), queue.root.size, openCount)
		}
	}
	if queue.RejectBefore(now); !queue.root.isEmpty() || queue.root.size != 0 {
		t.Errorf("the empty queue has %d networks and the size %d", len(queue.root.children), queue.root.size)
	}
}

func TestSemaphoreServesAnotherClientFirstAndTimesOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		semaphore, results := NewSemaphore(1, 10, time.Second), make(chan uint64, 10)
		semaphore.Acquire(Client{}, 1)
		for _, network := range []uint64{1, 1, 1, 1, 2} {
			go func() {
				if !semaphore.Acquire(Client{Network: network}, 1) {
					network = 0
				}
				results <- network
			}()
			synctest.Wait()
		}
		semaphore.Release()
		semaphore.Release()
		start := time.Now()
		if sum := <-results + <-results + <-results + <-results + <-results; sum != 1+2 || time.Since(start) != time.Second {
			t.Errorf("the admitted networks sum to %d after %v, expected one turn each and a timeout after 1s", sum, time.Since(start))
		}
	})
}

func TestSlotsLeaveRoomForOtherAccountsAndNetworks(t *testing.T) {
	slots := NewSlots(8100)
	fill := func(network, accountCount uint64) (acquired []Slot) {
		for index := range uint64(20_000) {
			if slot, ok := slots.Acquire(Client{network, index % accountCount}, 1); ok {
				acquired = append(acquired, slot)
			}
		}
		return acquired
	}
	acquired := fill(1, 1)
	if len(acquired) != 6400 || slots.HasRoom(Client{1, 0}) || !slots.HasRoom(Client{1, 1}) {
		t.Errorf("one account has %d slots, expected 6,400 and room only for others", len(acquired))
	}
	if acquired = append(acquired, fill(1, 1000)...); len(acquired) > 7200 || !slots.HasRoom(Client{2, 0}) {
		t.Errorf("one network has %d slots, expected at most 7,200 and room for others", len(acquired))
	}
	for _, slot := range acquired {
		slot.Release()
	}
	if slots.total.Load() != 0 {
		t.Errorf("%d slots are taken after all were released", slots.total.Load())
	}
}
