# The cost of the WAL archive

**Question.** The archive may add 3% to the CPU time of a certificate, and the log alone must take 500,000 entries/s again. Does it? The first is undecided, and the second is missed.
All runs are on an idle 32-core AMD EPYC virtual machine, with one `wal-archive` node on the same disk. Versions alternated.

## The renewal storm

4,000 orders/s on b4ce41c, with certificates that were issued just before. The figures are µs of all nodes per certificate.

| Version | Run 1 | Run 2 | Run 3 | p99, s |
|---|---|---|---|---|
| 72de1a0 | 3,585 | 3,568 | 3,491 | 4.9 to 5.1 |
| b4ce41c | 4,028 | 3,689 | 3,821 | 5.6 to 5.8 |
| b4ce41c with `wal_archives = []` | 3,811 | 3,667 | 3,837 | |

The archive adds 5.7%, 0.6% and −0.4%, so the noise exceeds the limit. The archive node alone uses 83 to 94 µs, or 2.3%, which is a lower bound. At 400 orders/s it uses 7%, because it has less to batch.
The ratio of the medians to 72de1a0 is 1.07, with or without the archive. On [10 million aged certificates](aged-population.md), an earlier commit had 1.00.

## The log alone

`mtca-sim log-bench --rate 600000`, in entries/s:

| Version | Duration | Run 1 | Run 2 | Run 3 |
|---|---|---|---|---|
| 72de1a0 | 8 s | 236,352 | 239,621 | 352,885 |
| b4ce41c | 8 s | 281,985 | 278,788 | 296,612 |
| 2d367ea | 4 s | 316,796 | 321,778 | 331,886 |
| 2d367ea with `wal_archives = []` | 4 s | 549,259 | 535,431 | 534,101 |
| 58bd425 | 4 s | 456,214 | 566,005 | 557,573 |

**A wrong guess.** We expected the removal of the entries from seal records to restore the rate of 58bd425. It does so only without the archive, whose path is the new limit.
The archive node uses 1.0 µs per entry, a third of a core, so its CPU is not the cause.

## Options, none of them tried

| Option | Why it may help |
|---|---|
| Raise `maxArchiveBatchBytes` from 4 MiB | One append is in flight. At 241 bytes per entry, the measured rate equals one full batch every 54 ms. An RPC can carry about 16 MiB. |
| Keep several appends in flight | It also hides a bucket's latency. A create requires its predecessor, so the [protocol](wal-archive-protocol.md) needs new seeds first. |
| Upload snapshots less often than every 64 MiB | At this rate that is about once per second, on the same disk. |

The storm needs a sixth of the measured rate, so the cost of a renewal comes first.
