# The admitted orders of a stalled shard expired during a test

**Found by** CI under the race detector. `TestSlowShardRejectsOnlyItsOwnNewOrders` took 9.7 s, and none of its admitted orders was stored after the shard had resumed.

**Cause,** by reading. The test obtained a whole certificate from the other shard before it ended the stall. The admitted orders have deadlines in real time, and a node drops expired calls, as it should.

**First fix.** The test stalled the shard twice, so that no issuance preceded the orders that must be stored. The first stall still depended on real time.

**Fix.** The original test runs in a `testing/synctest` bubble, with its real shards and frontends (`runInVirtualTime`). It takes 0.1 s instead of 10, and all 64 admitted orders are stored.
