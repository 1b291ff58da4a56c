# Certification in a storm, and the log's cost at ordinary rates

## Problem
In [the storm](storm-table-1.md) certification took 1.5 s of an order: 216 ms for a `Submit`, 661 ms for a round, and 96 ms more for a reader. The log alone had [taken 0.32 s](order-latency.md) at the same rate and distances.

## Method
`experiments/lognetwork` is `mtca-sim log-bench` with 20 shards. It delays packets through a TUN device, because the kernel had no netem: 10 to 160 ms to the mirrors and back, one of them at 10 Mbit/s, and 2 ms each way within the CA.
It also stops each node for 30% of the time, 8 ms on average. That reproduces most of the delay: the median entry waited 0.65 to 1.0 s. It includes no real shard, so not the shard's commit of the outcome.

## Cause
Each stage took a whole round's entries before the next began, at a few µs for each entry on a slow machine. A slot lasted as long as the seal and the upload together, so a round had 15,000 entries or more, which made every stage
longer, and so the slot. And a busy mirror sometimes began `add-entries` before it had verified the checkpoint that was sent 10 ms earlier. It then rejected the upload and closed the connection. The next rounds passed through
TCP's slow start, and the CA doubled the 10 ms.

## Changes, each by itself
50,000 entries/s for 22 s, on an idle 32-core AMD EPYC with 6 cores for each cluster and its files in memory. The variants ran at the same time, three times. Times are in ms, from an entry's arrival to its outcome at the shard.

| Variant | p50 | p99 | Upload | The three replicas' µs for each entry |
|---|---|---|---|---|
| Before | 649, 712, 715 | 1,888, 2,174, 1,722 | | 17.1, 13.4, 13.9 |
| **All three changes** | 486, 481, 469 | 658, 652, 642 | 144, 162, 160 | 19.5, 15.5, 15.4 |
| Without the mirror's wait of up to 250 ms for the checkpoint | 531, 586, 823 | 2,480, 1,699, 3,050 | 206, 247, 371 | 18.9, 14.9, 15.0 |
| Without the seal during the previous upload | 535, 506, 549 | 747, 708, 813 | 193, 199, 201 | 18.7, 14.8, 15.1 |
| Without slots of at most 2,500 entries | 536, 458, 494 | 880, 659, 687 | 185, 133, 178 | 17.6, 14.8, 14.1 |

The wait removes the tail, and the early seal gains 50 ms. The short slots gain 17 ms, which is within the noise. On 4 busy cores their medians were 652, 791 and 711 against 737, 720 and 834, and 724, 1,027 and 810 before.

**Mirrors of another implementation do not wait, and get the third row,** which is no better than before. With them the CA's delay must first grow, and these runs are too short to show how well it does then.

On separate machines at 10,000 renewals/s, one run with these changes had rounds of 245 ms, with seals of 27 and uploads of 140 ms.

## The backlog of an outage
After a cut of 10 s one round took all 650,000 entries. Nothing was certified for 3.5 s, and the readers then copied for 4 s before they served any proof. Rounds of a backlog now end at the first run boundary beyond 65,536 entries, or
beyond those of 1.5 s. Three alternating runs on 4 busy cores:

| | One round | **Bounded rounds** |
|---|---|---|
| Thousands of entries waiting 3 s after the cut | 665, 635, 648 | 447, 473, 375 |
| 6 s after it | 101, 86, 102 | 103, 260, 303 |
| p99 to the outcome, s | 14.4, 14.2, 14.5 | 12.1, 12.6, 12.3 |
| p50, s | 5.4, 5.4, 5.2 | 5.6, 6.1, 5.9 |
| p99 of the further wait for a reader, s | 4.4, 4.3, 3.5 | 2.3, 2.2, 2.1 |

So the oldest orders finish about 4 s sooner, and the end of the backlog up to 2 s later. I kept the bound, because frontends cannot deliver 650,000 certificates at once, and can now start earlier. On separate machines at 10,000/s the
backlog was gone after 3 s.

## Fewer rounds while orders are slow anyway
A profile at 4,500 entries/s is flat: system calls take 36 to 62% of each role, and the runtime's monitor thread up to 16%. Nearly all is paid for each round. Frontends lengthen their [batch period](batch-period.md) when latency matters
less than CPU time, so shards now pass it on, and 20 ms double the entries of a round. The same machine, 16 cores for each variant, at the same time:

| Load | Variant | Sequencer, mirrors and readers, µs | p50, s | p99, s |
|---|---|---|---|---|
| Renewals at 4,000/s | 400 entries for each round | 213, 201, 206 | 0.82, 0.77, 0.83 | 4.1, 3.9, 4.2 |
| | **By the period** | 142, 137, 139 | 0.84, 0.80, 0.85 | 4.1, 3.9, 4.1 |
| Pooled orders at 5,000/s | **By the period** | 180, 187, 182 | 0.302, 0.305, 0.302 | 0.420, 0.403, 0.403 |
| | 250 entries for each round | 209, 215, 213 | 0.296, 0.299, 0.293 | 0.388, 0.388, 0.392 |

A renewal costs 67 µs less. By the formula, pooled orders at about 1,000/s, whose frames are too empty for 10 ms, wait 40 ms longer; I did not measure that.

**The log cannot bring the pooled p99 to 0.3 s.** The shortest rounds gain 11 to 32 ms for 29 µs, and more on the shards, so I did not take them.

## Not built

| Option | Expected gain | Why not |
|---|---|---|
| Readers fetch the entries at the seal record | Half of their 55 ms | The shard's commit runs beside it and takes longer. |
| The shard commits an outcome outside its batch period | 10 to 20 ms | The reader runs beside it. |
| Seals in every slot, of which the newest is signed | No estimate of the upload's end | A restarted mirror waits for the last seal, so each must be signed and sent. |
| A reader's head and seal records in files that are overwritten | Up to 27% of a reader's time without calls, or under 1% of a renewal | They are the evidence of a rollback, and would need new rules for torn writes. |
| CUBIC for uploads | 10 ms [earlier](order-latency.md) | The network namespace did not permit it, so it was not measured again. |

## What remains
- Certification stops for about 3 s when the sequencer's leader is killed, of which the election is 0.85 s. The rest is probably the rollback check and new connections to distant mirrors.
- The check of a path sometimes aborts an upload to the mirror at 10 Mbit/s, whose full link delays the check's connection. That was [fixed later](fixes/mirrors/full-link-counted-as-an-outage.md).
