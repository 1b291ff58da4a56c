# One pause during the upgrade made the replicas' events diverge

**Found by** an independent test of the latest changes (model-labelled). A replica of the first release was paused across an election and one landmark. Hours later,
a report of a compromised key led to a halt for a rollback at each change of leader.

**Cause.** The new leader took the silent replica for an upgraded one, and sent the landmark with limits on deletion. That replica ignored them, so it alone
deleted a revocation, and later stored a second revocation of the certificate as a new event.

**Fix.** A replica that has never answered counts as an earlier one, unless the state has a copy of an account. Shards are upgraded after the sequencer, and an
earlier replica halts on that command, so it applies no later landmark. Neither condition suffices alone: one dead replica would end the protection against
wrong clocks, and an upgraded shard copies nothing until an account changes.

**Cost.** Until the first such change after the upgrade, a dead replica can suspend the limits.

**Tests.** `TestSilentReplicaCountsAsEarlierVersionOnlyDuringAnUpgrade`, `TestRevocationsAreKeptWithoutACopyOfAccounts`.
