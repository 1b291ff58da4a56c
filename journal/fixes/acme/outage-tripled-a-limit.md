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

**Second attempt.** Each of the two second counters gets half of the count (`experiments/splitallowance`, a patch for commit 1ebb9e88). Under a limit of 2, the two outages then gave 4 certificates instead of 6.
But the same test failed with 503, because every single outage now has half of its documented allowance, and a limit of 1 cannot be divided. It was not kept.

No design has both properties. Let A have the counter, and let B fail first. If B's orders get a second allowance, and A fails as B returns, B cannot know whether that was used. Whatever it then grants exceeds twice the limit
in one case, and whatever it withholds is missing in the other. Copying the second counters after an outage would only shorten that interval.

**Test.** `TestDivertedOrderHasNoSeparateAllowanceOnceItsShardHasReturned`.
