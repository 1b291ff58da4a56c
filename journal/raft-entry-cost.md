# The fixed cost of a Raft entry

## Problem

An entry cost a shard's group and the archive 3 to 5 ms of CPU time, whatever it contained ([batch-period.md](batch-period.md)). At 100 entries a second on each of two shards, that is 150 to 250 µs of a renewal.

## Where it goes

`perf` on a follower at about 50 entries a second, on a busy Xeon in a virtual machine, without the time for applying commands:

| Part | ms per entry |
|---|---|
| `fdatasync`, of which 40% writes the inode | 0.20 |
| Receiving, TLS and decoding | 0.12 |
| Sending the acknowledgment | 0.09 |
| The runtime's monitor thread, which each blocking system call wakes | 0.08 |
| The scheduler | 0.07 |
| `write` | 0.07 |
| Two `stat` calls that detect deleted files | 0.05 |
| Raft, checksums and the rest | 0.17 |

The archive node took as much, and the leader about twice as much. Nothing dominates, and a `stat` takes 20 µs: the process has slept since the last entry, so every step runs on cold caches. An entry makes no Pebble commit, and a commit notice
already travels with the next entry. So the cost follows the number of processes that an entry wakes, and tuning one step gains a few percent.

**Roofline.** A quorum of three and the archive need three durable writes of about 0.2 ms, and two round trips of about 0.3 ms. That is 1.2 ms, before the frames of the frontends.

## Options

| Option | Outcome |
|---|---|
| **Send to the spare followers once per tick** | Built. Of 3 replicas one, and of 5 two, wake 10 times a second instead of 100. To Raft it is a slow link, so no protocol changes. |
| Compress each entry once on the leader | Built, in `experiments/compressedentries`. It shrinks the log files and the traffic, but saved no CPU time and did not speed up the log, so it is not worth a new kind of entry. |
| Overwrite recycled log files | It saves the inode's write, 0.08 ms on three nodes. Replay could then no longer tell a torn write from corruption by the zeros after it. Not built. |
| `fdatasync` without notifying the scheduler | A stalled disk would stop the only thread, and with it the heartbeats and the transfer of leadership. |
| Count the archive as a member of the quorum | It would hold uncommitted entries, on whose absence every replay relies. |
| No separate ReadIndex round | 17 µs a certificate, for 0.05 s at p99 ([batch-period.md](batch-period.md#latency)). |

Deferring has three costs, and each has a rule:

- A stalled follower of the quorum delays a request. A timer for that would wake the leader once more for each entry. Instead, nothing is deferred while a second entry waits, so the delay is one batch period. The spare then has the longer log, which makes it a member of the quorum.
- An acknowledged entry is on a bare quorum for up to 100 ms. So nothing is deferred unless the archive has it too.
- A spare cannot win the election after the leader's failure. The others campaign within the same 11 ticks, which a test checks. If they are unfit to lead, that takes 10 ticks more.

A first draft queued the appends unchanged. The spare would have made two fsyncs for them, and never applied anything under steady load, because each release notice was ahead of the commit index in the last append. Consecutive appends now merge, and take the newest commit index.
Half of the seeds of `TestArchiveSeeds` defer, and 300 seeds passed.

## Results

The renewal storm at 2,000/s on one shard with 1.2 million certificates, which is the load of each shard at 4,000/s. Two clusters ran side by side on 16 cores each of an AMD EPYC, for 9 s after 7 s of warm-up, in three alternating rounds. One program had a switch for each change.
The period was 10 ms, and entries were compressed, unless the row says otherwise. Times are µs per renewal.

| Variant | Shard, 3 replicas | Archive node | All nodes | p50, s |
|---|---|---|---|---|
| None of the changes here and in [shard-point-reads.md](shard-point-reads.md) | 554, 463, 470 | 52, 49, 46 | 2,555, 2,276, 2,240 | 0.70 to 0.71 |
| All, beside that cluster and with the profiler on | 441, 401, 371 | 54, 47, 48 | 2,359, 2,210, 2,129 | 0.71 to 0.72 |
| All, with 192 MiB more for the collector | 372, 361, 371 | 45, 49, 46 | 2,133, 2,121, 2,137 | 0.70 to 0.71 |
| All, with the archive's earlier scrub of 4 MB/s | 376, 373, 383 | 56, 52, 57 | 2,174, 2,114, 2,252 | 0.70 to 0.71 |
| Without deferring | 410, 398, 408 | 44, 45, 45 | 2,150, 2,092, 2,148 | 0.69 to 0.70 |
| Without the index of blocks | 396, 411, 390 | 47, 44, 47 | 2,143, 2,150, 2,108 | 0.70 |
| Without compression; the other 16 cores were idle | 351, 358, 347 | 45, 44, 46 | 1,996, 2,068, 2,029 | 0.68 to 0.69 |
| **All, with a period of 20 ms** | **295, 311, 314** | 31, 30, 32 | 1,993, 2,011, 2,044 | 0.79 to 0.80 |

The plain variant ran only with the profiler. The next two rows bound it from both sides, at about 372. So by itself:

| Change | Gain, µs per renewal |
|---|---|
| Deferring | 35 |
| The index of blocks | 25 |
| A period of 20 ms instead of 10 | 65 on the shards and 15 on the archive, for 0.09 s in the median |
| The slower scrub | 9 on the archive, and about 5 on the shards |
| More memory for the collector | At most 5, for 150 MiB. Not adopted. |
| Compression | None. The frontends of that row were 4% faster too. The log alone took 489,653, 470,262 and 437,668 entries/s with it, and 479,666, 462,785 and 455,742 without. |

I had expected compression to bring the log alone to 500,000 entries/s, as [wal-archive-cost.md](wal-archive-cost.md#compression) did. This variant compresses on the leader's event loop. Compressing the runs before they reach the sequencer did reach that rate later.

The difference between the two periods is 3.2 ms for each further entry, which includes the frames of both frontends and the read rounds. On the Xeon, `perf` gave 1.4 ms for the same difference with pooled orders: 0.7 on the leader, 0.4 on both followers, and 0.3 on the archive.
A quarter of it is `fdatasync`, and no other part has over an eighth. The periods stay as [order-calls.md](order-calls.md) chose them: 20 ms for a storm, whose orders wait for their sites anyway, and 10 ms for pooled orders.

## Periods and five replicas

Pooled new orders at 1,000/s on one shard, in three alternating runs of 10 s on 4 cores of the busy Xeon:

| Replicas | Period | Deferring | Shard | Archive node | p50, s | p99, s |
|---|---|---|---|---|---|---|
| 3 | None, with the linger | Yes | 274, 271, 279 | 31, 32, 32 | 0.34 to 0.35 | 0.49, 0.47, 0.48 |
| 3 | 10 ms | Yes | 279, 270, 305 | 43, 42, 46 | 0.30 to 0.31 | 0.43, 0.42, 0.45 |
| 3 | 20 ms | Yes | 238, 255, 237 | 33, 34, 35 | 0.37 to 0.39 | 0.51, 0.60, 0.52 |
| 5 | 10 ms | Yes | 374, 409, 398 | 40, 42, 42 | 0.30 to 0.33 | 0.43, 0.51, 0.49 |
| 5 | 10 ms | No | 468, 443, 459 | 40, 40, 39 | 0.31 to 0.32 | 0.42, 0.48, 0.46 |

On five replicas deferring saves 60 µs. Their p99 was 0.004 to 0.03 s longer in each pair, which fits a commit that waits for particular followers instead of the fastest.
Against no period, 10 ms saves 0.05 s for 15 µs, and 20 ms saves 35 µs for 0.04 s. **Neither a period nor a cheaper entry brings the pooled p99 to 0.3 s,** since each call in sequence takes a period or two.

## The archive's share

The renewal storm at 750/s on one shard with 200,000 certificates, in three alternating runs of 12 s on the same 4 busy cores. The frontends do not use the archive, so their time shows the machine's drift.

| Configuration | All nodes | Frontends | All over frontends | Archive node |
|---|---|---|---|---|
| With the archive | 2,047, 2,447, 1,971 | 1,333, 1,568, 1,246 | 1.536, 1.561, 1.582 | 40, 44, 38 |
| The same without deferring | 1,959, 2,021, 2,171 | 1,248, 1,311, 1,399 | 1.570, 1.542, 1.552 | 37, 38, 41 |
| `wal_archives = []`, which defers nothing | 1,956, 2,214, 1,942 | 1,274, 1,460, 1,274 | 1.535, 1.516, 1.524 | |

The archive adds 4.7% to the median of the totals, and 1.5 to 10.5% within a round. Corrected for the drift it adds **2.4%,** which agrees with its node's 1.9%, and 1.5% in the storm on the EPYC. The limit is 5%. These runs are too short to include a snapshot.
At this rate and period, deferring gains nothing measurable.

## One shard

The leader's event loop limits a shard. By its profiles it takes about 80 µs of a renewal on the EPYC, and took 165 on a slower machine before these changes, so one shard would end at 12,000 or 6,000 renewals/s. No run saturated one.
Half of that applies commands, and most of the rest waits for memory while it builds replies.

Over 44,000 renewals, each replica wrote 3.3 KB per renewal to its disk: 1.3 for the log, 0.9 for the state that it keeps, and the rest for compactions and partial blocks. The leader sent 5.6 KB. The archive's log grew by 0.85 KB, and a snapshot has 0.63 KB for each certificate.
