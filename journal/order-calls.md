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
