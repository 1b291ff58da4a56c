package chaos

import (
	"fmt"
	"path"
	"sync/atomic"

	"heliotrope.example/mtca/internal/api/shardapi"
	"heliotrope.example/mtca/internal/sim/load"
)

// writeShardOutage kills the last of outageShardCount shards.
const outageShardCount, deadShardIndex = 4, 3

// ShardOutageOrders divides the correct orders by their relation to the shard that the scenario shard-outage kills.
type ShardOutageOrders struct {
	// That shard stores the account of UnreachableAccountCount orders.
	UnreachableAccountCount int64 `json:"unreachable_account_count"`
	// ReachableCount is the rest, of which OnTimeCount finished within 10 s.
	ReachableCount int64 `json:"reachable_count"`
	OnTimeCount    int64 `json:"on_time_count"`
	// These are the parts of those two counts that replace a certificate of that shard.
	DeadCertificateCount       int64 `json:"dead_certificate_count"`
	DeadCertificateOnTimeCount int64 `json:"dead_certificate_on_time_count"`
}

// addOrder may be called concurrently.
func (o *ShardOutageOrders) addOrder(order load.OrderResult) {
	if id, _ := shardapi.ParseAccountID(path.Base(order.AccountURL)); id.Shard() == deadShardIndex { // An unregistered account counts for shard 0.
		atomic.AddInt64(&o.UnreachableAccountCount, 1)
		return
	}
	countOrder := func(count, onTimeCount *int64) {
		atomic.AddInt64(count, 1)
		if order.IsOnTime {
			atomic.AddInt64(onTimeCount, 1)
		}
	}
	countOrder(&o.ReachableCount, &o.OnTimeCount)
	if order.RenewedIdentifier != nil && shardapi.PlaceByName(*order.RenewedIdentifier).SelectShard(outageShardCount) == deadShardIndex {
		countOrder(&o.DeadCertificateCount, &o.DeadCertificateOnTimeCount)
	}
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
		orders := r.ShardOutageOrders
		fraction := float64(orders.OnTimeCount) / float64(orders.ReachableCount)
		renewalCount, renewedCount := orders.DeadCertificateCount, orders.DeadCertificateOnTimeCount
		return fraction >= 0.99, fmt.Sprintf("%.3f%% of %d; %.3f%% without the %d renewals of the dead shard's certificates", 100*fraction,
			orders.ReachableCount, 100*float64(orders.OnTimeCount-renewedCount)/float64(orders.ReachableCount-renewalCount), renewalCount)
	}}
}
