# Renewals that avoided a dead shard were charged

**Found by** an independent test of the [routing around shards](../../unreachable-shard.md) (model-labelled), which had introduced it. After five renewals during an outage, a new name
of the domain got 429 for 17 hours.

**Cause.** Only the shard that is down knows the order as a renewal.

**Fix.** Such an order is checked against the usual allowance, but counted against a second one of the same size, whose exhaustion gives 503. Not counting it
would lift the limits for the outage. The cost is that new names can then get up to twice the order and domain limits.

**Test.** `TestOrdersThatAvoidTheirShardHaveASeparateAllowance`.
