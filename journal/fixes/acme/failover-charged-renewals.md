# A failover charged renewals to the domain

**Found by** an independent test of orders and rate limits (model-labelled). After a shard was added, renewals were ordered while the leader of their former shard was paused for 2 s. A new name then got 429 for 21 hours.

**Cause.** The search for a precedent ignored a former shard that did not respond within 1 s, or that was down.

**Fix.** The search waits for a former shard until that counts as down. The order is then treated like a diverted one, and its finalization repeats the search. Marking the order after 1 s
would have kept the response fast, but `orders_per_account` is charged at once: a failover would have either charged renewals or opened the second allowance.

**Cost.** An order that its own shard does not know as a renewal now waits for a slow former shard, and gets 503 after 5.5 s. The finalization of a diverted order has one more read.

**What it caused.** An independent test of this fix (model-labelled) got twice a domain's limit during the outage of a former shard, where the third release kept the limit. Until that shard returns,
nobody knows whether the order is a renewal. Charging it brings back the 429 for 21 hours, and waiting stops new names for the whole outage, so the fix stays. Moving the charge to the usual
counter once the shard has responded would end both bugs, and is not built. `TestKnownIssueOutageOfAFormerShardDoublesALimit` shows it.

A frontend that has never reached a shard treats it as a former shard of some names, with the same result. `TestDeadShardOfACounterStopsNoOrderAndAllowsOneMoreBurst` began to fail for that reason. I took it for a race
in the test, and made the test wait for a probe. The check of that change (model-labelled) showed the doubled limit on a real cluster. `TestKnownIssueFrontendThatStartsDuringAnOutageDoublesALimit` now has the case.

**Test.** `TestRenewalIsNotChargedWhileItsFormerShardFails`.
