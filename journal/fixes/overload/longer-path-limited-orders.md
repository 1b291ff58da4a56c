# A longer path to the resolver limited orders for good

**Found by** an independent test of the fixes (model-labelled), ten minutes after [the limit](resolver-overload-collapse.md) was added. Once the resolver's round trip had risen by 350 ms, 85 to 90% of 170 new orders a second got 503, without end.

**Cause.** The baseline was the lowest latency since the start. I had tested a resolver that is distant from the start, but none that becomes so. The shards' [window](../../shard-window.md) has a rule for this, which I had read and left out.

**Fix.** The limit starts only if the lookups in progress keep growing, which a longer path does not cause. A delay that lasts for 5 s without that growth, or at the smallest limit, becomes the baseline.
The tester's script now issues every order. The overload of the first fix gave 213/s, on a machine with five times more work than cores.

**Cost.** Latencies are measured up to 500 ms. So behind a path that is 200 ms or more long, no overload is noticed.

**Tests.** `TestLongerPathToTheResolverRejectsNoOrder`, `TestLimitEndsAlthoughThePathStaysLonger`.
