# A renewal without a bundle or a batch record

## Problem

Readers took 692 µs of a renewal's 4,129, and renewal information for a random certificate cost 426 µs in all. 40 million sites ask for it every 3 hours.
Renewal information and `replaces` each made two reader calls. One decompressed a bundle of 256 entries for a validity period (58% of a reader's profile), and
the other read a batch record of 19 KB for the entry's origin (13%). `replaces` then fetched the issuance record from a shard.

The roofline is three lookups in memory (renewal information, `replaces`, the proof), at about 5 µs for each batched call, plus 5 µs for each of two readers to copy the entry: 25 µs.

## Options

| Option | Outcome |
|---|---|
| [Cache the summaries of tiles that were read](renewal-cost.md) | Each restart, and each random certificate of a week, misses. |
| Every frontend has all validity periods, and follows a feed of revocations and windows | No call at all, which saves about 10 µs. But each of 16 frontends would load and hold the data, and a confirmed revocation would need a second wait to show in the client's next request. Not built. |
| A file with a fixed record for each entry, read with `pread` | No heap, but a system call and a worker for each request, and a disk read for each after a cold start. Not built. |
| Put the predecessor into the name set's record | It covers only unchanged names and the latest certificate, and records of earlier releases lack it. Not built. |
| **Summaries of all unexpired entries in a reader's memory, with a derived file for each segment** | Chosen |

A summary is the validity period, the origin and a checksum. A tile has few distinct periods, and each shard's sequence numbers in it are consecutive, so two index bytes
and a count of equal bytes give both. The reader replies on the receiving goroutine. Anything irregular has no summary and takes the earlier path: null entries, entries that no
batch record locates, the end of an abandoned log, and expired ones.

The frontend sends the origin with the new order. That order's shard nearly always issued the certificate, and checks the account and the names itself. It only confirms. After any
failure the frontend reads the record and repeats the checks, so each error still has one source. With the same names, that record also shows the precedent, which saves the read of the name set's index.

**The checksum.** A restored shard can have another entry at a logged entry's position, so the frontend compared the two. The exact substitute is the leaf hash, which costs a
cold read, or a request to the bucket. A false match now needs the same validity period to the second and the same 16 bits of a CRC. An entry that a client supplies, as in a revocation, is still compared exactly.

**A stale status.** An order with `replaces` needs the status only for its exemption. It used to get 503 once the sequencer had been down for 10 s. Now only a refusal by a rate limit becomes a 503.

## Gain

The renewal storm at 3,000/s from 300,000 certificates, on 24 cores of an otherwise idle AMD EPYC, before and after the first commit alone (189a414 and 8e09a47), in 3 alternating runs of 12 s. In µs per certificate:

| | Readers | Frontends | Shards | All | p99, s |
|---|---|---|---|---|---|
| Before | 695, 636, 673 | 1,998, 1,831, 1,902 | 467, 434, 456 | 3,408, 3,110, 3,258 | 4.9, 4.9, 4.9 |
| After | 72, 64, 61 | 1,835, 1,880, 1,710 | 454, 457, 417 | 2,570, 2,633, 2,394 | 4.7, 4.8, 4.8 |

One of the first run's 35,051 orders timed out. The other comparisons ran alternately with the generator on 3 cores of a busy Xeon, from 200,000 certificates. Fixed costs dominate them.

| Change | Readers in a storm of 450/s | Renewal information at 4,000/s, all nodes, with their idle cost | Without it |
|---|---|---|---|
| Before (189a414) | 941, 987, 952 | 452, 454, 451 | 398, 380, 401 |
| Summaries (8e09a47) | 195, 195, 192 | 180, 168, 141 | 124, 102, 69 |
| Also the [batch period](batch-period.md) and other work (aeca991) | 119, 103, 92 | 79, 74, 89 | 37, 14, 42 |
| Also summaries of partial tiles, and the [later changes](cold-endpoints.md) (7d38d4f) | 84, 83, 86 | 96, 77, 82 | 51, 31, 39 |

The precedent from the predecessor is in the last row. The shards' 640, 610 and 624 µs became 606, 614 and 608, which is within the noise. The read had been 7% of their profile.

I first summarized only full tiles, four times a second. But some clients ask for the renewal information of a certificate that they have just obtained, and those requests were
an eighth of a reader's remaining profile. A reader now summarizes each head at once.

## At 40 million

A population of that size did not fit the disks, so the parts were measured separately on the Xeon.

| Part | Result |
|---|---|
| Memory (`BenchmarkSummaries`, 8 shards) | 183 MiB |
| Reading the 611 files at a start | 0.13 s, and 0.34 s with a cold page cache. Readiness does not wait, and a request reads its own file. |
| A lookup | 0.45 µs |
| Deriving them after an upgrade or a loss, from 300,000 | 3 µs for each entry, and 6 µs cold. That extrapolates to 2 to 4 minutes on one core, newest first. |
| Renewal information at 5,000/s from 700,000, after a start with a cold page cache (9b9c730) | 61, 64 and 67 µs, or 33, 17 and 38 without the nodes' idle cost. The cluster was ready within 3 s. |

An incident can revoke 10 million scattered serial numbers. A reader's map took 44 bytes for each, and 206 ms under its lock at each expiry. Sorted chunks take 10 bytes and 3 ms
(`BenchmarkRevocationTable`). A bitmap would be smaller, but each revocation has its own time and reason. A status is assembled in one function of the reader, so a set of serial numbers with one window needs no change in the frontends.

## The remaining calls

Counted over 7,151 certificates of the renewal storm, with 1.8 names each. A batched call costs about 13 µs at both ends together, and a period of latency.

| Call | Per certificate | Why it stays |
|---|---|---|
| `GetAuthorization` for a fetch or poll | 2.4 | Another frontend may have advanced it, and a status must never go back. |
| `GetAuthorization` before a challenge | 1.9 | The cached order was used once, and [returned a challenge to `pending`](fixes/validation/challenge-returned-to-pending.md). |
| `RecordValidation` | 2.0 | The result, and the start of a slow validation |
| `CreateOrder`, `FinalizeOrder` | 2.0 | |
| `GetKeyClaim` | 0.95 | The certificate's key must not be an account's. |
| `GetAccount` | 0.9 | The lease of an account that is not cached |
| `GetOrder` | 0.4 | Polls, and steps on another frontend |
| `ApplyEvents` | 0.14 | Orders that fail |
| `GetIssuance` | 0, from about 1 | |
| Readers: `GetStatus`, `Prove` | 2.1, 1.0 | From 5.1 |

Only a lease on a new order's authorizations could remove the first two. It would save an estimated 2% of a renewal, and delay each client that changes its frontend. It was not built.
Failed validations still write to every shard. At 8 shards that is 0.16 commands for each certificate, an estimated 0.2% of its cost, and the [alternative](rate-limits-in-shards.md#cost) loses counts.
