# A fifth of the storm, on a fifth of 300 cores

## The question
Do machines of the full run's sizes serve their share of 50,000/s on 300 server cores, with 99% within 10 s, and if not, which role gives way first? That share is 2,000 orders/s for a frontend of 8 cores,
and 3,300/s for a shard machine of 5. And does the [changed procedure](storm-procedure.md) work there: generators that survive the mirrors' cut, and a cut whose time is measured?

One machine cannot tell, because its packets are nearly free, and they were a third of the cost in [the last run](storm-table-1.md). A shard needs three machines, so the smallest cluster with the full run's proportions
has three of them and five frontends, at 10,000/s.

## The runs
5321a549 ran on virtual AMD EPYC machines with IFMA, whose traffic passes through a tunnel that uses their cores. The servers had 70 cores: 5 frontends of 8, 3 shard machines of 5 with 3 shards, 3 sequencer replicas, a reader and an archive of 2, and
5 mirrors of 1 at [the storm's distances](../docs/performance.md#the-storm). 7 generators had 5 cores each, 2 resolvers 2, and the auditor 4. The population was 6 million. The cluster was held for 21 minutes, which took 31.5 core-hours.

Each column is one run, without retries. In the first, the sequencer's leader was killed at second 70 and a shard's at 140, each for 30 s, and the three nearest mirrors were cut off from 302.8 to 312.7.
Providers downloaded landmark-relative certificates from second 40 to 180, and about 10,000 a second from 280 on. The second had no fault.

| | 10,000/s for 360 s | 14,000/s for 120 s |
|---|---|---|
| Delivered | 9,694/s | 13,245/s |
| Within 10 s, by minute | 99.99, **98.60**, 99.85, 99.98, 99.89, and 90.8% with the cut | **87.4**, 99.3% |
| Busy time of the servers for one certificate | **2.96 ms**; the last run had 5.4 | 3.02 ms |
| The limit: 0.6 ms and 43 packets at 16 µs, on 70 cores | 65 s | 29 s |
| Distance | **5.5 times**: 2.3 for the cost, and 2.4 because the offered rate kept 41% of the cores busy | 4.1 times |
| Peak MiB of a frontend, a shard replica, a sequencer replica | 1,667 in the cut, 707, 1,013 | 1,846, 784, 1,020 |
| Orders that generators dropped; their longest lag | 0; 1.55 s, in the burst after the cut | 0; 0.50 s |
| Wrong responses | 0 | 0 |

None of the first run's 72,000 stale clients failed. The history check of both runs read 5.5 million leaves in 6 copies. It passed `outage` with the measured cut, and failed only `latency`, with 2.7% of the orders of both runs.

**This is easier than the full run in two ways.** A frontend calls 3 shards instead of 15, so its frames are fuller, and the log has a fifth of the rate and a seventh of the size.

### When the machines finished
| Phase, in seconds | Half | 90% | All | Why the last were last |
|---|---|---|---|---|
| Populate, 2 machines | 71 | 90 | 90 | More work: the sequencer's part |
| Fetch, 13 machines | 18 | 64 | 65 | More work: 5.5 GB for a shard machine |
| Start, until each archive is complete | 3 | 46 | 59 | Leaders copied 6.5 GB to the one archive |
| Check, 7 machines | 37 | 62 | 62 | The auditor waited for a mirror of 1 core |

| Share of one, first run | Best | Median | Worst | Why |
|---|---|---|---|---|
| Shard, certified/s | 3,244 | 3,233 | 3,188 | Its leader was killed. |
| Frontend, delivered/s | 2,085 | 2,049 | 1,601 | Its host withheld 34%. |

### One order
Seconds, of the first run's issued orders. The slowest 1% are those of the cut.

| Phase | p50 | p99 | Mean in the median tenth | The same in the last run | Mean in the slowest 1% |
|---|---|---|---|---|---|
| The generator's lag | 0.00 | 0.02 | 0.00 | 0.01 | 0.00 |
| Connection and account | 0.00 | 0.18 | 0.01 | 0.04 | 0.33 |
| Renewal information | 0.04 | 0.22 | 0.05 | 0.13 | 0.29 |
| New order | 0.10 | 0.62 | 0.11 | 0.32 | 0.44 |
| Authorize | 0.47 | 2.65 | 0.52 | 1.21 | 1.24 |
| Finalize | 0.63 | 8.73 | 0.66 | 2.33 | **10.11** |
| Download | 0.05 | 0.52 | 0.06 | 0.36 | 0.85 |
| The client's own pauses | 0.00 | 2.00 | 0.03 | 0.25 | 0.33 |

A typical order takes 1.4 s, of which the servers compute and send for 3 ms. It waits for:

| Waiting for | Per certificate | Mean ms |
|---|---|---|
| Batch periods, the tunnel and scheduling, for one call | 14 | 24 |
| A shard's linearizable read (`GetAuthorization`'s handler) | 4.1 | 22 |
| A shard's commit (`RecordValidation`'s handler) | 2.0 | 31 |
| Within those: the event loop; the queue of a disk read | 11; 3.5 | 1.2; 3.8 |
| Name servers and sites in a validation, median | 1.8 | 202 |
| Certification (`FinalizeOrder`'s handler) | 1 | 501 |
| Within that: a round of the sequencer, with its upload | | 246, 140 |

### The machines
Shares of the first run. *Network* is the busy time outside our processes, mostly the tunnel.

| Role | Computing | System calls | Network | Disk | Withheld | Idle | Idle at 14,000/s | Busy µs per certificate | In the last run |
|---|---|---|---|---|---|---|---|---|---|
| Frontends | 27% | 7% | 16% | 0% | 12% | 37% | **15%** | **2,030** | 3,812 |
| Shards | 27% | 8% | 6% | 3% | 5% | 52% | 38% | 604 | 1,367 |
| Sequencer | 5% | 2% | 9% | 1% | 2% | 81% | 69% | 101 | 85 |
| Reader | 15% | 7% | 16% | 1% | 3% | 59% | 56% | 75 | 63 |
| Archive | 5% | 11% | 15% | 4% | 22% | 43% | 40% | 61 | 58 |
| Mirrors | 6% | 3% | 7% | 0% | 3% | 80% | 63% | 87 | 42 |
| Generators | 26% | 9% | 20% | 0% | 4% | 40% | 25% | 1,981 | 2,798 |
| Resolvers | 6% | 10% | 13% | 0% | 6% | 65% | 45% | 117 | 320 |

Shares of a machine's busy time, from 10 s of `perf record -a -g` in the first minute. The entries after the tunnel overlap.

| Machine | Largest entries |
|---|---|
| Frontend | The tunnel's process 18%; request handlers 25%, system calls 13%, validation 9%, TLS handshakes 7%, signatures 6%, allocation 5% |
| Shard | The tunnel's process 8%; the event loop 31%, of which applying commands 20%; system calls 16%, compactions 12%, reads 10%, flushes 7% |
| Generator | The tunnel's process 23%; system calls 14%, TLS handshakes 10%, the scheduler 6%, signing requests 5%, checking certificates 4% |

No function of a process has over 4% by itself.

## What it shows
1. **The rate fits.** At their share of 300 cores, frontends were busy for 50% of the time and shards for 41%. No leader moved without a fault, although one shard machine's host withheld 31% at times.
2. **The kill of the sequencer's leader alone broke the 99%.** The election took 0.85 s and deliveries fell to a quarter for 3 s. No order was late, but 8,169 new ones were rejected as "issuance is overloaded".
3. **The cluster recovered from the cut,** and so did the generators. Deliveries resumed within a second, and the backlog took 3 s. Frontends reached their 13,750 connections, and a generator 11,800 descriptors.
4. **A slow frontend rejects admitted orders.** The first run's 13,300 "service is overloaded" all came from the frontend whose host withheld 34%, and 9,400 of them were polls, challenges, finalizations and downloads.
5. **A starved frontend collapses.** At 14,000/s one host withheld 60 to 70% for 15 s. Its frontend used 1.6 to 4.2 cores, and delivered 2 to 173/s. The others then reached their descriptors' limit. Healthy ones delivered 3,200 to 3,500/s.
6. **The restarted sequencer replica took 21 s to join,** against 1 s for a shard's. It then needed no snapshot.
7. Uploads to the mirror with 10 Mbit/s were aborted as stalled, also without an outage. It ended 556,000 entries behind.

## Mistakes
- The second run's table first gave one frontend 9,401/s. Its first sample had timed out, so its counters were taken to start at 0.
- `start` ended on two shard machines while their groups' archives were incomplete, because it asked only local leaders. Both are fixed.
