# Shards of different ages on real processes

## The question
A shard keeps over 200 GB. With ten times the data, its CPU time at ordinary load, the p99 during a snapshot and the time to restart should each grow by at most 1.3. An empty follower should catch up at 80% load, also across a change of leader.
[Earlier figures](shard-memory.md#what-grows-with-the-stored-size) came from databases with one record in each file.

## Method
The aim was 2 and 20 GB. The disk allowed **1.4 and 13.6 GB**, and 4.3 for the catch-up. Both clusters had one shard of three replicas, and the same population of 600,000 certificates (0.56 GB).
A throwaway program added old data under an unused key prefix: 700 files for each GB, with records of 1,000 bytes that compress to half. No request reads those. The replicas shared them through hard links, and the page cache was warm.
The build had one patch, with which a file starts a periodic snapshot.

All nodes and the generators ran on 4 cores of an AMD EPYC that other work also used, so only the pairs, which ran side by side, compare.

## At 70 renewals/s
Three pairs. The ordinary load was measured for 100 s, and the snapshot for its first 40 s.

| | 1.4 GB | 13.6 GB | Ratio of the medians |
|---|---|---|---|
| CPU seconds per hour, three replicas | 840, 793, 848 | 822, 800, 860 | 0.98 |
| The leader's during a snapshot | 1,015, 1,044, 972 | 1,006, 992, 1,022 | 0.99 |
| p99 of an order, s | 3.60, 3.43, 3.64 | 3.60, 3.43, 3.46 | 0.96 |
| The same during a snapshot | 3.67, 3.43, 3.75 | 3.75, 3.46, 3.71 | 1.01 |
| p99 of the leader's `CreateOrder`, ms | 83, 72, 163 | 69, 96, 66 | 0.83 |
| The same during a snapshot | 96, 63, 219 | 107, 64, 228 | 1.11 |
| The leader's resident MiB | 278, 278, 289 | 323, 317, 308 | 1.14 |
| **From a follower's start after `SIGKILL` until it is ready, s,** six times in a fourth pair | 0.61 to 1.38, median 0.76 | 0.91 to 1.54, median 1.42 | **1.9** |
| Its CPU time until then, median | 0.50 | 1.07 | 2.1 |

**The restart misses the target.** Pebble loads the metadata of every file at a start. That adds 0.05 s for each GB, which extrapolates to 11 s at 200 GB. Fewer files would need compactions that rewrite every record.
`TestKnownIssueRestartTimeGrowsWithTheShard` shows it.

The CPU time excludes the snapshots, whose pace is fixed. The first one of each process reads everything at up to 25 MiB/s, so it lasts ten times as long in the larger shard. [Later ones](incremental-snapshots.md) skip unchanged files.

## An empty follower
The cluster had delivered about 900 renewals/s in an overload, so the load was 720/s. A follower lost its data directory. After it had copied 600 MiB, the leader, which was its source, was killed and started again. One run each, one after the other.

| | 1.4 GB | 4.3 GB |
|---|---|---|
| The kill, at second | 63 | 85 |
| The second copy, s | 174 | 536 |
| Caught up, at second | 261 | 713 |
| The follower's highest sampled MiB | 454 | 528 |
| Orders within 10 s; wrong responses | 83%; 0 | 71%; 0 |

**Both caught up.** The copy starts over when its source restarts. It wrote about 7 MiB/s, with one chunk of 1 MiB in transit, and the follower then applied the log at about eight times the rate of the load.

The late orders say little. Single minutes had from 35 to 99.8% within 10 s, while other work took a varying share of the cores, and there was no run without a copy.

The leader's log grew by 11% of the bytes that were copied, and it keeps at most 8 GiB for a follower. **At that ratio a shard of over about 75 GB would not catch up while such a load lasts.** That is a calculation. At a tenth of the load it would be 750 GB, even without a faster copy.
