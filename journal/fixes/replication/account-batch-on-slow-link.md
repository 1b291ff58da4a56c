# A batch of accounts never crossed a slow link

**Found by** an independent test of [the copy of the accounts](../recovery/shard-rollback-lost-accounts.md) (model-labelled), which had introduced it. After 900 registrations during an outage of a link of
1 Mbit/s, every key change got 503 for good.

**Cause.** A batch of 256 KiB had 1.5 s, and was then repeated unchanged.

**Fix.** A batch has at most 64 KiB and the usual timeout of a call. After a failure the next one has 4 KiB. Held replies keep their own timeout.

**Cost.** A batch holds about 150 new accounts, and a shard has one in flight.

**Test.** `TestPendingCopiesCrossASlowLink`.
