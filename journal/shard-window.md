# A window for each shard

## Problem
With a shard as the bottleneck, twice its capacity delivered 2 to 9% of it, and [an outage left it collapsed](fixes/overload/shard-collapsed.md). The back pressure that existed could not work: only a successful order reported congestion,
only for the event loop, and to one budget that all shards shared and that regrew within milliseconds.

## Options
The model is `internal/admission/window_test.go`: a backend for 200 orders/s that serves calls in order, with six calls per order and a timeout of 3 s.

| Option | Result |
|---|---|
| Repair the shared budget | Not built. One slow shard would reject the orders of all. |
| Reject a new order while an earlier one has waited 400 ms (the tester's trial) | 67% of the peak on real processes. It rejects during every failover, and certbot exits at its first rejection. |
| A window on the first call of an order, changed by up to a factor of 2 in each round trip | Both scripts passed, but the real delivered rate swung between 475 and 1,521/s. In the model the size cycled between 7 and 440 every 10 s, and the latency between 50 and 1,340 ms. |
| **The same window, changed by the ratio of the delays in 3 s** | The model settles at 80 calls and 400 ms within 5 s, at the full capacity. |
| A window on all calls to a shard | Not built. It has no lag, but finalizations are long polls, so an outage of the log would fill it. |

**I expected a window to need fast adjustment.** It needs the opposite. The rate is the size divided by the latency, so a fixed window already reacts at once. Five of an order's six calls follow its admission by up to six round trips,
and a controller that is faster than that lag overshoots sixfold.

## The queue
My first version shortened the wait to 0.5 s in a lasting overload. A small client beside a flood then lost 24 of 150 orders, because the window frees its slots in bursts. A short queue, from which the largest client is displaced,
loses none, and rejects sooner.

## The baseline
A fixed target would starve a shard whose calls take over 400 ms without any queue, such as one with only slow disks. The lowest recent latency is the usual baseline, but it creeps up in a lasting overload. So the baseline rises only when the
window is at its minimum, and decays while orders are rejected.

My first version shrank whenever calls were slow. An independent test (model-labelled) then got 579 of 2,368 orders rejected at 60/s, with disks that took 330 ms. A window that delays no call sees a shard that completes all
it is offered, so it now keeps its size.

## Costs
- If all replicas of a shard become that slow while a frontend has over 64 new orders in progress there, the window shrinks for about 15 s and regrows for 7, and rejects orders meanwhile. In the model with 800 ms it then limits nothing.
- An order that waits for the window during an outage is rejected after 4.5 s, instead of 5.5 s.
- A slow sequencer or mirror quorum does not show in these calls. It is limited only by the backlog's age of 75 s.
- The window keeps an overloaded shard at 400 ms per call, which makes a client that validates 10 names in turn late.

## Learning the baseline sooner
A later attempt took a latency that stays within 6% while the window shrinks by 30% for the baseline. Orders on time in 65 s of the model, with Poisson arrivals and a capacity of 200/s:

| Case | Unchanged | With that rule |
|---|---|---|
| One frontend at 100/s; every call takes 800 ms | 5,270, and 1,118 rejected | 6,368, and none rejected |
| The same, but 600 to 1,000 ms | 5,083 | 5,163 |
| 8 frontends at twice the capacity | **13,432** | **5,845** |
| 8 frontends at five times | 11,977 | 3,959 |

It helps only if the latency has no noise. And one frontend's share of a queue is too small to move its latency, so under overload the rule takes the queue for the baseline. It was dropped. A fix needs the shard to report how much of a call was queueing, also for its disk.

With 32 frontends on that capacity, both variants delivered at most a third of it, because the smallest windows together exceed it. That is a shard at about 5% of its usual speed.
