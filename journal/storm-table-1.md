# Where the storm's time goes, after the shards' collapse was fixed

## The question
With [the shards' windows](shard-window.md), generators that have twice the cores they use, and resolvers on machines of their own: where does the time of 40 million renewals at 50,000/s go,
and which share is the largest? The [last run](renewal-storm.md#the-run-on-380-cores) could not separate its five causes.

One machine cannot tell. It carries a tenth of the rate, its packets are nearly free, and it has neither 600 connections between frontends and shards nor hosts of unequal speed.
The smallest cluster that answers the question has the servers of the last run, so that the two can be compared. Each machine exists only while it is needed.

## The run
1ea5fde1 ran once, on virtual AMD EPYC machines with IFMA, whose traffic passes through a tunnel that uses their cores. The servers had 369 cores: 30 frontends of 8, 20 shard machines of 5, 3 sequencer replicas, 3 readers and 6 archives of 2, and 5 mirrors of 1.
24 generators had 8 cores each, and 8 resolvers 4. The mirrors and faults are those of [the storm](../docs/performance.md#the-storm), with kills at seconds 100, 220, 340 and 460, the landmark at about 620, and the cut at 672.
A trial of 20 s had renewed up to 1.4 million of the certificates. The run offered the rest at 50,000/s for 760 s, without retries.

| | Result |
|---|---|
| Delivered | **38,845/s**, 29.6 million of 37.1 million valid orders. The last run had 31,486/s. |
| Within 10 s | **69.6%**, and 74.7 to 85.0% in each of the first 8 minutes. The last run had 51.5%. |
| Time for 40 million at that rate | **1,030 s** |
| The limit | **163 s**: 40 million times 1.5 ms, on 369 cores. That is 0.6 ms of signatures, handshakes, system calls and writes ([estimate](roofline.md)) in the server processes, and 54 packets at 16 µs. A packet cost the frontends 15.5 µs here. |
| Distance | **6.3 times.** 3.6 is the cost of a certificate, 5.4 ms of busy time on the servers, and 1.8 is that they were busy for 57% of the time. The offered rate alone allows no less than 4.9. |
| Wrong responses; stale clients that failed | 0; 0 of 152,000 |
| Peak MiB of a frontend, a shard replica, a sequencer replica | **2,105**, 1,549, 1,521. The shards' rose steadily from 640. |

### When the machines finished
| Phase, in seconds | Half | 90% | All | Why the last were last |
|---|---|---|---|---|
| Populate, 4 machines | 485 | 1,603 | 1,603 | More work: the sequencer's part cannot be divided. |
| Fetch, 37 machines | 300 | 447 | 487 | More work: 17 GB for a sequencer replica. All include 199 s of waiting for the population. |
| Start, until each archive is complete | 179 | 231 | 282 | Leaders waited for the sequencer's fetch, and then for its snapshot. |
| The storm, frontends and shards | 780 | 780 | 780 | All still delivered in the last sample, 20 s after the load. **None finished its share.** |

The storm is open-loop, so a slow machine shows as a smaller share, not as a later end:

| Share of one | Best | Median | 90% | Worst | Why the worst were worst |
|---|---|---|---|---|---|
| Shard, certified/s of 2,440 | 2,006 | 1,946 | 1,891 | 1,865 | They had 6 to 15 Raft terms, against 1 to 7 for the best. Their hosts withheld only 3 to 8%. |
| Frontend, delivered/s of 1,625 | 1,612 | 1,356 | 960 | 741 | One was killed, and its host withheld 47%. The other four below 1,000 were like the rest in idle and withheld time, and are unexplained. |

### One order
Seconds, of the issued orders only:

| Phase | p50 | p99 | Mean in the median tenth | Mean in the slowest 1% |
|---|---|---|---|---|
| The generator's lag | 0.00 | 0.31 | 0.01 | 0.67 |
| Connection and account | 0.00 | 1.35 | 0.04 | 0.53 |
| Renewal information | 0.09 | 1.28 | 0.13 | 0.81 |
| New order | 0.27 | 2.54 | 0.32 | 1.36 |
| Authorize | 1.09 | 17.52 | 1.21 | **17.64** |
| Finalize | 2.19 | 9.94 | **2.33** | 5.16 |
| Download | 0.26 | 2.28 | 0.36 | 0.67 |
| The client's own pauses | 0.00 | 2.00 | 0.25 | 0.38 |

A typical order takes 4.6 s, of which all servers together compute and send for 5 ms, and shards read for 0.6 ms. **The rest is waiting.** These are means in ms, between two faults (seconds 240 to 330), and after the snapshots had begun (510 to 660):

| Waiting for | Per certificate | 240 to 330 | 510 to 660 |
|---|---|---|---|
| A frontend's admission (whole run) | 10.9 | 2 | 2 |
| A shard's window | 1.1 | 6 | 105 |
| Batch periods, the tunnel and scheduling, for one call: the caller's time less the handler's | 20 | **46** | 55 |
| A shard's linearizable read (`GetAuthorization`'s handler) | 7.5 | **42** | 106 |
| A shard's commit (`RecordValidation`'s handler) | 2.7 | **65** | 143 |
| Within those: the event loop | 18 | 5 | 16 |
| Within those: the queue of a disk read, whose own time is 0.1 to 0.2 | 4 | 12 | 47 |
| Within those: a write of the Raft log, and then of the archive | | 6, 10 | 8, 22 |
| Name servers and sites in a validation, median | 2 | 394 | 461 |
| Name servers in a CAA check, median | 1 | 128 | 181 |
| Certification (`FinalizeOrder`'s handler) | 1.1 | **1,482** | 1,564 |
| Within that: a `Submit`, and one round of the sequencer | | 216, 661 | 264, 627 |
| A reader that lacks the batch so far (`Prove`'s handler) | 1 | 96 | 75 |

### The machines
Shares of all 760 s. *Network* is the busy time outside our processes, mostly the tunnel. System calls are mostly sockets too.

| Role | Computing | System calls | Network | Disk | Withheld | Idle | Idle of one machine | Busy µs per certificate |
|---|---|---|---|---|---|---|---|---|
| Frontends | 34% | 9% | 19% | 0% | 12% | 26% | 16 to 34% | **3,812** |
| Shards | 35% | 9% | 10% | 2% | 9% | 35% | 14 to 46% | **1,367** |
| Sequencer | 32% | 9% | 15% | 2% | 13% | 29% | 24 to 36% | 85 |
| Readers | 20% | 7% | 13% | 1% | 22% | 37% | 25 to 44% | 63 |
| Archives | 3% | 7% | 9% | 2% | 15% | 63% | 46 to 73% | 58 |
| Mirrors | 15% | 7% | 11% | 0% | 6% | 61% | 51 to 75% | 42 |
| Generators | 30% | 9% | 18% | 0% | 12% | 31% | 20 to 47% | 2,798 |
| Resolvers | 7% | 15% | 18% | 0% | 14% | 47% | 37 to 56% | 320 |

A frontend's profile is flat: system calls 16%, signatures 10%, allocation 10%, TLS handshakes 9%, and the collector 7%. Frontends sent or received 69 packets for each certificate. On shards the event loop has 35 to 40%,
compactions 11 to 15%, reads 8 to 11%, and snapshots 12% while they run.

### The misses
| Outcome of a valid order | Millions | Cause |
|---|---|---|
| Late | 3.9 | The waits above, and the last two minutes |
| Rejected: too many validations | 3.0 | **Descriptors.** Every frontend reached 17,100 to 18,800 of 20,000, which allow 5,000 validations. |
| Invalid | 1.7 | **The generators,** see below |
| Timeout | 1.1 | Three quarters in the last two minutes |
| Rejected: the shard is overloaded | 0.85 | Its window, mostly from second 495 on |
| Connection error | 0.75 | The generators' descriptors, and 442,000 resets by frontends |
| Rejected: a shard did not respond | 0.12 | Counted for each request, with landmark downloads. This was the collapse's symptom. |

### The history check
It read 32.3 million leaves, 32.1 million received certificates and all 8 copies of the log in 485 s, and failed `latency` and `outage`. The latter had 779 orders that were finalized after 10:17:51 and became valid during the cut.
I had given it the time at which I asked for the cut, but the three links were cut between 51.9 and 52.7 s. With the cut from 52.7 s, a second check of one copy passed `outage` for 459,592 orders, and failed only `latency`.

## What it shows
1. **No shard collapsed.** The slowest certified 93% of what the fastest did. Shards dropped about 120,000 expired requests.
2. **The generators did not keep up, although they had 2.6 times the cores that their processes used.** Three ran out of descriptors after an early stall, reset the CA's validations, and never recovered, because each failing order then
   held its connections longer. They caused 82% of the invalid orders. Six more lagged by 5 to 14 s at times. The other 15 had 88.8 to 92.3% within 10 s before the cut, at most 7 invalid orders each, and a lag of at most 1.4 s.
   So this run also measured a storm in which an eighth of the sites fail. Those took the frontends' validation slots, and their polls probably explain much of the 7.5 reads of an authorization, for 1.9 names.
3. **The cluster did not recover from the cut.** Deliveries fell to 3,600/s at the end, while the shards' machines were 40% idle and their backlogs empty. All frontends were at their descriptors' limit, lookups timed out, a CAA check took 2.9 s,
   and each certificate cost 44 reads of an authorization. All generators were out of descriptors too, so I cannot say how much of this is the CA's.
4. **The killed sequencer replica never caught up.** It needed 29 s to join, and then copied one snapshot after another, in 145 to 260 s each. The group had no spare replica for 11 minutes.
5. **Leadership moved 146 times without a fault.** 53 transfers were for reachability, nearly all because one client of 30 or 93 was missing. 49 were for latency, and 44 back to the preferred replica.
6. **A shard's waits rose 2 to 4 times** from second 495 on, before the landmark. The profiles at second 570 show snapshots, which those at 40 lack. The windows then rejected orders while the machines were 30% idle.
7. Providers polled for their landmark-relative certificate 21,000 times a second before any existed, and 3.4 million of those downloads succeeded afterwards.
8. The monitor, on 2 cores beside the stale clients, ended 5.5 to 8.9 million entries behind.

## What to speed up, largest first
Machines mostly waited, so coordination comes before instructions.

1. Make the generators immune to their own descriptors: serve the sites from another process, and bound the connections. Until then no run can show 99%.
2. Shorten an order, which also frees the descriptors: 1.5 s of certification, and about 100 ms for each of its sequential calls, half of it outside any handler.
3. Stop the polls of a running validation from reading the shard every 0.5 s, and keep failing sites from the slots of others.
4. Pace and stagger the snapshots, and stop the transfers that load alone causes.
5. Let a sequencer replica catch up under load.
6. Then the frontends' 3.8 ms, of which 1.7 is system calls and the network.

## Mistakes
- I freed a source's disk before the frontends had fetched their one small file from it. Their step waited for 10 minutes in the foreground, which cost 100 of the cluster's 360 core-hours. Run every step in the background, and look at it after seconds.
- The trial had shown one generator 7 s behind, and "too many open files". I took that for slow hosts, which I could not change, and went on.
