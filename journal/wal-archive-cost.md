# The cost of the WAL archive

**Question.** The archive may add 3% to the CPU time of a certificate, and the log alone must take 500,000 entries/s again. Does it? At first, one was undecided and the other missed. The later sections have the remedies.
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

## Segments, larger appends and a slower scrub

A profile put 75% of the node's time into creating files: `openat` 41%, the two fsyncs 16%. CPU time for one durable 48 KiB, less the 70 µs of the benchmark's own wake-up, in two runs:

| Write | µs |
|---|---|
| A new file, fsync, rename, fsync of the directory | 707, 409 |
| **Append, fdatasync** | 189, 199 |
| The same after `fallocate`, or with `O_DIRECT` | 172, 194; 187, 189 |
| Overwrite a file of zeros | 127, 138 |

So the node [appends log objects to segments](wal-archive-stores.md#segments). Overwriting would save 60 µs more, here and in the Raft log, but writes each byte twice.
Each row below includes the earlier ones. The storm had 4,000 orders/s and no earlier certificates.

| Version | Log alone, entries/s | Node, µs per certificate |
|---|---|---|
| 5658543 | 234,767, 309,739, 314,885 | 75, 83, 77 |
| Segments | 307,473, 297,666, 296,117 | |
| The scrub reads 2 log objects instead of 8, on another connection | 303,797, 312,519, 329,718 | |
| Appends of 16 MiB instead of 4 | 434,386, 405,262, 418,346 | 32, 31, 34 |
| `wal_archives = []` | 535,756, 523,770, 527,502 | |

The storm's appends are far below 4 MiB, so its gain is that of the segments. **A second wrong guess:** that the two fsyncs also limited the log. They did not. One run of the benchmark has 2.4 MB,
so a batch of 4 MiB had one entry, and nothing was batched at all.

The scrub read up to 4 MB a second in each group, whatever its load. That was 12% of the shards' CPU time in a profile of 8 shards. It now reads 256 KiB/s, or what a cycle of 3 days needs. That gain was not measured by itself.

## Compression

With the new RPC transport and pipelined rounds, the log still took 413,000 entries/s. These variants of 1d5c5cc alternated in one session, each by itself:

| Variant | Run 1 | Run 2 | Run 3 | On a tmpfs, one run | Node, µs per entry |
|---|---|---|---|---|---|
| Unchanged | 406,866 | 412,822 | 413,470 | 468,306 | 0.66 to 0.75 |
| Encrypt chunks of 1 MiB in parallel | 443,821 | 408,667 | 416,143 | | 0.61 to 0.67 |
| No snapshot during the run | 431,936 | 422,197 | 407,231 | | 0.59 to 0.68 |
| **Compress blocks of 256 KiB with S2, in parallel** | 467,100 | 452,545 | 445,712 | 525,992 | 0.24 to 0.26 |
| `wal_archives = []` | 491,845 | 522,371 | 513,542 | | |

**Two more wrong guesses:** parallel encryption and fewer snapshots gain nothing beyond the noise. Compression gains 10%, and a tmpfs 13 to 16%, so the bytes on the one disk, which all 11 nodes share here, matter
more than the leader's CPU time. **The target of 500,000 stays missed** on that disk, by 10%; without the archive it is barely met. An archive on its own disk, as a deployment has, was not measured.
Compressing the Raft entries themselves would cut the three Raft logs too, and is the next thing to try.

The store now sees compressed sizes. An observer of the store who also places orders could in principle learn from them whether a guessed text occurs in a neighboring command. Commands contain contacts, but no private keys.

## The budget of a certificate

The node's 32 µs are 1.5% of the 2,150 µs that a renewal now costs, and the leaders' side of an append is about 1.5% of the shards' time. The limit is 5%. We did not repeat the comparison of whole storms with
and without the archive, because its noise exceeds that limit.

## Several appends in flight

| Option | Outcome |
|---|---|
| Concurrent creates in any store | A sequential append that arrives late always collides with its successor's name. A later one of a pipeline does not: it lands inside the next leader's chain, or beyond a gap. Readers would have to skip such objects, or each failover under load would start a generation. Rejected on paper. |
| The node creates an object only after its predecessor, by name and tag | No gaps, but it is a second protocol, and hides only the node's latency, which is about 1 ms. Not built. |
| Start the next PUT during the LIST | It saves half a LIST in the mean wait. A fenced writer could then leave two chained objects, which a reader takes for acknowledged ones. Rejected on paper. |

With a bucket, a command waits for 1.5 appends on average, and no pipeline could save more than the half.
