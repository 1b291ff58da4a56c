# The full storm after the speed work

## The question
Does the system that served [a fifth of the storm](storm-table-2.md) serve all of it on at most 300 server cores, with 99% within 10 s in each minute that has a quorum of mirrors? If not, which role gives way first?

The smaller run could not tell, for three reasons. A frontend now calls 15 shards instead of 3, so its frames are emptier. The log, its readers and its mirrors get five times the rate. And shards write snapshots
and fill their memory only in a run of 13 minutes. The smallest cluster that answers the question has the target's 300 cores, and each machine exists only while it is needed.

## The runs
5ebf54c0 ran on virtual AMD EPYC machines **without IFMA**, a generation older than those of the last two tables. Their traffic passes through a tunnel, of which one thread serves a machine. The cluster was held for 64 minutes, which took 274 core-hours.

**The first attempt, on 297 cores, collapsed within 30 s** and was aborted. The tunnels of its four resolvers were full, and [nothing limited new orders](fixes/overload/resolver-overload-collapse.md). So it says nothing about 23 frontends.

The run had 369 server cores: 32 frontends of 8, 15 shard machines of 5, 3 sequencer replicas of 4, 3 readers of 3, 6 archives of 2 and 5 mirrors of 1. 35 generators had 6 cores each, and 12 resolvers 3 or 4. It offered the remaining 36 million
certificates at 50,000/s for 690 s, without retries. The kills were at seconds 100, 220, 340 and 460, the landmark at about 140, and the cut from 614 to 624.

| | All generators | Without the one that failed |
|---|---|---|
| Delivered | **46,998/s** of 48,760 valid orders; the last full run had 38,845/s | 1,381/s each, of 1,393 |
| Within 10 s | **94.4%**; it had 69.6% | 97.2% |
| By minute | 95.2 to 97.0%, then 75.8% with the cut, and 93.8% | **98.7**, 99.5, 99.8, 99.5, 99.8, 99.3, 99.8, **98.7, 98.0, 99.0**, 78.0 with the cut, and **96.5%** |

| | Result |
|---|---|
| Time for 40 million at that rate | 851 s |
| The limit | **140 s**: 40 million times 0.6 ms and 43 packets at 16 µs, [as before](storm-table-2.md), on 369 cores |
| Distance | **6.1 times**: 3.4 for the cost of 4.4 ms of busy time, and 1.8 because the servers were busy for 56% of the time. The offered rate alone allows no less than 5.7. |
| Wrong responses | 0, but [115 correct orders became invalid](fixes/validation/unasked-resolver-cleared-the-ca.md), and 399 more at the failed generator |
| Peak MiB of a frontend, a shard replica, a reader, a sequencer replica | 1,661, 1,082, 943, 1,490. The shards' rose steadily, by about 300. |
| The history check | 33.6 million leaves in 8 copies. It failed only `latency`. It began after the first attempt, whose histories were truncated. |

### When the machines finished
| Phase, in seconds | Half | 90% | All | Why the last were last |
|---|---|---|---|---|
| Populate, 4 machines | 320 | 1,042 | 1,042 | More work: the sequencer's part |
| Fetch, 32 machines | 109 | 291 | 294 | They waited 190 s for the sequencer's part. |
| The storm's last delivery, shards | 695 | 695 | 700 | |
| The same, frontends | 710 | 710 | 710 | That is the last sample. |

| Share of one | Best | Median | Worst | Why |
|---|---|---|---|---|
| Shard, certified/s | 3,161 | 3,149 | 2,955 | Its host withheld 16%, and 30 to 55% from second 450 on. |
| Frontend, delivered/s | 1,568 | 1,519 | 978 | A slow machine, whose tunnel lost datagrams. The killed one had 1,219. |

### One order
Seconds, of the issued orders:

| Phase | p50 | p99 | Mean in the median tenth | The same at a fifth of the size | Mean in the slowest 1% |
|---|---|---|---|---|---|
| The generator's lag | 0.00 | 0.06 | 0.00 | 0.00 | 0.01 |
| Connection and account | 0.00 | 0.32 | 0.02 | 0.01 | 0.18 |
| Renewal information | 0.07 | 0.36 | 0.08 | 0.05 | 0.36 |
| New order | 0.17 | 1.25 | 0.19 | 0.11 | 0.71 |
| Authorize | 0.65 | 4.44 | 0.72 | 0.52 | 3.37 |
| Finalize | 1.61 | 9.84 | **1.76** | 0.66 | **9.88** |
| Download | 0.12 | 0.95 | 0.17 | 0.06 | 0.75 |
| The client's own pauses | 0.00 | 2.00 | 0.03 | 0.03 | 0.47 |

| Waiting for | Per certificate | Mean ms |
|---|---|---|
| Batch periods, the tunnel and scheduling, for one call | 15 | 36 |
| A shard's window | 1.0 | 17 |
| A shard's linearizable read (`GetAuthorization`'s handler) | 4.1 | 34 |
| A shard's commit (`RecordValidation`'s handler) | 2.0 | 54 |
| Within those: the event loop; the queue of a disk read | 12; 3.7 | 5.2; 12.9 |
| Name servers and sites in a validation, median | 1.8 | 258 |
| Certification (`FinalizeOrder`'s handler) | 1 | **1,300** |
| Within that: a round of the sequencer, with its upload | | 733, 454 |

### The machines
*Network* is the busy time outside our processes, mostly the tunnel.

| Role | Computing | System calls | Network | Disk | Withheld | Idle | Idle of one | Busy µs per certificate | At a fifth of the size |
|---|---|---|---|---|---|---|---|---|---|
| Frontends | 32% | 7% | 19% | 0% | 3% | 38% | 27 to 42% | **3,154** | 2,030 |
| Shards | 37% | 10% | 15% | 3% | 4% | 31% | 24 to 35% | **971** | 604 |
| Sequencer | 25% | 6% | 11% | 2% | 5% | 52% | 35 to 62% | 106 | 101 |
| Readers | 15% | 5% | 10% | 0% | 8% | 62% | 61 to 63% | 56 | 75 |
| Archives | 4% | 8% | 13% | 3% | 5% | 67% | 53 to 85% | 63 | 61 |
| Mirrors | 19% | 21% | 17% | 0% | 6% | 36% | **19** to 80% | 61 | 87 |
| Generators | 30% | 10% | 25% | 0% | 3% | 32% | 23 to 41% | 2,836 | 1,981 |
| Resolvers | 5% | 9% | 11% | 0% | 7% | 67% | 47 to 78% | 214 | 117 |

One signature check took 83 µs on these machines and 59 on the last ones, which is most of the rise. Signatures are 17% of a frontend's process here.

### The misses
| Outcome of a valid order | Thousands | Cause |
|---|---|---|
| Timeout, connection error, dropped | 933 | **One generator,** on a slow machine. It fell behind in the warm-up, and its reconnections then kept it there. |
| Late | 701 | Four fifths in the cut and its backlog; the others in dips of the log |
| Rejected: the shard is overloaded | 224 | Two thirds at one shard |
| Other rejections | 2 | Failovers |

## What it shows
1. **The minutes of the first three kills and of the landmark kept 99%.** The archive's kill fell into the slow host's time. Leadership moved twice without a fault, against 146 times. The restarted sequencer replica joined in 5 s.
2. **The cluster recovered from the cut.** Most of the backlog took 8 s, and the rest 25. The last full run never did.
3. **A shard at 3,300/s has no reserve for a slow host.** Its leader's calls then waited 200 to 1,000 ms while the machine was 25 to 40% idle. One leader moved away, and was handed back in the cut's backlog.
4. **Finalization took 2.7 times as long as at a fifth of the size.** The mirrors' single cores were saturated whenever the monitor read them through the recording proxy.
5. **300 cores of this kind are too few.** The storm needs 220 busy cores, and a frontend's tunnel thread was already 80 to 95% busy at 1,560/s.
6. After the run, 50,000 concurrent reads of old orders gathered at the slowest shard, and some failed for 30 s. So the generators read only about a third of their samples again.

## Mistakes
- I gave the resolvers half the machines of the last full run, because the stream had saved their packets. That left no room for the fallback to datagrams.
- I did not see that [the aborted generators were still running](fixes/tests/aborted-generator-kept-running.md), because `status` said `running` for the old step too.
- 1,430 orders/s is too much for one generator's tunnel on these machines.
