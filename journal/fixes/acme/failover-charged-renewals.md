# A failover charged renewals to the domain

**Found by** an independent test of orders and rate limits (model-labelled). After a shard was added, renewals were ordered while the leader of their former shard was paused for 2 s. A new name then got 429 for 21 hours.

**Cause.** The search for a precedent ignored a former shard that did not respond within 1 s, or that was down.

**Fix.** The search waits for a former shard until that counts as down. The order is then treated like a diverted one, and its finalization repeats the search. Marking the order after 1 s
would have kept the response fast, but `orders_per_account` is charged at once: a failover would have either charged renewals or opened the second allowance.

**Cost.** An order that its own shard does not know as a renewal now waits for a slow former shard, and gets 503 after 5.5 s. The finalization of a diverted order has one more read.

**What it caused.** An independent test of this fix (model-labelled) got twice a domain's limit during the outage of a former shard, where the third release kept the limit. Until that shard returns,
nobody knows whether the order is a renewal. Charging it brings back the 429 for 21 hours, and waiting stops new names for the whole outage, so the fix stays. `TestKnownIssueOutageOfAFormerShardDoublesALimit` shows it.
Two ways to settle the charge once the shard has responded were worked out, and not built. Both need a durable list of the undecided orders, or lose charges with a frontend.

| Option | Why it is no fix |
|---|---|
| Move the charge to the usual counter | During the outage both allowances are still used, so the excess only becomes a debt. |
| Charge the usual counter, and refund a renewal | New names get 429 because of renewals for the whole outage, which is worse for a subscriber than the excess is for the CA. |

A frontend that had never reached a shard treated it as a former shard of some names, with the same result. `TestDeadShardOfACounterStopsNoOrderAndAllowsOneMoreBurst` began to fail for that reason. I took it for a race
in the test, and made the test wait for a probe. The check of that change (model-labelled) showed the doubled limit on a real cluster. The frontend assumed that the shard had orders from before format version 3,
which were placed by account. All shards are upgraded together, so it now takes that answer from the shards that respond, if one of them is an account shard. That can charge a renewal only if the shard that is down
had all the unexpired orders of that format.

**Test.** `TestRenewalIsNotChargedWhileItsFormerShardFails`, `TestFrontendThatStartsDuringAnOutageKeepsTheLimitsOfWorkingShards`.
