# What a shard's compactions rewrite

## Problem

Compactions had 11 to 15% of the shards' profiles in [the storm](storm-table-1.md). [An earlier entry](long-running-shards.md) blamed the rate limit counters, from a run of pooled orders.

## Method

I kept the Raft log of 115,671 renewals of the storm mix, which took 200 s on one shard with 600,000 certificates. A throwaway test applied it to a copy of the population's database, and waited for the compactions after each flush. It takes 10 s,
and writes nearly the same bytes each time.

**The counters were a wrong guess.** Of 143 MB that compactions wrote, they had 5 and the accounts 95. A failed validation stores a hash in its account, so each flush has a file of 30 KB that spans all accounts. Every second flush then merged two such files
with the 18 MB of accounts in the base level, which is the first below level 0. That level may have 32 MiB, and a table that fills it is rewritten until other data pushes it down.

## Options

The cost of a scattered write is bounded by the size of the base level, whichever table it hits. Flushes of 6 MiB stand in for a longer run.

| `LBaseMaxBytes` | MB written, 13 flushes of 24 MiB | µs per renewal and replica | MB written, 57 flushes of 6 MiB | µs |
|---|---|---|---|---|
| 32 MiB | 143 | 77.7, 83.7, 88.1 | 530 | 168, 179, 178 |
| 8 MiB, one run | 75 | | 217 | |
| **4 MiB** | 58 | 72.5, 74.7, 74.5 | 159 to 162 | 115, 127, 128 |
| 2 MiB, one run | 59 | | 134 | |

The times include applying and flushing. They are of three runs side by side on 4 busy cores of an AMD EPYC. So three replicas save 15 to 40 µs a renewal.

The last change of these options [halved a storm](long-running-shards.md#the-higher-threshold-was-a-mistake), through the threshold of level 0, which stays. `BenchmarkStorm` with 1.5 million sites, one pair side by side, shows no such effect. It has no accounts.

| `LBaseMaxBytes` | MB written by compactions | Files in level 0, and in all | µs per renewal, with the leader's reads | Peak MiB |
|---|---|---|---|---|
| 32 MiB | 641 | 8, 1,220 | 70.9 | 329 |
| **4 MiB** | 316 | 2, 1,214 | 69.6 | 341 |

New keys for the counters, or a database of their own, would need a conversion of stored data to save 3 of the remaining 58 MB.

## Memory

The storm's largest replica grew from 640 to 1,549 MiB. **I could not reproduce that.** The store needed 341 MiB for the storm's 1.5 million renewals of one shard, above. In the run of 200 s a leader had 344, 364, 351 and 365 MiB at intervals of 43 s,
and its live heap did not grow. In `BenchmarkOrders`, the live heap of three replicas grew from 770 to 921 MB over about 800,000 orders. An [unpaced snapshot](incremental-snapshots.md) adds about 200 MiB, and the queues of the overload remain as a candidate.

In a later run on separate machines, with 3,250 renewals/s on each of three shards for 360 s and no snapshot, the leaders grew from about 500 to 680 MiB. That is 150 bytes a renewal, so **memory is not flat during a storm.**
The counters and indexes have a record for each renewal until it expires, and the blocks' indexes load as the reads reach their files. [Heap profiles](shard-memory.md) later showed that the latter are small.

## The cost of the fixes since a9db680f

On a quiet machine, pooled orders cost the shards 315 µs instead of 280, and the archive 48 instead of 30. One pair of `perf` profiles of both roles, on overloaded cores, shows no single cause. The archive's scrub, which now reads
the log twice as fast as it grows, adds about 2.5% and its calls. The receipts of rate limits add 1.2%, and the histograms of calls about 1%. The first two are checks, so they stay.
