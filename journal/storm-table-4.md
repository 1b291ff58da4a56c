# The full storm with room for slow hosts

## The question
[The last run](storm-table-3.md) missed the 99% through one generator, shards without a reserve, and mirrors that its recording proxy saturated. With those causes removed, does every minute that has a quorum of mirrors
keep it, for all 40 million certificates? And do the fixes since then hold at that size: the resolvers' limit, the windows' queue, the leaders' moves, the shards' memory and the uploads on a full link?

Each of these showed only at full size, or after minutes of it. The cluster has 20 shards instead of 15, and more and smaller frontends and generators, because one thread carries a machine's traffic.

## The run
51850784 ran once, on the same kind of machines, without IFMA. The servers had **395 cores**: 36 frontends of 7, 20 shard machines of 5, 3 sequencer replicas of 4, 3 readers of 3, 6 archives of 2 and 5 mirrors of 2.
44 generators had 5 cores each, and 12 resolvers 3. It offered 39.98 million renewals at 50,000/s, with the warm-up, and without retries. The kills were at seconds 100, 220, 340 and 460, the landmark at about 480, and the cut from 669 to 679.
The cluster was held for 46 minutes, which took 248 core-hours.

| Minute | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 | 11 | 12, with the cut | 13 |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| Within 10 s, % | 99.93 | **98.45** | **98.999** | 99.97 | 99.99 | 99.97 | 99.72 | 99.60 | 99.99 | 99.99 | 99.99 | 86.5 | 99.97 |
| Without two generators | 99.96 | 99.92 | 99.96 | 99.97 | 99.98 | 99.97 | 99.96 | 99.99 | 100.00 | 99.99 | 99.99 | 86.5 | 99.98 |

**So two minutes missed the 99%, through one generator.** Its host withheld 25 to 58% from second 55 to 125, it started orders up to 9 s late, and 35 and 58% of them were on time in those minutes. A second one lagged by up to 5 s in minutes 7 and 8,
without such withholding. The other 42 each had over 99% in every minute without the cut. I chose those two after the run, by their results; they also had the longest lags.

| | Result | The last run |
|---|---|---|
| Delivered | **48,769/s**: 37,888,070 of 37,889,488 valid orders. The others timed out. | 46,998/s |
| Rejected; invalid; wrong responses | **0; 0; 0** | 225,991; 514; 0 |
| The limit | 131 s: 40 million times 1.29 ms, on 395 cores | 140 s |
| Distance | **6.1 times** for 800 s, which the offered rate sets: 3.4 for the cost of 4.4 ms, and 1.8 because the servers were busy for 55% of the time | 6.1 |
| Peak MiB of a frontend, a shard replica, a reader, a sequencer replica | 1,604, 942, 1,073, 1,426 | 1,661, 1,082, 943, 1,490 |
| Landmark-relative downloads | 8.8 million, and none failed | 1.5 million |
| The history check | Passed, for 39.0 million leaves in 8 copies | Failed only `latency` |

### When the machines finished
| Phase, in seconds | Half | 90% | All | Why the last were last |
|---|---|---|---|---|
| Populate, 4 machines | 316 | 1,014 | 1,014 | More work: the sequencer's part |
| Fetch, 37 machines | 78 | 253 | 268 | They waited 170 s for the sequencer's part. |
| The storm's last delivery, shards | 780 | 780 | 785 | The load ended at 777. |
| The same, frontends | 785 | 785 | 785 | |

| Share of one | Best | Median | Worst | Why |
|---|---|---|---|---|
| Shard, certified/s | 2,443 | 2,438 | 2,425 | Its leader was killed. |
| Frontend, delivered/s | 1,457 | 1,403 | 1,156 | Its host withheld 21%. |

### One order
Seconds, of the issued orders. Most of the slowest 1% are those of the cut.

| Phase | p50 | p99 | Mean in the median tenth | The last run | Mean in the slowest 1% |
|---|---|---|---|---|---|
| The generator's lag | 0.00 | 0.16 | 0.00 | 0.00 | 0.77 |
| Connection and account | 0.00 | 0.29 | 0.01 | 0.02 | 0.28 |
| Renewal information | 0.08 | 0.38 | 0.08 | 0.08 | 0.21 |
| New order | 0.15 | 0.58 | 0.15 | 0.19 | 0.37 |
| Authorize | 0.57 | 3.60 | 0.60 | 0.72 | 1.79 |
| Finalize | 0.69 | 6.61 | 0.73 | 1.76 | **8.15** |
| Download | 0.09 | 1.91 | 0.10 | 0.17 | 1.56 |
| The client's own pauses | 0.00 | 2.00 | 0.02 | 0.03 | 0.41 |

| Waiting for | Per certificate | Mean ms | The last run |
|---|---|---|---|
| Batch periods, the tunnel and scheduling, for one call | 15 | 43 | 36 |
| A shard's window | 1.0 | 0.2 | 17 |
| A shard's linearizable read | 4.1 | 13 | 34 |
| A shard's commit | 2.0 | 21 | 54 |
| Within those: the event loop; the queue of a disk read | 12; 3.7 | 0.7; 1.9 | 5.2; 12.9 |
| Name servers and sites in a validation, median | 1.8 | 243 | 258 |
| Certification | 1 | 487 | 1,300 |
| Within that: a round of the sequencer, with its upload | | 254, 146 | 733, 454 |

### The machines
| Role | Computing | System calls | Network | Disk | Withheld | Idle | Idle of one | Busy µs per certificate |
|---|---|---|---|---|---|---|---|---|
| Frontends | 32% | 8% | 22% | 0% | 2% | 37% | 25 to 40% | **3,093** |
| Shards | 30% | 9% | 13% | 3% | 2% | 44% | 38 to 48% | **1,032** |
| Sequencer | 26% | 6% | 12% | 1% | 1% | 53% | 37 to 62% | 106 |
| Readers | 15% | 5% | 10% | 1% | 1% | 69% | 68 to 70% | 53 |
| Archives | 6% | 12% | 19% | 5% | 2% | 57% | 49 to 86% | 86 |
| Mirrors | 10% | 5% | 9% | 0% | 1% | 73% | 68 to 86% | 51 |
| Generators | 31% | 9% | 28% | 0% | 2% | 29% | 21 to 33% | 3,030 |
| Resolvers | 6% | 10% | 13% | 0% | 3% | 68% | 63 to 70% | 206 |

| Median resident MiB at second | 60 | 180 | 360 | 540 | 650 | 770 |
|---|---|---|---|---|---|---|
| Frontend | 943 | 1,098 | 1,097 | 1,098 | 1,098 | 1,323 |
| Shard replica | 504 | 549 | 634 | 710 | 737 | 742 |
| Reader | 637 | 696 | 764 | 840 | 887 | 1,028 |
| Sequencer follower | 314 | 374 | 378 | 376 | 375 | 378 |

## What it shows
1. **The cluster served the storm,** and rejected nothing, also in the kills and the cut. I changed its sizes and the code together, so the run does not say how much each gave.
2. After the cut, deliveries resumed in 3 s, and reached 189,000/s. Most of the backlog took 5 s, and the rest 22.
3. One leader moved without a kill, from a host that withheld 53%, and returned 142 s later. No upload to the mirror with 10 Mbit/s was aborted. It ended 31 million entries behind.
4. **Memory is not flat.** A shard leader's live heap grew from 263 to 334 MB in 520 s. 31 MB of that were counters, [which should have left the heap](fixes/overload/receipts-filled-the-heap.md). Readers gain [about 10 bytes for each entry](fixes/overload/reader-memory-grew.md). The sequencer's leader had 288 MB in Pebble's allocations, and 46 in indexes of frames.
5. In the backlog after the cut, checks of DNSSEC timed out 83 times on the frontends. No order failed, and the resolvers' limit rejected none.

## What stands in the way of 300 cores
The storm keeps 216 of these cores busy, and 74 of those carry packets outside our processes. 300 would be 72% busy, with no room for a slow host or the cut's backlog; a shard at 69% already rejected orders in the last run.
The profiles are flat. On the newer machines of [the smaller run](storm-table-2.md) a certificate cost 3.0 ms, which would be 150 busy cores, but none were available for this one.
