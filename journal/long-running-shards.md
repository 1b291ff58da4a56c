> Of the two changes here, the product has the second. The compaction options were [reverted](#the-higher-threshold-was-a-mistake).

# A shard's cost grew with the length of a run

## Problem

Pooled orders cost the shards 250 to 300 µs in runs of a minute, and 569 in a run of 10 minutes. In a storm of 28,000 renewals/s on separate machines, compactions were 11% of the shards' profiles and 15 to 29% of a follower's,
and the disks were the limit. Most earlier comparisons had run for 8 to 60 s, which ends before the compactions grow.

## Compactions

A replica's manifest after 150 s of up to 3,500 pooled orders/s, in MB:

| Table | Flushed | Written by compactions |
|---|---|---|
| Rate limit counters | 20 | 122 |
| Lists of orders | 13 | 46 |
| Summaries of two indexes | 8 | 34 |
| All others | 312 | 18 |

[The store's design](shard-store.md) assumes that flushes overlap nothing. The counters are ordered by their expiry, but each limit has its own interval, and a charge deletes the counter's earlier key. So each flush spans the table.
Pebble compacts level 0 at half of its threshold in overlapping files, which was every second flush. It then rewrote all counters of the base level to add about 1 MB.

**Method.** One shard had five replicas, each with its own options, so all applied the same commands on the same machine. Each run had 3,000 pooled orders/s for 3 minutes, on 7 cores of a busy AMD EPYC, and the options
changed replicas between the runs. Other work overloaded those cores for a part of each run, so the runs say nothing about latency.

| Threshold | Base level, MiB | MB that compactions wrote | Their CPU time on a follower, s | The follower's whole CPU time, s |
|---|---|---|---|---|
| 4 | 32 | 277, 244, 222 | 5.4, 5.5, 4.9 | 34.5, 33.9, 31.5 |
| 4 | 8 | 135 | 2.6 | 31.5 |
| 16 | 32 | 83 | 2.1 | 31.0 |
| **16** | **8** | 52, 42, 55 | 1.3, 0.9, 1.6 | 29.0, 28.6, 28.2 |
| 32 | 8 | 34, 40 | 1.1, 1.3 | 27.9, 28.2 |
| 32 | 32 | 29, 29, 49 | 0.9, 1.1 | 27.5, 28.0 |

The flushes wrote 350 to 380 MB. So a replica writes a third less to its state database, and a follower takes 10 to 16% less CPU time.
A threshold of 32 gains little more, and doubles the files that a read of an account or of a list may have to search. `BenchmarkStorm` with a million sites, one run each and side by side, shows what the reads pay:

| Threshold, base level | µs per renewal | Point reads, s | Compactions, s |
|---|---|---|---|
| 4, 32 | 57.4 | 11.0 | 2.6 |
| 16, 32 | 55.5 | 10.8 | 0.9 |
| **16, 8** | 54.6 | 11.2 | 1.0 |
| 32, 8 | 54.3 | 11.5 | 0.4 |

The price is that a deleted range can wait for 8 flushes instead of 2 until a compaction frees the files that it covers in part.

## Repeated time commands

A read needs the time command of its second. Each read that arrives before that command is applied proposes another one, and for each every replica swept one of the 256 partitions of the counters and scanned
all reservations. That was 2.7% of the shards' profiles in the storm, and it runs on their event loops. A slow loop applies the first command later, and so gets more of them. Both now run only when the time advances. With 3 million counters and 200 commands for one second, they take 0.08, 0.06 and 0.05 ms
instead of 29, 19 and 28, in alternating runs.

Letting those reads share one command would also save its encoding. But a read that arrives after the proposal still needs its own confirmation of the leader, so it would wait twice. That was not built.

## Both changes in a storm

Two clusters with one shard ran side by side on 8 cores each of a contended 32-core AMD EPYC, at 1,600 renewals/s for 230 s, from a population of 450,000 and without hanging sites. This is one pair.

| Version | Shards, µs | Frontends, µs | All, µs | p50, s | p99, s |
|---|---|---|---|---|---|
| Before | 533 | 1,663 | 2,518 | 0.97 | 5.81 |
| After | 499 | 1,625 | 2,449 | 0.94 | 5.75 |

The frontends had the same code, so 2 of the shards' 6% may be the cores. No run of 10 minutes was repeated.

**A wrong start.** I first profiled runs of 10 s, in which compactions have 1 to 2.5%, and found nothing to remove: [cost-of-low-latency.md](cost-of-low-latency.md).

## The higher threshold was a mistake

The [second storm cluster](renewal-storm.md) ran with 16 and 8 MiB, and its throughput halved over 13 minutes. In the heap profiles of nine replicas, 44% of all allocated bytes were Pebble's iterators, in allocations of 70 KB on average.
One replica's manifest showed why: level 0 had 300 to 500 files from the fourth minute on, with up to 107 of one table.

Each flush of the spans and of the indexes' summaries overlaps only the previous one. No key is then in more than two or three files, which is the depth that Pebble compares with half of the threshold. So a threshold of 4 compacts
such a chain, and 16 never does, until level 0 has 500 files. But each file of the chain is one more sublevel, and each scan sets up all sublevels. The comparisons above had no scans. A landmark-relative download has two, as has any read of an order that has left the cache.

Both options are back at 4 and 32 MiB, with which the first cluster ran. `TestChainOfOverlappingFlushesIsCompacted` fails with the others. The counters are rewritten as before; keeping them in a database of their own would allow both.
