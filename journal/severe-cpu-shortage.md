# A frontend that loses most of its CPU time

## The problem
In [a run on separate machines](storm-table-2.md#what-it-shows), a frontend whose host withheld 60 to 70% of its 8 cores delivered 2 to 173 renewals/s, and rejected steps of admitted orders.
It should deliver 85% of what its remaining CPU time allows. Two causes were in admission control. The first attempt changed nothing, and [the second](#the-second-attempt) ended the collapse, but does not reach 85%.
The system time is very likely [the growth of the heap](fixes/overload/heap-growth-stalled-frontends.md).

| Seconds of that run | User, system, withheld cores | Handshakes | New orders | Downloads | Rejected steps |
|---|---|---|---|---|---|
| 5 to 10 | 0.69, 0.92, 5.88 | 2,828 | 7 | 9 | 2,346 |
| 10 to 15 | 1.04, 1.15, 4.81 | 7,768 | 494 | 70 | 27 |
| 15 to 20 | 2.48, 0.90, 3.38 | 12,381 | 2,252 | 865 | 10 |

A healthy frontend has 0.4 handshakes for each certificate.

## The reproduction
bceba333 ran `mtca-sim load --dev --storm-mix --renewal-fraction 1 --rate 800 --no-retry --order-timeout 10s` on a population of 40,000, on a shared virtual machine. Its one frontend started on 6 cores, and then had 4 of its own.
For 15 s, SIGSTOP and SIGCONT let it run for 12 ms of every 100. The table has about the last 10 s of that; each value is one run, and the first two rows alternated. Before the shortage, it delivered 455 to 699 certificates per CPU second, and needed 1.3 cores.

| Variant | Certificates/s | Per CPU second | Handshakes/s | Requests without a response for 8 s |
|---|---|---|---|---|
| Unchanged | 21, 19, 34 | 65, 84, 90 | 328, 251, 310 | 0, 1,948, 0 |
| No minimum rate of handshakes | 59, 57, 31 | 237, 243, 90 | 154, 120, 219 | 0, 2, 0 |
| That minimum borrows at most a quarter of the budget | 32 | 141 | 161 | 0 |
| A minimum budget of 32 ms instead of 4 (last 6 s) | 1 | 4 | 279 | 5,601 |
| Unchanged, with 12 busy processes on each core instead of the signals | 57 | 217 | 202 | 477 |

No step of an admitted order was rejected in these runs.

## Cause 1: handshakes take the remaining time
A waiting request occupies its connection, so a pooled client opens another. While a pool's handshake waits, [256 a second for each CPU](overload-with-new-connections.md#pools) are admitted whatever the budget.
That rate, the burst of handshakes and the queues' lengths follow the CPU count at the start, not the time that the process gets. The handshakes are charged to the budget, whose debt then also delays the steps of admitted orders, which get 503 after 4 s.
Three of the four unchanged runs had periods of 5 s with over 150 handshakes/s and no new order.

The model of a frontend shows the same without a runtime, sockets or a kernel. It has 80% load with retries, and a shortage of 15 s. These are the delivered shares of the remaining capacity in the last 10 s:

| Remaining CPU time | 1/2 | 1/4 | 1/8 |
|---|---|---|---|
| Unchanged | 70% | **12%** | 4% |
| No minimum rate of handshakes | 71% | 34% | 17% |
| That minimum borrows at most a quarter of the budget | 71% | 23% | 9% |
| No minimum and no burst | 57% | 47% | 25% |
| Queues shortened by the shortage's known factor | 75% | 25% | 4% |
| The same, with no minimum and no burst | 63% | 50% | 30% |
| The same, with queues 8 times shorter again | 81% | 39% | 24% |

`TestKnownIssueHandshakesDisplaceOrdersInASevereCPUShortage` is the bold case. With a quarter of the time the load is 3.2 times the capacity, so the [cost of rejections](../docs/known-issues.md) limits every variant too.

## Cause 2: the host's pauses count as a queue
The budget falls while ticks are over 40 ms late. A pause of 88 ms makes them late however little is admitted, so the budget falls towards its minimum while the CPU is idle between the pauses.
One run each had the same signals, which leave up to 0.48 cores, and only 100 orders/s:

| Minimum budget | Cores used | Certificates/s | Rejected requests |
|---|---|---|---|
| 4 ms | 0.16 | 44 | 365 |
| 32 ms | 0.21 | 94 | 0 |

No test shows this cause, because the model's CPU slows down but never pauses.

## Unexplained: system time
Three intervals of 5 s on separate machines had 0.07, 0.00 and 0.50 cores of user time against 1.73, 2.56 and 2.72 of system time. So those busy cores were not available to the frontend's code.
Neither the signals nor the busy processes reproduce that: system time stayed below a third at 800/s.

- **First use of huge pages does not explain it at a calm host's cost.** On the local virtual machine, 2 MiB took 3.4 and 3.8 ms of CPU time on average, against 1.5 and 1.4 ms in small pages.
  The 120 MiB that one frontend gained in such an interval would take 0.2 s, not 13. Another spent 8.7 s in the kernel and gained 15 MiB. A host that is short of memory may be much slower; that was not measured.
- **Waiting in the kernel for a descheduled virtual CPU** remains possible. Neither imitation stops a CPU inside the kernel. `perf record -a -g` during such an interval would tell.

## The first decision
Nothing changed. No variant comes near 85%, and each has a cost:

- The minimum rate keeps pools from being reset after a shard's stall. Without it, two of three runs had 1,468 and 1,900 resets, against none.
- Limiting it to a quarter of the budget lowered the share of timely orders in `TestKnownIssueBacklogOfAnOutageMakesLaterOrdersLate` from at least 80% to 78%.
- The larger minimum budget removes cause 2, but had the worst run at 800/s.

The next thing to try is one estimate of the CPU time that the process really gets, from which the handshakes' minimum, the queues' lengths and the budget's minimum all follow.

## The second attempt
The reproduction above could not reject a step, because steps never waited while only one network did. With 8 or 32 source addresses, as behind several generators, it delivered nothing for seconds and rejected hundreds of steps.

A tick now gets the CPU time that the process has used. If a tick is late and that is less than half of its CPUs' time, the ratio is the *availability*. Unlike the kernel's steal time it also covers signals, quotas and other processes.

| Change | The model, with a quarter of the CPU time |
|---|---|
| None | 12% |
| The handshakes' minimum and the delay are multiplied by the availability, the delay by at least a third. That minimum causes no debt. Steps of a network with a reward never wait. | 32% |
| Also, handshakes have no burst and count three times while the mean availability is under 0.6 | 43% |

The first row's changes were not measured one by one. Renewal information now waits as long as other requests, 4 s instead of 2, because a client does not repeat it.
Charging nothing for the minimum lowered the timely orders after 30 s without a log from 86.9 to 84.8%, so it borrows up to half a tick.

One frontend had 2 cores, and ran for 15 ms of every 100 during 20 s. The versions alternated. Certificates/s are those of the last 15 s. It delivers about 600 per CPU second without a shortage.

| Machine, load | 5619172e: certificates/s | Rejected steps | Now: certificates/s | Rejected steps |
|---|---|---|---|---|
| 9% steal, 400/s | 34, 13, 14 | 2, 263, 246 | 108, 44, 57 | 0, 0, 0 |
| Busy, 500/s | 0, 6, 9 | About 400, 170, 35 | 98, 45, 127 | 0, 0, 0 |

With three frontends behind the generator's balancing at 900/s, of which one ran for 12 ms of every 100, 94.1 and 95.3% of all orders were on time before, and 96.3 and 98.0% now.
At 1.5 times the capacity from 65,536 addresses, in one simultaneous pair, the rejected steps fell from 8,556 to 114, and the delivered share rose from 75 to 107%; the measured capacities were 788 and 654/s.

**Costs.** Up to 1,900 connections were reset in such a shortage, against none. A network can spend its whole reward, up to 5 s for each CPU, on steps that go ahead of all other networks.

**Shorter queues were not built,** although they gain most in the model. A balancer that counts requests in progress sends more to a frontend that rejects sooner: on separate machines one got far more than its share once it did.

## What remains
- At 3 to 4 times its remaining capacity, a frontend delivered 35 to 80% of that. For each certificate it still performs up to 2 handshakes and about 5 renewal lookups, and rejects 3 to 9 orders.
- The steps of a network that has no certificate yet wait in their queue, and can be rejected. Their credit alone must not let them go ahead, because a client can save it for 10 minutes.
