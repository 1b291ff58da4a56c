> This entry describes the work that ended at 6414bd3 (recorded as ea7c5f9). The product has [pipelined rounds](pipelined-rounds.md) and [one batch period](batch-period.md) in a later form.

# Timers that follow the load

## Problem
At 70% load an order took 0.6 s at the 99th percentile, mostly in timers: 250 ms between rounds, 50 ms between runs, up to 20 ms in each of
five Raft batches, and up to 10 ms in each RPC frame. The target was 0.25 s, with less CPU time per certificate at the same time.

All figures are from `mtca-sim load --dev` with pooled connections on one virtual machine of 8 cores, which also ran the generator and
saturated at about 3,100 orders/s. Its speed varied by 20% between runs. CPU times are microseconds per certificate.

## Rounds
[sequencer-rounds.md](sequencer-rounds.md) says how a round became cheaper. At 2,300/s, alternating with 58bd425; CPU is that of sequencer,
mirrors and readers:

| Interval | p99, s | Of 58bd425 beside it | CPU | Of 58bd425 beside it |
|---|---|---|---|---|
| 128 ms from 1,000 entries/s | 0.37, 0.45, 0.41 | 0.53, 0.76, 0.61 | 299, 360, 355 | 232, 290, 295 |
| **The time for 384 entries, and 16 seals** | 0.51, 0.49, 0.51 | 0.58, 0.53, 0.57 | 321, 266, 312 | 294, 280, 308 |

I had expected half the signatures and a third of the runs to halve a round's cost. They cut it by about a third: signatures were only 10% of
the sequencer's profile and a quarter of a mirror's, and the rest is fsyncs, wake-ups and page faults. So twice the rounds cost 60 us more,
and the interval follows the number of entries instead. `fullRoundEntries` and `sealsPerSlot` set that trade-off. Shorter slots than 128 ms
would store more batch records than 58bd425.

With mirrors 80 ms away the chosen rule gave a p99 of 0.70, 0.75 and 0.70 s, against 1.03, 0.78 and 0.77 s; the target was 0.6 s. At 70 orders/s on a
local network it gave 0.36 against 0.40 s, and the idle cluster used 0.19 against 0.18 cores, in one run each.

## Raft and RPC linger
Fixed limits, with rounds of 128 ms at 2,000/s, one run each:

| Raft | RPC | p50, s | p99, s | CPU of the shards |
|---|---|---|---|---|
| 20 ms | 10 ms | 0.231 | 0.344 | 441 |
| 5 ms | 10 ms | 0.236 | 0.459 | 685 |
| 20 ms | 2 ms | 0.233 | 0.369 | 403 |
| 5 ms | 2 ms | 0.213 | 0.331 | 681 |
| 8 ms | 1 ms | 0.188 | 0.288 | 564 |

A Raft entry costs about 2 ms, so a short fixed linger is expensive, and the extra load takes back much of the gain. A switch in both
packages shortened it only once a batch has 128 requests or a frame 32 records. It also kept three times the duration of a commit, which
rose from 2.5 ms at half load to 6 to 15 ms at saturation. The two were not timed separately.

| Workload | Off | On |
|---|---|---|
| 2,800/s on one shard and one frontend: p99, s | 0.42, 0.39, 0.44 | 0.50, 0.38, 0.37 |
| The same: p50, s | 0.29, 0.29, 0.32 | 0.32, 0.26, 0.26 |
| The same: CPU of the shard | 211, 221, 249 | 280, 272, 271 |
| 3,100/s on two of each: p50, s | 0.37, 1.18, 0.42, 0.39, 0.27, 0.30, 0.39 | 3.0, 2.4, 3.6, 0.37, 1.44, 0.31, 1.53 |

The last row surprised me, because by its rates the rule should rarely apply there. I did not find the cause. Capacity matters more than
35 ms, so the switch stayed off. The batch period below replaced it, and the rule for rounds.

## One period for frames and entries
A call waited for the frontend's frame, the Raft linger and the reply's frame, and the leader still woke for each of about 600 frames a
second. Now frontends send, and leaders propose, at multiples of one period on the wall clock. Two alternatives were rejected on paper: a
leader that proposes shortly after the first frame loses its phase to every straggler, and a phase in each reply needs state for each stream.

From here on the machine saturated at 4,400 to 6,000 orders/s, and its speed drifted by a third. One run each, at 2,500/s after 30 s of warm-up:

| Period, slot | Threads of a shard or sequencer | Mean ms of newOrder, authorization, challenge, finalize, download | p50, p99 in s | Shards, us |
|---|---|---|---|---|
| Before, with 8 s of warm-up | 1 or 2 | | 0.30, 0.45 | 357 |
| 10 ms, 80 ms | 1 | 16, 15, 28, 106, 12 | 0.20, 0.36 | 326 |
| 10 ms, 80 ms | 2 | 15, 14, 27, 97, 11 | 0.19, 0.25 | 348 |
| 5 ms, 64 ms | 2 | 9, 8, 22, 73, 6 | 0.14, 0.18 | 400 |
| 40 ms, 256 ms, with 8 s of warm-up | 1 | 49, 39, 60, 276, 28 | 0.48, 0.74 | 203 in another run |

A process with one thread does not poll the network while a flush yields with `Gosched`, so a node keeps a second thread from 0.1 cores, and a
flush on the only thread sleeps instead. At 3,500/s, alternating, 5 ms lost its advantage, probably because frames then miss their entry:

| Period | p50, s | p99, s | Shards, us |
|---|---|---|---|
| 5 ms | 0.180, 0.188 | 0.39, 0.34 | 360, 379 |
| **10 ms** | 0.182, 0.191 | 0.29, 0.31 | 252, 268 |

## Spare and scarce CPU time
Short timers cost what long ones save, so they follow the utilization of the node's cores. At 4,400/s the scarce state took 897, 907 and 954 us per
certificate, and the spare one 1,162 and 1,207, though the last two were slowed by overload. At 3,500/s sequencer, mirrors and readers took 107 against 208 to 216 us.
The price of 64 ms slots is batch records of up to 52 bytes per entry. From 1,500 entries/s that is more than 58bd425 stores, at most twice as much.

- My first thresholds were 92% and 80%. A machine at 5,000/s with a rising latency was only 86% busy, so they are 85% and 70%.
- Switching at once was a mistake. The orders in progress tripled, the clients' HTTP/1.1 pools opened a connection for each, and the handshakes
  kept the p99 at 3 to 8 s for 10 s and more, in 4 of 4 runs. With growth over 10 s, one of two runs at 4,400/s was clean. The other collapsed like both runs
  that never left the spare state, and so did all four at 5,800/s. So that spiral exists without the switch.
- Slots of 512 ms in the scarce state would save an estimated 3%. They were not built, because every waiting order holds memory and a connection.

Two further changes were not timed by themselves: a round's outcome is committed without waiting for the period, and cached orders are evicted
after 10 s. Before, a shard's collection took 50 to 95 ms of CPU time with a full cache.

## Results of the timers
| Workload | Runs |
|---|---|
| Pooled at 3,200/s: p99, s | 0.44, 0.38, 0.63. In the last the machine was slow, and CPU time became scarce. |
| Pooled at 2,300/s, mirrors 80 ms away, through the proxies of `mtca-sim chaos`: p99, s | 0.57, 0.60, 0.63 |
| Pooled at 70/s: p99, s | 0.32 |
| Storm mix, us behind the frontend: 58bd425 at 1,100/s, alternating with this version at 1,900/s | 1,533 and 1,575; 718 and 770 |
| The same with the frontend | 4,090 and 4,217; 2,303 and 2,103 |

So the target of 0.25 s is missed, and that of 0.6 s is met in one run of three.

## Sealing segments
The largest spikes came every 65,536 entries, when all ten copies of the log sealed a segment on the same disk, and a round waited for a mirror and
a reader in turn. Ten stores in one process, with nothing else running, show the cost. The table has the longest call in ms, in three alternating runs:

| Seal | `Sync` | fsync of the segment | Rename over the old tail file, which frees its blocks | fsync of a tail file | fsync of a directory |
|---|---|---|---|---|---|
| In `Sync` | 62, 83, 66 | 34, 48, 36 | 19, 27, 22 | 16, 17, 15 | 6, 14, 10 |
| **Deferred** | 22, 10, 5 | 18, 7, 8 | 0 | 20, 5, 4 | 5, 1, 3 |

Now the tail file continues into the next segment, and each copy seals after a random delay. `Sync` waits only for the replacement of the tail file, and the
old one is closed after the lock is released. The records did not change, but a reader of the file skips those of sealed segments. The price is one more
segment in memory for up to 4 s, and a second write of the entries that arrive in that time.

`mtca-sim load --dev --rate 3200 --ramp 10s --warm-up 20s --duration 20s`, alternating, which used 6.3 of the 8 cores:

| Seal | p99, s | p99.9, s | p99 of the second of the first seal, s | CPU of all servers |
|---|---|---|---|---|
| In `Sync` | 0.29, 0.33, 0.46 | 0.37, 0.38, 0.53 | 0.38, 0.40, 0.51 | 1,457, 1,502, 1,560 |
| **Deferred** | 0.28, 0.29, 0.29 | 0.31, 0.34, 0.35 | 0.30, 0.31, 0.26 | 1,517, 1,440, 1,488 |

At 2,600/s the p99 was 0.27, 0.33 and 0.25 s, so the target of 0.25 s is still missed. `strace` was useless here: it overloaded the cluster.

## What remains
The median is 0.18 to 0.19 s and a quiet second has a p99 of 0.22 to 0.24 s, so the timers leave little room for any spike. In one run under `perf`, whose p99
was 0.46 s, the slow seconds had page faults of growing heaps, up to 330 ms of CPU time in a process, and flushes of the shards' write buffers, 75 to 195 ms each.
Collections took at most 50 ms. Fewer collections were worse: `GOGC=400` gave a p99 of 0.64 s in one run, with a frontend of 719 instead of 305 MiB. Touching
the heap's pages ahead of time, the thread governor and the onset of the scarce state were not examined.
