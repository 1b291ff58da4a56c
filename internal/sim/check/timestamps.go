package check

import (
	"fmt"
	"time"

	"heliotrope.example/mtca/internal/sim/history"
)

const (
	// clockTolerance covers the difference between the clocks of a recording machine and a node.
	clockTolerance = history.Time(time.Minute / time.Microsecond)
	// backdating is the time from notBefore to the finalization (docs/reference/certificate-profile.md).
	backdating = history.Time(time.Hour / time.Microsecond)
)

// checkSigningTime has no lower bound, because an earlier signature can be sent again.
func (c *checker) checkSigningTime(exchange *history.MirrorExchange, signed *signedCheckpoint) {
	var err error
	if timestamp := history.Time(time.Unix(signed.latestTimestamp, 0).UnixMicro()); timestamp > exchange.Call.End+clockTolerance {
		err = fmt.Errorf("%s to %s at %v: size %d has the timestamp %v", exchange.Endpoint, exchange.Mirror, exchange.Call.End, signed.N, timestamp)
	}
	c.summary.addCase(Timestamps, err)
}

func (c *checker) checkNotBefore(order *orderState, found leaf) {
	if order.end == 0 {
		return
	}
	var err error
	if found.notBefore > order.end+clockTolerance || found.notBefore < order.start-backdating-clockTolerance {
		err = fmt.Errorf("serial %v has notBefore %v, but was ordered at %v", found.serial, found.notBefore, order.start)
	}
	c.summary.addCase(Timestamps, err)
}
