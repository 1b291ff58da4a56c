# A step of all clocks reset the rate limits

**Found by** an independent test of the core (model-labelled). All wall clocks were 8 days ahead for 5 s, and a full domain had its whole allowance again.

**Cause.** Counters expired by the shard's wall time alone.

**Fix.** Each replica extends the shard's time by its monotonic clock. The leader's time command states by how much it exceeds that, and the counters skip this step. After a restart, 2 hours
count as elapsed, because an idle shard commits its time only once an hour. The running time of the retention periods was not used: it loses up to an hour at each restart, after which
a client would be rejected again at its `Retry-After`.

**Cost.** A whole shard's downtime beyond 2 hours delays the end of its limits. Nodes that restart with a wrong clock can still take 2 hours off them.

**Test.** `TestCountersExpireOnlyInRunningTime`.
