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
| `GetKeyClaim` | Overlap it with the CAA lookups | **Built.** The request starts the job and then checks the key itself, so no further goroutine runs. The job stores and charges nothing before that result. |
| The denied `CreateOrder` | Charge the account first, if its last order was no renewal | A renewal would hold a part of an allowance from which it is exempt, and keep it after a crash. A concurrent new order could then get a wrong 429. |
| | Overlap it with the checks on other shards | With 2 shards, the orders that wait longest have no separate check. |
| The challenge's `GetAuthorization` | Use the frontend's copy of the order | A challenge that has failed at another frontend would be [tried again](challenge-returned-to-pending.md). |
| | Overlap it with the hold | It saves a new name 10 ms and a renewal nothing. A repeated request would then add and refund a hold under the ID of a validation that runs elsewhere. Not built. |
| The first `GetAuthorization` | Answer from the copy | Polls are linearizable. The nonce does not prove that the client has sent no other request since. |
| The domain's charge | Overlap it with the CAA lookups | An order that fails would hold the domain's allowance for up to 10 s, instead of one commit. |
| `Prove` | Fetch the proof when the order becomes valid | With two ticks in a period, the download reaches the same frame anyway. |
| `GetAccount` | A longer lease | Each key change and deactivation waits for it. |
