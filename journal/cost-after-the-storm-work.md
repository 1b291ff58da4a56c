# What the work on the storm gained on one machine, and what stands in the way

## Problem
A renewal should cost 0.7 of the third release's CPU time, a pooled order no more than before, and its p99 should be 0.3 s. [The storm's table](storm-table-1.md) showed machines that mostly waited, and packets as a third of the cost.
So the work went to waits, repeated calls and packets first, of which one machine shows little.

## Measurements
Two series on an idle 32-core EPYC without IFMA, each of three runs that alternated with a9db680f, under the newer commit's generator and with a population of 1 million. [The manual](../docs/performance.md#the-renewal-storm) has the commands.
029d51f2 has the bug fixes, and bceba333 also the speed changes.

| Commit | Renewal, µs | Its p99, s | Pooled order, µs | Its p99, s |
|---|---|---|---|---|
| a9db680f | 2,267, 2,040, 2,071 | 5.15, 5.05, 5.15 | 1,159, 1,267, 1,213 | 0.351, 0.376, 0.365 |
| 029d51f2 | 2,028, 2,135, 2,210 | 5.00, 5.15, 5.21 | 1,325, 1,374, 1,268 | 0.376, 0.384, 0.369 |
| Ratio of the medians | 1.03 | | 1.09 | |
| a9db680f | 2,112, 2,075, 2,134 | 5.00, 5.10, 5.05 | 1,349, 1,283, 1,268 | 0.384, 0.373, 0.376 |
| bceba333 | 2,135, 2,055, 2,091 | 3.90, 3.82, 3.86 | 1,368, 1,357, 1,237 | 0.384, 0.358, 0.384 |
| Ratio of the medians | **0.99** | | **1.06** | |

**All three targets are missed.** The speed changes about paid for the bug fixes, and neither last ratio differs from 1 by more than the runs' spread. Two gains exceed it: the renewals' p99 fell by 1.2 s, and sequencer, mirrors and readers
together fell from 197 to 218 µs to 146 to 156. The archive's share of a pooled order rose from 31 to 45 µs with the fixes, and stayed there.

The frontends did not get cheaper here: 1,477 to 1,525 µs against 1,454 to 1,504. [Paired runs](frontend-lower-layers.md) gave DNS over TCP 3 to 8% of that, so the fixes and the other changes must have cost about as much. That was not separated.

On separate machines the servers' busy time fell from 5.4 to [3.0 ms](storm-table-2.md) for each certificate. That compares an overloaded run with a healthy and narrower one, so it overstates the gain of the code.

## What stands in the way

| Target | Obstacle | Measurement |
|---|---|---|
| 0.7 of the CPU time | Frontends are 72% of it, so they would have to lose 42%. Half of their time is the kernel, signatures and handshakes, and no function of this project has over 2.3%. | [The profile](frontend-lower-layers.md#what-stands-in-the-way) |
| A pooled p99 of 0.3 s | A median order takes 0.27 s in sequential calls, each of which waits for a batch period. The shortest rounds of the log gain 11 to 32 ms, for 29 µs. | [The log's rounds](certification-in-a-storm.md), [an order's waits](order-waits.md) |
| Twice the hardware's limit | At 14,000/s on 70 cores the distance was 4.1 times, and frontends were 15% idle. A healthy frontend of 8 cores delivers 3,200 to 3,500/s, so 50,000/s need about 120 cores of frontends alone. | [Table 2](storm-table-2.md) |

`cmd/mtca/cpu.pgo` was not recorded again. Go's profiles [are biased](frontend-lower-layers.md#gos-profiles-are-biased-here) in these processes, and [an earlier attempt](frontend-roofline.md) gained nothing.

## The final series
9e8ced85 ran with the same commands on the same kind of machine, again without IFMA. The steal of the renewals was 1, 0 and 10 s for a9db680f, and 0, 16 and 1 s for 9e8ced85. That of the pooled orders was at most 2 s.

| Commit | Renewal, µs | Its p50, s | Its p99, s | Pooled order, µs | Its p50, s | Its p99, s |
|---|---|---|---|---|---|---|
| a9db680f | 2,144, 2,025, 2,158 | 0.763, 0.740, 0.763 | 5.05, 5.00, 5.05 | 1,222, 1,141, 1,258 | 0.282, 0.311, 0.288 | 0.362, 0.412, 0.376 |
| 9e8ced85 | 1,948, 2,164, 1,984 | 0.755, 0.786, 0.763 | 3.79, 3.90, 3.79 | 1,336, 1,366, 1,241 | 0.266, 0.274, 0.253 | 0.348, 0.365, 0.341 |
| Ratio of the medians | **0.93** | | | **1.09** | | |

**All three targets are still missed.** The versions' ranges overlap for both costs, but a pooled order's median is now above that of a9db680f in three series of three. Between the median runs, the shards add 45 µs, the frontends 34 and
the archive 17. Each run of a9db680f missed 2 orders of the storm mix, and 9e8ced85 missed none. No run had a wrong answer.

Three more runs of 9e8ced85 alone measured [the other endpoints](../docs/performance.md#other-endpoints) and [the log](../docs/performance.md#the-log-alone). The earlier figures come from other machines of that kind, so these are no paired comparisons,
and no cause was examined.

| Figure | Earlier | 9e8ced85 |
|---|---|---|
| The log alone, entries/s | 8fba403a: 536,241, 515,058, 502,951 | **488,859**, 543,589, **499,748** |
| Renewal information with the idle share, µs | e9c22841: 54, 47 | 51, 51, **69** |
| Evidence, p50 in ms | e9c22841: 4.2, 3.1 | 51, 53, 53 |
| Order, p99 in ms | e9c22841: 11, 10 | 42, 40, 26 |
