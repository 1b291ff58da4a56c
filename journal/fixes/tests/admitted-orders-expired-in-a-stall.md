# The admitted orders of a stalled shard expired during a test

**Found by** CI under the race detector. `TestSlowShardRejectsOnlyItsOwnNewOrders` took 9.7 s, and none of its admitted orders was stored after the shard had resumed.

**Cause,** by reading. The test obtained a whole certificate from the other shard before it ended the stall. The admitted orders have deadlines in real time, and a node drops expired calls, as it should.

**Fix.** The test stalls the shard twice, with the same assertions. The first stall ends at the first rejection, and its orders must be stored. The second contains the other shard's issuance.
It still depends on real time for the first, but no longer on the duration of an issuance.
