# Renewals were charged after their shard returned to standby

**Found by** an independent review of orders and rate limits (model-labelled), and reproduced in a test with two shards.

**Cause.** The search for a precedent covered only smaller numbers of shards than the current one.

**Fix.** It also covers the standbys that report orders.

**What remains.** The counters of name sets stay on that shard, so each of its name sets gains one burst.

**Test.** `TestRenewalIsNotChargedAfterItsShardReturnsToStandby`.
