# A longer path to the resolver limited orders for good

**Found by** an independent test of the fixes (model-labelled), ten minutes after [the limit](resolver-overload-collapse.md) was added. Once the resolver's round trip had risen by 350 ms, 85 to 90% of 170 new orders a second got 503, without end.

**Cause.** The baseline was the lowest latency since the start. I had tested a resolver that is distant from the start, but none that becomes so. The shards' [window](../../shard-window.md) has a rule for this, which I had read and left out.

**Fix.** The limit starts only if the lookups in progress keep growing, which a longer path does not cause. A delay that lasts for 30 s at the smallest limit becomes the baseline. The tester's script now issues every order.

**The first fix hid overloads.** It also took a delay without that growth for the baseline, after 5 s. Latencies are measured only up to 500 ms, so nothing could exceed the new baseline. On crowded cores the same tester saw the limit never start in 4 of 11 overloads.
Now only the smallest limit moves the baseline, a latency beyond the range always counts as high, and an interval without an answer no longer restarts the detection. My first test for that, with two clients of one resolver, passed without the change.

**The second fix made a pause look like an overload.** With the baseline fixed, the detection stayed armed behind a longer path, and one sample of a 2 s pause's backlog started the limit. Another independent test (model-labelled) lost 90% of its orders for 35 s.
After 5 s of a steady delay, the growth must now last for 3 s.

**What remains.** In the first 5 s of a delay, one sample of a backlog still starts the limit (`TestKnownIssueBriefBacklogAfterAPathChangeStartsTheLimit`). With tests on the same 3 cores, one run rejected 3,016 of 5,725 orders,
from the change of the path on and before any pause. The CPU shortage is the probable cause, since a run without those tests rejected none. Both runs required 5 s of growth instead of 3.
A later pause of 8 s starts it too (2,785 rejected orders in one run of the independent test), probably because its backlog lasts for over 3 s.

**A false start now ends sooner.** The 30 s outlast the backlogs of the resolvers' other clients. Such a backlog loses probes or delays them beyond 500 ms, so 3 s suffice if every probe is quicker. Only those resolvers get a new baseline.
One run of each on real processes, the overloads side by side:

| Case | Before | After |
|---|---|---|
| 350 ms more, then a pause of 8 s: rejected orders | 2,686, until the run ended 35 s later | 661 in about 11 s |
| An overload with a queue of 3 s: timely of the admitted orders in the last 20 s | 574 of 574 | 653 of 653 |
| The same with a queue of 0.4 s, which a probe can pass | 677 of 677 | 593 of 593 |
| That with two frontends | 604 of 604 | 677 of 684 |
| An overload behind 350 ms more | 630 of 630 | 826 of 826 |

Taking a steady delay for the baseline before any limit was rejected on paper: a full queue of 350 ms is steady too, and only a lower load tells the two apart.

**Cost.** If a path becomes 300 ms longer and the load then rises by half, most new orders are rejected for about 10 s, or for 35 s behind a round trip of 500 ms.

**Tests.** `TestLongerPathToTheResolverRejectsNoOrder`, `TestLimitEndsAlthoughThePathStaysLonger`, `TestLimitEndsSoonBehindAMeasurablePath`, `TestOverloadAfterASteadyDelayIsLimited`.
