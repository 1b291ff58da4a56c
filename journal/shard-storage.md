> This entry describes the work that ended at 6414bd3 (recorded as ea7c5f9). Its write buffer is in the product again; see [shard-store.md](shard-store.md).

# A shard without compaction

**Problem.** Pebble was half of a shard's CPU time, and all replicas compacted in the same seconds, which made orders late on a busy
machine. In 1.2 million orders of `BenchmarkOrders`, per order and for three replicas: compaction 60 µs, flushes 20, the memtable 30 and the
batch's own skiplist 15, of 285 with the caller. All figures are from an 8-core AMD EPYC virtual machine whose speed drifts by a quarter
within minutes.

**Roofline.** An order is about 1.1 KB in seven keys. Each replica must decode it, copy it once in memory, compress it (1.6 µs) and write it
to the log and to a table. That is an estimated 10 µs per replica, plus the leader's replies.

## Options

Only the last one was built; the others were rejected by reasoning.

| Option | Verdict |
|---|---|
| One record per order, written from the order cache at a flush | Three keys become one, but reads off the loop cannot see decoded orders that change, and the other four keys remain. |
| Pages of records per Raft entry, through the memtable | Fewer keys, but Pebble still compacts every byte out of level 0, and each table needs its own format. |
| A database per table, or value separation | The applied index must be atomic with all tables. Separation still compacts the keys, which are most of the cost. |
| Immutable runs with filters for every table | 150 runs at 5 million orders give a read more than half a false positive. |
| **A write buffer in front of Pebble, flushed by ingestion** | Keeps the keys, the snapshots and the equality of replicas, and makes a key cheap instead of rare. |

The buffer appends each write to chunks without pointers and links it into a hash chain. Readers off the loop see it up to a sequence number.
A flush sorts each table and cuts it at the highest key that is already stored. The upper file overlaps nothing, so Pebble puts it into the lowest level.
The lower one holds late validations, and is small. Without that cut, by Pebble's placement rule, each file would overlap its predecessor and land in level 0.
The Raft log remains the write-ahead log, and one ingestion is atomic with its applied record.

**Renewals** wrote a key into the replaced order, so every flush overlapped all orders since, and every replica read that order on its loop. The mark is now in
the hash index, and a first replacement reads no order. The outcome of each command is the same as in version 1, so both versions can share a group.
This is the only change of the format. Converting old marks would scan all orders at the start; a boundary in the metadata selects the old place instead.

## Results

`BenchmarkRenewals`, 800,000 orders, alternately, before and after all of the steps below. The third earlier run ended without a result, and its output was not kept.

| | Three replicas and the caller, µs per order | Leader's loop | Stored bytes per order |
|---|---|---|---|
| Before | 267, 341, failed | 54, 69 | 527, 527 |
| After | 158, 196, 190 | 33, 42, 40 | 516, 518, 520 |

The caller is about 30 µs of each. A cluster with one shard, `mtca-sim load --dev --dev-flag=--shards=1 --rate 2500 --duration 40s --warm-up 30s --ramp 10s
--accounts 5000`, alternately:

| | Shard, µs per certificate | Peak MiB of a replica | p99, s |
|---|---|---|---|
| Before | 320, 304, 297 | 367, 417, 367 | 0.69, 0.60, 0.57 |
| After | 248, 242, 229 | 304, 283, 305 | 0.58, 0.53, 0.52 |

The aim was half. The benchmark reaches 0.58 and the cluster 0.78, because at that rate most of the rest is per message: gRPC, wake-ups and fsync.

| Step | Gain by itself |
|---|---|
| The buffer, and replacements in the index | 337 to 210 µs in 1.2 million orders, one run each. Compaction fell to 5 µs. |
| Chunks per table, so that a flush of the small random keys stays in the cache | 210 to 159 µs, one run each, and partly the machine's drift: flushes went from 18% to 16% of the profile. |
| Radix sort | 333, 350, 387 to 160, 135, 101 ns per random key, and 384, 331, 373 to 207, 206, 154 per nearly sorted one (`BenchmarkSort`, on a busy machine) |
| A cache of accounts | Not timed alone. Account reads were 7 µs per certificate in the leader's profile. |
| Old orders of a command are read off the loop | No gain in CPU time; the loop no longer waits for the disk. Followers still read them while they apply. |

**Not adopted: preallocated log files.** A write of 3 KB and its fdatasync cost 344 µs of CPU when appended, 372 after `fallocate`, 295 over zeros and 283 with direct
I/O; with 30 KB, 365, 473, 367 and 342. That was ext4 without a journal, and does not pay for another log format.

**Wrong guess.** I expected a flush to cost 5 µs per order and replica. The first version took 13, most of it in cache misses, and the second 9.

**What is left**, per order for three replicas, before the radix sort: applying 40 µs, of which the order cache and the buffer's cache misses are 16; flushes 26;
garbage collection 18, partly the caller's; replies 14. A point read of an account, an index record or an issuance costs about 15 µs in Pebble, and a renewal makes four or five.

## Background work

Each replica flushes at a random size, and scrubs after a random delay; the copies of the log do too. A flush takes 0.1 to 0.2 s of CPU and yields every 512 keys.
It cannot fall behind for good: at four times the buffer's size, applying waits for it. Snapshots are not paced, because a group is vulnerable until one completes.

`mtca-sim chaos --server-cpus 0-1 --capacity-fraction 0.8` with a script that only sleeps still missed a p99 of 2 s:

| Run | Rate | p99 | Within 10 s |
|---|---|---|---|
| 600 s | 1,132/s of a capacity of 1,416 | 3.1 s | 99.64% |
| 270 s, sampled each second | 1,129/s | 10.9 s | 98.92% |
| 600 s, sampled, with the shorter rounds | 1,212/s of a capacity of 1,514 | infinite | 96.49% |

In the second run the six shard replicas flushed at different times, and all shards together never exceeded 0.69 cores in a second under load, against a usual 0.4 to 0.5. The
saturation followed the speed of the machine, which a fixed computation on an otherwise idle core measured:

| Time of that computation | Seconds | Idle share of the servers' cores | Seconds without idle time |
|---|---|---|---|
| Below 60 ms | 41 | 18% | 2% |
| 60 to 74 ms | 149 | 10% | 21% |
| 75 ms or more | 69 | 3% | 68% |

So 80% of the capacity leaves about 10% idle, since a saturated cluster batches better, and the drift exceeds that. Sealing a segment of the log still happens on
all copies at once, and does not show in the samples.

All misses of the third run fell into one minute, in which that computation took up to 98 ms against 66 during the capacity measurement. Deliveries fell to 572/s
there, which is more than the slowdown explains. The shards' CPU time did not rise.

## Polls of old orders

`BenchmarkUncachedPolls`, 17,000 polls/s of 400,000 orders beside 5,000 new orders/s, one run each: the loop's longest delay was 67 ms in the first version and is 9 ms,
and the polls' p99 went from 119 to 64 ms. The stalls of over a second in [storm.md](storm.md), which had millions of orders per shard, did not reproduce at this size.

## Snapshots during an ingestion

We assumed that a Pebble snapshot sees all of an ingestion or none. Pebble 2.1.7 installs the files and starts compactions before it publishes their
sequence numbers, so a snapshot taken in between can lose an overwritten value to a compaction that did not know of it. An export would then have sent keys of
two flushes under the applied record of one. With a snapshot taken at the start of each compaction, on one or two cores, 23 of 13,130 were mixed. A flush now holds a
snapshot of its own during the ingestion, and none of 20,193 was. Locking exports out of a flush instead would have blocked the loop for an fsync.
