# The status called a partitioned cluster healthy

**Found by** an independent test of the operator's tools (model-labelled). No order completed, but `mtca status` exited with 0, or `mtca_cluster_can_issue` stayed 1.

**Cause.** The health asked whether each role has a working node, but not whether those nodes reach each other.

| Case | Fix |
|---|---|
| The shards are cut off from the sequencer. | A shard's leader lists the CAs whose sequencer has failed its periodic query for 10 s. That is an outage if it covers all working CAs with a share, and a fault if it covers some. |
| A shard restarts while a CA without a share is down, so its history stays unchecked. | After 10 s that is an outage of the shard. |
| All frontends are cut off from the shards. | A frontend for which all account shards are down has an outage. It stays ready, because it still serves renewal information. |

**Rejected.** Letting the shard call an unreachable sequencer an outage by itself: it does not know the shares, and each real outage of a sequencer would add a line for every shard.
The eligibility probes only count leaders, and cannot name the CA.

**Cost.** No further call. For up to 2 s after a sequencer's return, the status can still name the shards.

**Tests.** `TestIdleLeaderReportsASequencerThatItDoesNotReach`, `TestUncheckedHistoryIsAnOutage`, `TestShardMustReachAWorkingCAWithAShare` and `TestFrontendIsIsolatedWithoutShardsAndOtherFrontends`. The finder's three cases pass on real processes.
