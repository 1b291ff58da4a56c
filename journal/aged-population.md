# An aged population for the benchmark

## Problem

On separate machines the storm fell from 50,000/s to 23,000/s when all orders became renewals ([storm-mix.md](storm-mix.md)). No run on one machine showed
that, because its setup obtained the certificates a minute earlier, so their records were in memory. The benchmark needs certificates that are days old,
tens of millions of them, in the formats of two versions, and it must follow formats that are about to change.

## Options

| Option | Cost for 10 million | Verdict |
|---|---|---|
| Issue them over ACME | At 4,000/s, 42 minutes of a whole machine. All are new, their authorizations are reusable, and a round has 1,000 entries instead of 20. | No: it is not the state that ordinary traffic leaves. |
| Run the real nodes under a fast virtual clock | Not built. The simulator has one thread, and each command would be applied three times. | No |
| Write the databases' files directly | Not built. It is the fastest, but a second implementation of every format. | No |
| Apply real commands with past times to one replica of each group, and link its files into the others | 7 to 8 minutes on half of 32 cores | Chosen |

The stages are a pipeline: workers build the frontends' requests, each shard applies its part on its own goroutine, and the sequencer appends the runs and signs in parallel.
The result looks like a replica that has just installed a snapshot, so the nodes need no special start. The second release started on it unchanged at the first attempt.

What this duplicates is the frontends' requests and the leaders' choice of commands, in `populate/requests.go` and the two `offline.go`. A test therefore sends the same 16 orders
through ACME, and compares every record of the shard, the sequencer and a reader without knowing their types. It ignores which mirrors cosigned, random bytes other than
IDs and account keys, the numbers in two records with Raft positions, and the counters of rate limits. The running time, the placement by name and the end of the copy of the accounts each changed those files by a few lines.

| Part of the CPU time, 440 µs per certificate on a 4-core Xeon | Share |
|---|---|
| ML-DSA cosignatures, 8 for each batch record | 62% |
| Keys and entries | 13% |
| Flushes and compactions | 11% |
| The shards' state machines | 8% |
| The sequencer's state machine | 2.5% |

I expected the shards to be the limit. Random bytes instead of cosignatures would more than halve the time, but no download could then be verified.

### Details

- **Rounds have 20 entries at any size.** With real rounds of 250 ms, 10 million certificates would leave nearly as many batch records as 40 million, 40 GB of them, and 100,000 would have one each.
  A small and a large population would then differ in more than their size.
- **The newest certificate is 8 hours old,** so that no renewal reuses an authorization. The oldest is 6 days older, which leaves 15 hours for the runs.
- **Site n has log index n.** Everything else derives from a seed, and a Feistel permutation gives the order of the renewals, so a generator has no table. My first version put the index into the name, to tell
  which generator serves a site. That left 22 random bits, and names that compress better than real ones. The generator is now the name's random part modulo their number.
- **The second release's population** comes from that release plus the two commits that added the generator. A patch in the repository would have been a second copy of 500 lines,
  and a current builder with old formats would need every old command. The one difference that the generator must know is the placement of orders, which is in `population.json`.
- **40 million do not fit** on the 78 GB of the measuring machine. 10 million take 20 GB in the second release's format, and 45 GB with the WAL archive, whose objects nothing shares.

### Failures

- The history check reported changed downloads under the storm mix. certbot gets the CA certificate after the leaf, and the second download came from another client type.
- The orders list of a provider seemed to lack an order. The generator's HTTP parser dropped the link to the next page.
- Two runs with 10 million failed after 8 minutes, the first without a message, because my command had hidden it. I suspected the disk. `mtca dev` waits until the WAL archive is
  complete, which took 80 s, and the caller waited 60 s. With a million it had taken 14 s.

## The starting point

The renewal storm at 4,000 orders/s, measured for 17 s after a warm-up of 8 s, which is what 100,000 certificates allow. Each series alternated on its own
32-core AMD EPYC virtual machine without IFMA, with 2 frontends, 2 shards and a warm page cache. The generator took another 1,700 to 1,800 µs where it was recorded. No valid order was missed.

| Series | Version | Population | CPU per certificate, µs | Frontends | Shards | Readers | Archive | p99, s |
|---|---|---|---|---|---|---|---|---|
| 1 | 72de1a0 | 100,000 | 3,715, 3,562, 3,571 | 2,232 | 551 | 665 | | 5.1, 5.1, 5.0 |
| 1 | 3841b83, with rate limits in the shards | 100,000 | 3,785, 3,586, 3,604 | 2,191 | 635 | 653 | unused | 5.2, 5.0, 5.0 |
| 2 | 72de1a0 | 100,000 | 3,302, 3,279, 3,413 | 2,062 | 506 | 617 | | 4.9, 4.9, 5.0 |
| 2 | 72de1a0 | 10 million | 3,836, 3,616, 3,691 | 2,088 | 850 | 634 | | 5.4, 5.3, 5.3 |
| 2 | 192cba4, with the WAL archive too | 100,000 | 3,515, 3,795, 3,490 | 2,081 | 630 | 621 | 79 | 5.3, 5.3, 5.2 |
| 3 | 72de1a0 | 10 million | 4,212, 4,021, 4,128 | 2,309 | 946 | 707 | | 6.2, 5.5, 5.7 |
| 3 | 54bb8f8 | 10 million | 4,129, 4,128, 4,192 | 2,213 | 1,017 | 692 | 78 | 6.2, 6.3, 6.2 |
| 3 | 54bb8f8 | 100,000 | 3,761, 3,606, 3,950 | 2,236 | 669 | 653 | 81 | 5.3, 5.3, 5.6 |

The roles' figures are medians. The same version differs by up to 12% between series, so only rows of one series compare.

- **Against 72de1a0,** the cost is 1.06 with 100,000 certificates and 1.00 with 10 million. The p99 is 0.3 to 0.5 s worse.
- **10 million against 100,000** is 1.12 for 72de1a0 and 1.10 for 54bb8f8, nearly all of it in the shards, which take 1.5 to 1.7 times as much. That is less than I expected, and the true
  ratio is probably higher: the frontends' 2,200 µs dilute it, all files were in the page cache, and three replicas shared each page. No node exceeded 1,007 MiB, and the whole cluster was ready within 2.4 s.
- **Readers** cost 620 to 710 µs at either size, because a random certificate is in no cache of theirs even among 100,000.

One run of `mtca-sim endpoints` on the 10 million of series 3. [earlier-figures.md](earlier-figures.md#other-endpoints) has all rows of 54bb8f8.

| Endpoint | Offered/s | 72de1a0: p50 ms | CPU above idle, µs | 54bb8f8: p50 ms | CPU above idle, µs |
|---|---|---|---|---|---|
| Renewal information | 5,000 | 12.1 | 380 | 11.5 | 426 |
| Standalone download | 200 | 5.0 | 3,825 | 5.3 | 4,374 |
| Revocation | 200 | 79 | 4,347 | 82 | 5,836 |
| Orders list of a provider | 200 | 1,411 | 12,557 | 2,187 | 15,755 |

A provider's orders list is the worst: both versions fell behind 200/s, at 113 and 88 pages a second. A page reads up to 500 orders for each shard.
