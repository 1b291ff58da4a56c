# One outage allowed three times a limit

**Found by** an independent test of orders and rate limits (model-labelled). Diverted orders were finalized during the outage of the domain's shard, and more after it: 9 certificates under a limit of 3.

**Cause.** The second allowance was on another shard during the outage. Afterwards a diverted order used the one on the domain's own shard, which was empty.

**Fix.** A finalization uses the second allowance only while the shard that its names select is down. Otherwise it [asks those shards](failover-charged-renewals.md).

**What remains.** Outages of two different shards can each have a second allowance. With shards A and B, B counts while A is down. If B fails as A returns, A cannot learn that count. To stay
within twice the limit it would have to refuse B's renewals, or charge them to the usual allowance. Counting on every working shard narrows the gap from 3 shards on without closing it, and
multiplies the writes during an outage, so it was not built.

**Attempt.** With [provisional charges](failover-charged-renewals.md), one line makes diverted orders use the usual allowance too. That keeps every sequence of single outages within twice the limit, and the test of this issue passed.
But `TestOrdersThatAvoidTheirShardHaveASeparateAllowance` failed with 503: one dead shard then stops orders that the third release accepted. A provider's diverted renewals would fill its 300 orders within seconds, and stop its new names on all
other shards. It was not kept.

No design has both properties. Let A have the counter, and let B fail first. If B's orders get a second allowance, and A fails as B returns, B cannot know whether that was used. It must either reject every order that A counts, or grant a third.

**Test.** `TestDivertedOrderHasNoSeparateAllowanceOnceItsShardHasReturned`.
