# The calls of an order

## Problem

Pooled new orders cost as much as in 72de1a0, and their p99 was 0.47 s against a target of 0.3.

A counter in each server gave the calls for one certificate, with 2 shards. "Commit" marks a Raft command. Calls in one row follow each other.

| Request | A renewal, with 1.8 names | A pooled order for a new name |
|---|---|---|
| Any, if the account's lease of 2 s has ended | `GetAccount`, about 1.3 | `GetAccount`, depending on the number of accounts |
| Renewal information | a reader's `GetStatus` | |
| newOrder | `GetStatus`; `CreateOrder` (commit) | `CreateOrder`, denied in 3 of 4 orders; `CheckEvents` for the domain, or `ApplyEvents` for the account (commit); `CreateOrder` (commit) |
| Authorization | `GetAuthorization`, 2.2 | `GetAuthorization` |
| Challenge | `GetAuthorization`, 1.8; `RecordValidation`, 2.0 (commit) | `GetAuthorization`; `ApplyEvents` for the hold (commit); `RecordValidation` (commit) |
| Finalize | `GetKeyClaim`; `FinalizeOrder` (commit) | `GetKeyClaim`; `ApplyEvents` for the domain, in half of the orders (commit); `FinalizeOrder` (commit) |
| Order | `GetOrder`, 0.15 | |
| Download | a reader's `Prove` | `Prove` |

## Events of rate limits waited twice

A frontend had one call with events in progress for each shard. That call first waits for its frame and then for its commit, so an event waited for both twice, at three steps of an order. A frontend now starts another call
after 2 ms, and has up to 8. Three alternating runs of 6 s at 5,000 pooled orders/s, on an idle 32-core AMD EPYC:

| Calls in progress | p50, s | p99, s | All servers, µs |
|---|---|---|---|
| 1 | 0.351, 0.315, 0.318 | 0.459, 0.399, 0.395 | 1,370, 1,165, 1,167 |
| Up to 8 | 0.315, 0.299, 0.293 | 0.399, 0.369, 0.362 | 1,310, 1,184, 1,155 |

## Options for the other calls

| Call | Option | Outcome |
|---|---|---|
| `GetKeyClaim` | Overlap it with the CAA lookups | **Built.** The request starts the job and then checks the key itself, so no further goroutine runs. The job stores and charges nothing before that result. The first version did this in every request, so repeating a refused CSR caused any number of lookups; now only an order's first request does. |
| The denied `CreateOrder` | Charge the account first, if its last order was no renewal | A renewal would hold a part of an allowance from which it is exempt, and keep it after a crash. A concurrent new order could then get a wrong 429. |
| | Overlap it with the checks on other shards | With 2 shards, the orders that wait longest have no separate check. |
| The challenge's `GetAuthorization` | Use the frontend's copy of the order | A challenge that has failed at another frontend would be [tried again](fixes/validation/challenge-returned-to-pending.md). |
| | Overlap it with the hold | It saves a new name 10 ms and a renewal nothing. A repeated request would then add and refund a hold under the ID of a validation that runs elsewhere. Not built. |
| The first `GetAuthorization` | Answer from the copy | Polls are linearizable. The nonce does not prove that the client has sent no other request since. |
| The domain's charge | Overlap it with the CAA lookups | An order that fails would hold the domain's allowance for up to 10 s, instead of one commit. |
| `Prove` | Fetch the proof when the order becomes valid | With two ticks in a period, the download reaches the same frame anyway. |
| `GetAccount` | A longer lease | Each key change and deactivation waits for it. |

## The period and the ticks

A request waits for a tick, then for a frame, and its reply arrives about 4 ms after that. With one tick in a period of 10 ms, the client's next request often just missed the tick, and with it the next frame. A period now has at least two ticks.

The period of 10 ms was chosen for the p99 of pooled orders, whose sites respond at once. In the storm a validation takes about 0.2 s and clients pause for seconds, so the same 0.1 s matters little, but the cluster paid for twice as many frames and Raft entries.
The load cannot tell the two apart: both have about 100 calls in a frame. A frontend now uses 10 ms only while its validations take under 0.1 s on average.

Three alternating runs on the EPYC without IFMA, with 2 frontends and 2 shards. Pooled orders ran for 6 s at 5,000/s with 20,000 accounts.

| Pooled orders | p50, s | p99, s | Mean ms of finalize | All servers, µs |
|---|---|---|---|---|
| 72de1a0 | 0.450, 0.446, 0.441 | 0.638, 0.619, 0.613 | 279, 275, 276 | 1,381, 1,320, 1,329 |
| **Now** | 0.291, 0.282, 0.276 | 0.369, 0.354, 0.351 | 123, 117, 115 | 1,289, 1,220, 1,198 |
| With ticks of 10 ms | 0.299, 0.305, 0.299 | 0.373, 0.380, 0.380 | 121, 121, 119 | 1,241, 1,254, 1,211 |
| With CAA after the key check | 0.293, 0.291, 0.293 | 0.365, 0.373, 0.365 | 126, 127, 129 | 1,219, 1,250, 1,222 |

The storm ran for 8 s at 4,000/s on 140,000 certificates, without hanging sites. Its order timeout of 6 s ended 0.6% of the orders, and 0.4% with the period of 10 ms.

| Renewal storm | Frontends, µs | Shards, µs | All servers, µs | p50, s | p99, s |
|---|---|---|---|---|---|
| Period of 10 ms, ticks of 5 ms | 1,525, 1,556, 1,568 | 411, 420, 428 | 2,176, 2,224, 2,251 | 0.63, 0.63, 0.64 | 4.35, 4.40, 4.48 |
| **20 ms, ticks of 10 ms** | 1,440, 1,499, 1,516 | 345, 352, 354 | 2,012, 2,087, 2,098 | 0.73, 0.75, 0.74 | 4.76, 4.76, 4.76 |

That is 7% of the cost for 0.1 s of the median. About 20 µs of it is the longer tick. A wide cluster had a period of 20 or 40 ms already, and gains nothing.

**The pooled p99 misses 0.3 s by 0.055 s.** I had expected 40 ms from the second tick, and it gave about 20. Of a median order's 0.28 s, finalize takes 0.12, mostly for the log's round, the challenge 0.06 and newOrder 0.04. The options above that were not built would save about 0.035 s together.

## Why pooled orders gained so little

The medians of the same runs, in µs per certificate:

| Role | 72de1a0 | Now | Likely cause of the difference |
|---|---|---|---|
| Frontends | 996 | 750 | |
| Shards and archive | 220 | 296 | The archive, up to three commits for rate limits, the denied `CreateOrder`, and an entry every 10 ms |
| Sequencer, mirrors, readers | 113 | 176 | More rounds, each with its signatures and fsyncs |
| **All** | **1,329** | **1,220 (0.92)** | |

The frontends did gain a quarter. Over half of that went into exact rate limits, the archive and a p99 that fell from 0.62 to 0.35 s. A renewal gained far more because it had the readers' bundles and cold reads to lose, which a new order never had.
**The target of 0.65 is missed by 355 µs.** Even with the other roles at their earlier cost, it would leave the frontends 530.
