# A diverted order got 503 after its shard had returned

**Found by** an independent test of the [second allowance](diverted-renewals-charged.md) (model-labelled), which had introduced it. Once that was used up, a ready diverted order
for a new name got 503 on the healthy cluster, and would have for 17 hours.

**Cause.** The order was counted against the second allowance even after all shards had answered that it is no renewal.

**Fix.** After that answer, the usual allowance decides and counts.

**Test.** `TestDivertedOrderUsesTheUsualAllowanceOnceItsShardHasReturned`.
