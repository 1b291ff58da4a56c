# The batch period during a backlog

## Problem

On a quiet machine without IFMA, `overload` delivered 61 to 72% of the capacity and `overload-connections` 49 to 60%, against a target of 85%. `mirror-backlog` failed
whenever its load was highest, because the servers were CPU-bound during the drain. **The 85% are still missed.**

## Where the CPU time goes

These profiles are by `perf`, with all servers on one core of a busy Zen 5 with IFMA.

| Part of the core | `overload` | `overload-connections` |
|---|---|---|
| The frontend | 63% | 52% |
| Of that, rejections | An estimated 12%, at about 33 µs each: 16 to write, 10 to read, 4 for the JWS | 28%, at about 24 µs for each of four attempts: 19 points in `close`, 5 in `accept4` |
| Shards, archive, sequencer, readers and mirrors | 37% | 42% |
| Idle, over whole runs | 2 to 4% | 7 to 12% |

No admitted order was rejected later, so no work is wasted that way. With pooled clients the admissions come in bursts, but the CPU stays busy. Rejections are mostly
kernel time, and 85% would need about two thirds of a 503's cost, or 40% of a reset's. What can fall is the cost of the other roles, most of which is per Raft entry or round.

## Options

The first table is of a 32-core machine without IFMA, whose host was busy in five of six rounds. Variants ran side by side for 30 s at a fixed rate, and changed cores.
Figures are certificates/s, and only those of one round compare. *Pacer* is the second change [below](#the-pacer-of-handshakes).

| Round | Pooled, 9,500/s on 2 cores: no change | 40 ms | 80 ms | New connections, 2,800/s on 1 core: no change | Pacer | Pacer, 40 ms | Pacer, 80 ms |
|---|---|---|---|---|---|---|---|
| 1 | 834 | 843 | | 169 | 188 | 208 | |
| 2 | 1,079 | | 1,060 | 258 | 274 | | 267 |
| 3 | | 1,074 | 992 | 247 | | 281 | 286 |
| 4 | 1,085 | 1,174 | | | 280 | 298 | 310 |
| 5 | 786 | | 882 | 222 | 225 | 256 | |
| 6 | | 1,193 | 1,218 | 285 | 277 | | 299 |

The others are of the busy Zen 5.

| Load | No change | **40 ms** | 80 ms, with socket ticks of 20 ms |
|---|---|---|---|
| Pooled, 5,000/s on 1 core, in pairs, with socket ticks of 20 ms at 40 ms: certificates/s | 497, 517 | 543, 610 | |
| `flood` on 1 core, in pairs: certificates/s | 583, 598, 571 | 621, 686, 634 | |
| The same, of a capacity that was measured for only 12 s | 76, 81, 78% | 66, 100, 76% | |
| `mirror-backlog` on 2 cores at 850, 800 and 800/s, in turn: later orders within 10 s | 55.9, 84.4, 81.1% | 91.9, 99.3, 85.6% | 98.8, 97.7, 95.9% |
| The same: rejected requests | 39,136, 20,086, 13,405 | 16,303, 0, 18,668 | 0, 294, 530 |
| The same: µs of the shards per certificate | 694, 662, 609 | 540, 528, 602 | 509, 536, 549 |
| `greedy-all` without the storm mix, at 60% of such a capacity: orders within 10 s | 90.0% of 1,000/s | 96.2% of 850/s | |

Both runs of `greedy-all` failed, and their rates differ, so they show neither a loss nor a gain. Ordinary load does not select the period, and was not timed.

80 ms absorbs a larger deficit. But its run without a rejection still had 1.2% late orders, probably those with many names, whose calls follow each other. It also left more idle time with
pooled clients. Socket ticks of 20 ms at a period of 40 ms showed no gain in two noisy pairs.

## When it applies

The period is 40 ms while the controller rejects in a lasting overload, and until the last postponed order of an outage is due. It does not apply while the common share is in use, where it would only
delay the ordinary clients.

A mere queue at the controller could select it too. That should raise the capacity, but peak load would then switch between the periods, and I did not test that. So the measurement of the capacity does not use
the long period, and **the higher share of it comes from cheaper orders, not from cheaper rejections.** Most of the saving is at the shards. A frontend on a machine of its own gains little.

## The pacer of handshakes

A trace showed why `overload-connections` leaves the CPU idle. A shortage of 4 s lowered the paced rate from 340 to 197/s, and the rate then needed 7 s to return, with a CPU delay of 4 to 20 ms.
The pacer only integrates. In the model of `simulateNewConnections`, with half of the CPU missing for 3 s of each 15, it delivers:

| Variant | Order 0.2, 0.5 and 1 s after its handshake | The same without a shortage |
|---|---|---|
| No change | 58, 58, 56% | 78, 77, 77% |
| The rate falls by at most 5% a second instead of 20% | 68, 66, 60% | 80, 79, 76% |
| A proportional term of 0.1 | 65, 63, 57% | 81, 81, 79% |
| Both | 70, 68, 58% | 81, 81, 80% |
| A target delay of 80 ms | 70, 66, 59%, with waits beyond 6 s | 81, 76, 73% |

Both changes together, with a term of 0.15, gained 11, 6 and 1% on the cluster, and lost 3% in the only quiet round. That is within the noise, so they are not kept. They are the best remaining lead.

## Not built

A second listener, to which `SO_REUSEPORT` steers the excess and whose queue is reset at once, would by the profile save about half of a reset. It would bypass the fair queue, and still miss 85%.

In all runs with new connections on the 32-core machine, the generator dropped 11 to 31% of the orders at its limit of orders in progress, so those got no prompt reset. I suspect that the one
accepting goroutine falls behind and the kernel's backlog overflows, but did not confirm it.
