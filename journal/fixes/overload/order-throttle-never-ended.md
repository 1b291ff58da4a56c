# The throttle for a slow log never ended

**Found by** an independent test of the speed changes (model-labelled). 60% of 500 orders/s failed their challenge, and the mirrors' links were slow for 45 s. 45 s after that, 52 of 3,000 valid orders were issued, and the rate still fell.

**Cause.** [The throttle](../../log-backpressure.md) admitted at most twice the rate of certifications. On a healthy log that rate is the admitted one times the share that is finalized, so below a half it decayed to 1 order/s.
Its own rejections kept it from ending. The model that it was designed with finalized every order.

**Fix.** While the backlog is short, the admitted rate doubles from its own last value. An empty backlog ends the throttle, since no further certification may come.

**Considered.** Removing the throttle, whose measured gain is small and which had already rejected orders in a failover. It stays, because without it a log that remains slow delivers nothing.

The same test showed that [repeated stalls started the throttle](throttle-mistook-stalls-for-load.md).

**Test.** `TestThrottleEndsAlthoughMostOrdersAreNeverFinalized`.
