package chaos

import (
	"fmt"
	"path"
	"path/filepath"
	"time"

	"heliotrope.example/mtca/internal/shard/shardapi"
	"heliotrope.example/mtca/internal/sim/history"
)

const (
	orderLatencyTarget = 10 * time.Second
	// deadShardIndex is the shard that writeShardOutage kills.
	deadShardIndex = 3
)

// ShardOrders counts the correct orders of the accounts that one shard stores.
type ShardOrders struct {
	Count       int `json:"count"`
	OnTimeCount int `json:"on_time_count"`
}

// countOrdersByAccountShard reads the generator's history, which must be closed. The capacity measurement does not count.
func (r *runner) countOrdersByAccountShard() (map[uint16]ShardOrders, error) {
	counts := map[uint16]ShardOrders{}
	for record, err := range history.ReadFile(filepath.Join(r.getHistoryDirectory(), clientPartition+".history")) {
		if err != nil {
			return nil, err
		}
		order := record.Order
		if order == nil || order.MustFail || order.Flood || order.Scheduled < r.faults.ConvertTime(r.start) {
			continue
		}
		id, _ := shardapi.ParseAccountID(path.Base(r.generator.GetAccountURL(order.Account))) // An unregistered account counts for shard 0.
		shard := counts[id.Shard()]
		shard.Count++
		if order.Step == history.StepDone && order.Finished.Duration() <= orderLatencyTarget {
			shard.OnTimeCount++
		}
		counts[id.Shard()] = shard
	}
	return counts, nil
}

func writeShardOutage(w *scriptWriter) {
	w.addStep("kill shard-%d %s", deadShardIndex+1, chooseVersion(w, "2m", "8s"))
}

// writeCutOffFrontends breaks the links of one frontend to each kind of group, and then one link of each frontend.
func writeCutOffFrontends(w *scriptWriter) {
	duration := chooseVersion(w, "20s", "4s")
	for _, group := range chooseVersion(w, []string{"shard-1", "reader", "shard"}, []string{"shard-1"}) {
		w.addStep("pairwise-partition frontend-1,%s %s", group, duration)
	}
	w.addStep("pairwise-partition frontend-1,shard-1 %[1]s & pairwise-partition frontend-2,shard-2 %[1]s", duration)
}

func requireLatencyTargetWithReachableAccounts() criterion {
	return criterion{"99% of the orders whose account is reachable finish within 10s", true, func(r *Result) (bool, string) {
		var total ShardOrders
		for shard, orders := range r.OrdersByAccountShard {
			if shard != deadShardIndex {
				total.Count, total.OnTimeCount = total.Count+orders.Count, total.OnTimeCount+orders.OnTimeCount
			}
		}
		fraction := float64(total.OnTimeCount) / float64(total.Count)
		return fraction >= 0.99, fmt.Sprintf("%.3f%% of %d, beside %d of unreachable accounts",
			100*fraction, total.Count, r.OrdersByAccountShard[deadShardIndex].Count)
	}}
}
