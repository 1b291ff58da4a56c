# `recover` without an archive revived replaced keys and deactivated accounts

**Found by** a rerun of an independent test of the operator's tools (model-labelled), with the WAL archive erased. After the restore of a shard's backup, a replaced key and a deactivated
account each obtained a certificate. Suspensions and the rules of a CA with one shard were lost in the same way.

**Cause.** Since the third release, only the shard's disks and its archive had these changes.

**Fix.** The sequencers [hold a copy](../../restrictions-at-the-sequencer.md), which also states the cost and the options that lost.

**Tests.** `TestShardThatLosesItsArchiveKeepsRestrictions`, and those in `internal/shard/restrictions_test.go`. `TestShardWithOnlyOldDisksKeepsADeactivation` now cuts the shard off from the
sequencer after the deactivation instead of before it. The restored shard still has only the archive as its source.
