# `recover` overrode a group that served, and `--until-index` discarded delivered entries

**Found by** independent tests of the operator's tools and of overrides (model-labelled), both just after a restart.

**Cause.** The command judged by one replica at one moment. A replica that was not ready never asked its peers, and the applied index falls back at each start.

**Fix.** The command asks all replicas until the group serves, asks for it or has stalled; see [the design](../../missing-head.md). `--until-index` needs the index before an entry that has failed
in a running process. A failure of storage does not count, because a replica may have applied that entry before its restart.

**Cost.** Without an advice, the command takes up to 6 s longer. On a sequencer without a quorum it no longer waits 15 s for a leader.

**Tests.** `TestDiagnosisAwaitsAGroupThatRecoversByItself`, `TestOverrideOnARestartedFollowerSparesAGroupThatServes`, `TestDiscardAcceptsOnlyTheIndexBeforeAFailure`, `TestDiscardDependsOnTheCauseOfTheFailure`, `TestReplaySeeds`.
