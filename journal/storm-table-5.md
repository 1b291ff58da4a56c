# The full storm on the final code

## The question
Since [the last run](storm-table-4.md), fixes have changed the main job's path: each validation closes its connection again, congested links move leaders, the throttle starts differently, and the memory of shards and readers has new bounds.
Does the storm still keep 99% within 10 s, and is memory flat now? Memory rose only after millions of renewals, and leaders moved only between machines, so one machine cannot tell.

Afterwards, a part of the same cluster is offered 1.5 times its capacity, which has been measured only on one machine.

## The run
5063867d ran once. All machines were AMD EPYC Zen 5 with IFMA, which [the last run](storm-table-4.md) lacked, so I cut the servers to the target's **300 cores**: 36 frontends of 5, 20 shard machines of 4, 3 sequencer replicas of 4, and 2 each for 3 readers,
6 archives and 5 mirrors. 48 generators had 5 cores each, and 12 resolvers 2. It offered 40.0 million renewals of a population of 40.2 million at 50,000/s, without retries. The kills were at seconds 100, 220, 340 and 460,
the landmark at about 470, and the cut from 666 to 676. The cluster was held for 61 minutes, which took 343 core-hours with the overloads below.

| Minute | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 | 11 | 12, with the cut | 13 |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| Within 10 s, % | 99.96 | 99.74 | 99.92 | 99.73 | 99.92 | 99.94 | 99.94 | 99.89 | 99.92 | 99.88 | 99.82 | 84.2 | **97.97** |
| Without one generator | 99.98 | 99.75 | 99.93 | 99.75 | 99.94 | 99.95 | 99.94 | 99.89 | 99.93 | 99.88 | 99.87 | 85.0 | 99.95 |

**So the last minute missed the 99%, again through one generator.** Its host withheld 57% from second 700 on, and it started orders up to 18 s late. I chose it after the run; no other lagged by more than 1.7 s.
Four more generators than before did not help, because one of 48 is still over 1% of the load.

| | Result | The last run |
|---|---|---|
| Delivered | **48,646/s**: 37,915,923 of 37,936,691 valid orders | 48,769/s |
| Rejected; timed out; invalid; wrong responses | **18,538**; 2,230; 0; 0 | 0; 1,418; 0; 0 |
| The limit | 172 s: 40 million times 1.29 ms, on 300 cores. That count is the last run's, and is too high for these faster cores. | 131 s |
| Distance | **4.6 times** for 800 s, which the offered rate sets: 2.8 for the cost of 3.6 ms, and 1.7 because the servers were busy for 58% of the time | 6.1 |
| Peak MiB of a frontend, a shard replica, a reader, a sequencer replica | 1,611, 872, 697, 1,515 | 1,604, 942, 1,073, 1,426 |
| Landmark-relative downloads | 645,041, and none failed. I did not find out why they were fewer. | 8.8 million |
| Stale clients | 155,600 refreshed, and none failed | |
| The history check | Passed, for 42.2 million leaves in 8 copies. It includes the overloads, which were declared as degraded. | Passed |

### When the machines finished
| Phase, in seconds | Half | 90% | All | Why the last were last |
|---|---|---|---|---|
| Populate, 4 machines | 226 | about 1,100 | about 1,100 | More work: the sequencer's part |
| Fetch, 37 machines | under 210 | about 350 | 356 | They waited over 210 s for the sequencer's part. |
| The storm's last delivery, shards and frontends | 795 | 795 | 795 | The load ended at 778, and the lagging generator later. |

| Share of one | Best | Median | Worst | Why |
|---|---|---|---|---|
| Shard, certified/s | 2,424 | 2,420 | 2,392 | Its leader was killed. |
| Frontend, delivered/s | 1,541 | 1,403 | 1,088 | Its host withheld 21%. |

### One order
Seconds, of the issued orders. Most of the slowest 1% are those of the cut.

| Phase | p50 | p99 | Mean in the median tenth | Mean in the slowest 1% |
|---|---|---|---|---|
| The generator's lag | 0.00 | 0.04 | 0.00 | 1.47 |
| Connection and account | 0.00 | 0.28 | 0.01 | 0.23 |
| Renewal information | 0.07 | 0.37 | 0.08 | 0.24 |
| New order | 0.15 | 0.76 | 0.16 | 0.42 |
| Authorize | 0.57 | 3.46 | 0.62 | 1.96 |
| Finalize | 0.68 | 7.75 | 0.73 | **8.07** |
| Download | 0.09 | 1.33 | 0.11 | 0.91 |
| The client's own pauses | 0.00 | 2.00 | 0.03 | 0.40 |

| Waiting for | Per certificate | Mean ms |
|---|---|---|
| Batch periods, the tunnel and scheduling, for one call | 15 | 43 |
| A shard's window | 1.0 | 2.0 |
| A shard's read of an authorization; its commit of a validation | 4.1; 1.9 | 19; 28 |
| Within those: the event loop; the queue of a disk read | 12; 3.4 | 1.4; 3.6 |
| Name servers and sites in a validation, median | 1.8 | 226 |
| Certification | 1 | 509 |
| Within that: a round of the sequencer, with its upload | | 247, 139 |

### The machines
| Role | Computing | System calls | Network | Disk | Withheld | Idle | Idle of one | Busy µs per certificate |
|---|---|---|---|---|---|---|---|---|
| Frontends | 33% | 9% | 27% | 0% | 6% | 26% | 13 to 33% | **2,499** |
| Shards | 29% | 9% | 12% | 2% | 6% | 40% | 33 to 46% | **821** |
| Sequencer | 16% | 5% | 10% | 1% | 11% | 56% | 49 to 63% | 77 |
| Readers | 18% | 7% | 12% | 1% | 16% | 47% | 37 to 57% | 43 |
| Archives | 5% | 10% | 15% | 3% | 8% | 59% | 37 to 85% | 73 |
| Mirrors | 8% | 4% | 8% | 0% | 7% | 73% | 67 to 78% | 42 |
| Generators | 22% | 7% | 26% | 0% | 8% | 37% | 12 to 49% | 2,652 |
| Resolvers | 6% | 10% | 16% | 0% | 9% | 58% | 45 to 68% | 158 |

| Median resident MiB at second | 60 | 180 | 360 | 540 | 650 | 770 | The last run at 770 |
|---|---|---|---|---|---|---|---|
| Frontend | 959 | 1,116 | 1,106 | 1,107 | 1,107 | 1,304 | 1,323 |
| Shard replica | 480 | 526 | 613 | 647 | 664 | 685 | 742 |
| Reader | 434 | 471 | 510 | 537 | 568 | 658 | 1,028 |
| Sequencer replica | 318 | 373 | 384 | 387 | 385 | 383 | 378 |

## What it shows
1. **300 cores of this kind serve the storm,** with less slack. 1,992 valid orders were rejected in the 12 s after the shard's kill, and 16,546 in the 42 s from the cut on. The last run rejected none.
2. The gain is the machines', and not the code's: the servers' busy time fell from 4.4 to 3.6 ms, and no change aimed at it.
3. Nine leaders moved without a kill, each from a host that withheld 41 to 53%. None moved for a congested link.
4. **Memory still rises,** by 205 MiB on a shard replica and 224 on a reader, against 238 and 391. [The causes](shard-memory.md) are known. The backlog of the cut adds the last step of frontends and readers.

## Overload
Generators for 1.5 times the whole cluster would have needed 360 more cores. So 10 of the frontends took the load, with the storm mix but 99.9% new names, because the population was used up. Each rate ran once.

| Offered orders/s | Seconds | Delivered/s | |
|---|---|---|---|
| 20,000 | 40 | about 14,900 | A quarter was rejected, and the frontends were 4% idle. From the generators' own summaries. |
| 25,000 | 120 | **13,247** | 13,600 in the first minute, and 12,200 in the second |

**The capacity was not measured.** A run at 16,000/s between those two had no rejection, and I first took it for the capacity. But only 26 of the 48 generators had reported it, and the number of leaves
confirms that it offered about 8,700/s. Probably the others missed its start time.

The storm's cost of 2.5 ms gives about 18,000/s for these 10 frontends, with a tenth withheld. Against that estimate, 1.4 times the capacity delivered **74%**. Even against the 14,900/s that they did deliver, the second minute
had only 82%. **So the target of 85% is missed.** Only new orders were rejected, and 4 orders timed out.
A certificate cost the frontends 2.9 ms instead of 2.5: each came with 13.2 requests instead of 9.7, and 0.83 connections instead of 0.47. Their hosts withheld 14% instead of 6%, which I did not separate from the overload.

## What stands in the way
| Target | Obstacle |
|---|---|
| 99% in every minute | One generator on a slow host. Generators that each have under 1% of the load would need 100 machines. |
| Flat memory | Counters and summaries that last for days |
| 200 or 150 cores | The storm keeps 173 busy, and 63 of those carry packets outside our processes. |
| 85% in an overload | The handshakes and requests of rejected clients |
