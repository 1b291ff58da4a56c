# A shard with orders could become a standby again

**Found by** a model's reading of the code, as a lead of an independent test. `init --update` accepted `standby = true` for such a shard. The rate limits of its names would start again,
and a restarted frontend would take it for empty while it is down. Only the acceptance was reproduced.

**Fix.** The update rejects it. [Nodes rely on that](../../outdated-cluster-files.md) too.

**Test.** `TestUpdateRejectsTheReturnOfAShardToStandby`.
