# A failover charged renewals to the domain

**Found by** an independent test of orders and rate limits (model-labelled). After a shard was added, renewals were ordered while the leader of their former shard was paused for 2 s. A new name then got 429 for 21 hours.

**Cause.** The search for a precedent ignored a former shard that did not respond within 1 s, or that was down.

**First fix.** The search waited for a former shard until that counted as down, and the order then used a second allowance, like a diverted one. An independent test (model-labelled) got twice a domain's limit
during such an outage, where the third release kept the limit. New names also waited for 5 s.

**Fix.** The search waits 1 s. Without a response the order is charged to the usual counter, and the counter's shard lists that charge as *provisional*. A rejection names up to 64 such orders. The frontend then reads each,
repeats its search, has the charges of renewals refunded and the others confirmed, and repeats the event. While it cannot decide any of them, the response is 503.

| Option | Result |
|---|---|
| A second allowance, moved to the usual counter later | During the outage both allowances are used, so the excess only becomes a debt. |
| Wait for the shard | It stops new names and renewals for the whole outage. |
| Charge, and refund from the frontend's memory | A restart loses the refund, and another frontend gives 429 until it arrives. |
| **Charge, list it durably, and settle at a rejection** | Chosen. No background task, and no work for a subject that stays below its limit. |

I had first rejected a refund because new names would get 429 throughout the outage. That was wrong: these two limits give 503 while any shard is down, since the rejected order may itself be a renewal.
The list consists of ordinary records of the counter table, so no stored format changes.

An independent test of this fix (model-labelled) got the charges of new names refunded: it renewed them on a shard that was added later, and the search took those renewals for precedents. Only a precedent from before the order counts now
(`TestLaterRenewalRefundsNoProvisionalCharge`).

**Cost.** One byte in each quota request. During the outage, undecided renewals share the usual allowance, as in the third release, and orders beyond it get 503. A charge can be refunded only until the counter, as it then was,
would have emptied. A subject that stays near its limit for all that time without a rejection keeps it.

A frontend that had never reached a shard treated it as a former shard of some names, which under the first fix doubled the limit too. `TestDeadShardOfACounterStopsNoOrderAndAllowsOneMoreBurst` began to fail for that reason. I took it for a race
in the test, and made the test wait for a probe. The check of that change (model-labelled) showed the doubled limit on a real cluster. The frontend assumed that the shard had orders from before format version 3,
which were placed by account. All shards are upgraded together, so it now takes that answer from the shards that respond, if one of them is an account shard. That can charge a renewal only if the shard that is down
had all the unexpired orders of that format.

**Test.** `TestRenewalIsNotChargedWhileItsFormerShardFails`, `TestOutageOfAFormerShardKeepsTheLimits`, `TestEachProvisionalChargeIsSettledOnce`, `TestFrontendThatStartsDuringAnOutageKeepsTheLimitsOfWorkingShards`.
