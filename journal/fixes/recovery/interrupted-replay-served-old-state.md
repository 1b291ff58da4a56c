# An interrupted replay served old state, or advised `recover`

**Found by** an independent test of replication (model-labelled). After an outage of 4 s during a replay, a deactivated account worked. After one reset connection, the leader
advised `recover` for 30 s, and that lost a certificate and 300 accounts.

**Cause.** A transient error was stored as the replay's result, which counted as a consultation and as a permanent problem.

**Fix.** Such an error leaves the result unknown, and a replica does not lead while it is missing a head that it has seen; see [the design](../../missing-head.md). A reason
advises `recover` unconditionally only after a final answer of the archive.

**Found on the way.** `TestArchiveSeeds` showed that a replica counted as overridden for the rest of its session, and so replayed a suspended head later. That now ends with the override's entry.

**Cost.** The group waits for the archive in that case.

**Tests.** `TestReplaySeeds`, `TestInterruptedReplayContinuesAfterAnOutageAndARestart`, `TestHeadThatOneReplicaHasSeenStopsItsPeers`, `TestLostMajorityAdvisesNoOverrideWhileItsArchiveIsDown`.
