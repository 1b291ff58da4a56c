# A test waited for the probe of only one of two shards

**Found by** the race detector's run on busy cores, where `TestRenewalOfAnOrderThatWasPlacedByAccountIsNotCharged` got `rateLimited` in 15 of 60 runs.

**Cause.** The test waited until the second shard "may have orders placed by account", which is also true before its first probe. Until then the frontend takes the first shard's reply for both,
so it did not find the precedent, and charged the renewal.

**Fix.** The test also waits for the second shard's reply. It then passed 60 of 60 runs.
