package orders

import (
	"sync"
	"time"

	"heliotrope.example/mtca/internal/api/shardapi"
)

// clockReading is the time of a shard's leader in a reply that arrived at receiptTime.
type clockReading struct {
	leaderTime  shardapi.LeaderTime
	receiptTime time.Time
}

// convertTime returns a time that the leader's clock has reached at localTime, if the clock rates are within 10%.
func (r clockReading) convertTime(localTime time.Time) shardapi.LeaderTime {
	offset := localTime.Sub(r.receiptTime)
	r.leaderTime.Monotonic += offset - offset.Abs()/10
	return r.leaderTime
}

// leaderClocks contains the last clockReading of each shard.
type leaderClocks struct{ readings sync.Map }

func (c *leaderClocks) recordReading(shard uint16, leaderTime shardapi.LeaderTime) {
	c.readings.Store(shard, clockReading{leaderTime, time.Now()})
}

func (c *leaderClocks) getReading(shard uint16) clockReading {
	stored, _ := c.readings.Load(shard)
	reading, _ := stored.(clockReading)
	return reading
}

// readLeaderClock returns a recent reading for the shard of the order id.
func (f *finalizer) readLeaderClock(id shardapi.OrderID, timeout time.Duration) (clockReading, error) {
	if time.Since(f.leaderClocks.getReading(id.Shard()).receiptTime) >= shardapi.AccountLease {
		reply, err := shardapi.GetOrder.Call(f.view.GetShard(id.Shard()), &shardapi.OrderRequest{ID: id}, timeout)
		if err != nil {
			return clockReading{}, err
		}
		f.leaderClocks.recordReading(id.Shard(), reply.LeaderTime)
	}
	return f.leaderClocks.getReading(id.Shard()), nil
}
