# What the lower latency costs

**Problem.** A renewal cost 0.55 of 72de1a0 against a target of 0.5, and a pooled order 1.05 against 0.65. How much of that pays for short batch periods and rounds, and what else can go?

## Longer periods and rounds

Temporary switches set a least [batch period](batch-period.md), and `entriesPerRound` of the [rounds](pipelined-rounds.md). The variants alternated on 16 cores of a 32-core AMD EPYC without IFMA, for 8 or 9 s each, beside two other clusters.
The host withheld 207 s of CPU time in 278 s, and the first round was visibly disturbed. Times are µs of all servers per certificate.

| Pooled orders, 5,000/s | CPU time | Frontends | Shards and archive | Sequencer, mirrors, readers | p99, s |
|---|---|---|---|---|---|
| 72de1a0 | 1,728, 1,544, 1,231 | 1,192, 1,152, 922 | 328, 251, 196 | 210, 140, 113 | 0.91, 0.68, 0.61 |
| **10 ms, 400 entries** | 1,668, 1,463, 1,233 | 926, 885, 768 | 454, 370, 296 | 288, 209, 168 | 0.97, 0.44, 0.38 |
| 20 ms, 1,200 entries | 1,477, 1,236, 888 | 942, 838, 603 | 386, 290, 206 | 148, 108, 79 | 0.83, 0.68, 0.63 |

The last figure of the last row is too low, because the other clusters had ended. By the first two rounds, **at the p99 of 72de1a0 a pooled order costs 0.80 to 0.85 of it, and at today's p99 0.95 to 1.0.**
So the lower latency costs about 200 µs, over half of it in the log's rounds. Giving all of it back would still miss 0.65, and the targets for CPU time and for the p99 pull in opposite directions.

| Renewal storm, 4,000/s, without hanging sites | CPU time | Frontends | Shards and archive | Sequencer, mirrors, readers | p50, s |
|---|---|---|---|---|---|
| **20 ms, 400 entries** | 3,426, 2,405 | 2,361, 1,676 | 685, 466 | 379, 263 | 3.9, 1.24 |
| 40 ms, 1,200 entries | 2,309, 2,017 | 1,758, 1,530 | 403, 357 | 148, 130 | 1.8, 1.12 |

These 16 cores were saturated: in the first round both variants missed over 1% of their orders. The runs therefore show no price in latency, which by [order-calls.md](order-calls.md#the-period-and-the-ticks) is about 0.2 s in the median and
0.7 s at p99 with spare cores. They suggest that the longer timers would bring a renewal to 0.5. **Neither constant changed,** because the p99 must not rise, and two disturbed pairs are too few.

## The profiles

`perf` on 7 cores of a busy EPYC, and Go's profiles of a storm of 28,000/s with 23 frontends and 14 shards. They agree with [frontend-switches.md](frontend-switches.md#what-is-left). None of these was built; the gains are estimates.

| Cost | Share of its role | Why it stays |
|---|---|---|
| Semaphores of calls that wait | Frontends 2.3 to 3.3% | A `sync.Cond` gained nothing. A pooled channel cannot cross the bubbles of `testing/synctest`. |
| Stack growth | Frontends 1 to 2.4% | It is spread over handshakes and signatures. Disabling the shrinking of stacks gained nothing. |
| The closures and the map entry of a call | Frontends about 1.5% | Half of that could go, which is below the resolution of a run. |
| Loading the entries of a signature's tables | Frontends 0.8 to 1.6% | Their cache misses overlap already. |
| Page faults | Up to 7% in the first 20 s | They are the first use of the heap. From 10 to 60 s of a pooled run they had 0.1 to 1.2% of all nodes, and no profile showed memory being returned. |
| 512 MiB of headroom for a frontend's collector | About 15 µs | A third more memory; `gc_headroom_mib` sets it. |
| The separate ReadIndex round at a period of 20 ms | About 10 µs | Without it each read waits for an fsync and the archive, which is slow on a bucket. One pair at 500/s gave the shards 397 instead of 420 µs, and a p99 of 5.6 instead of 5.4 s. |
| Snapshots for the archive | Shards up to 10% while one runs | Each reads the whole state, but they become rarer as it grows. |

What could be removed appeared only in [runs of several minutes](long-running-shards.md).
