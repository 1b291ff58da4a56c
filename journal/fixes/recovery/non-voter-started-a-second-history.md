# After `recover` on a backup from before a group's growth, the shard asked for it again

**Found by** an independent test of the operator's tools (model-labelled), in 4 of 6 runs.

**Cause.** The two replicas that the backup has as non-voters each chose the term of a new history. The election did not involve them, so their terms deposed the first leader, and the next history had no override.

**Fix.** Only a voter, or the replica with the override, chooses such a term.

**Rejected.** If an override covered every history until one is checked, a backup from that interval would accept a later loss without an operator.

**Failed attempts.** The test passed without the fix until the non-voters joined last, which needs staggered ticks.

**What it caused.** At 25c75039, seed 1499 of `TestArchiveSeeds` rolls all disks back and then delivers a heartbeat of the lost leader. The non-voter's term is now lower than that leader's, so Raft panics on a commit index
beyond the log. The replica halts, and rejoins 0.5 s later. Dropping such a heartbeat would leave a replica that has really lost entries without the restart that repairs it. A non-voter now also moves to the next term,
which voids that leader's record of its log. A voter still halts, because it may have forgotten votes too.

**Tests.** `TestLateNonVoterStartsNoHistoryAfterAnOverride`, `TestNonVoterSurvivesAHeartbeatOfALostLeader`.
