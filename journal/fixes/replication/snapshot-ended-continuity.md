# A rolling restart waited for a dead mirror

- **Found by** an independent test of rolling restarts (model-labelled), once in about 1,400, without logs.
- **Symptom.** With one mirror and one reader down, the leader reported "a rollback of the sequencer is not ruled out" until they returned.
- **Search.** Reading suggested a crash, a disk error or a lost callback, and ruled out a snapshot, because the Raft log was far too short for one. That was wrong:
  3 of 200 simulated seeds with pauses stalled, and so did 1 of 3 runs of the original script on two shared cores. The logs showed a snapshot.
- **Causes.**
  1. A replica answers a message of an earlier term with an empty `MsgAppResp` of its own term. Each rejoin starts a term, which the same leader often wins.
     etcd's Raft takes that answer for an acknowledgment of index 0, continues at index 1, which no log holds, and sends a snapshot. Shards copied their state needlessly too.
  2. Installing a snapshot ended a replica's continuity. Together with the restarted replica, that left no continuous majority. A failover to a follower whose
     peer had really fallen behind stalled every time.
- **Fix.** The leader drops that answer. A snapshot keeps the continuity unless it spans an override or a halt, as its commands would.
- **Cost.** None.
- **Tests.** `TestResponseToAnEarlierTermCausesNoSnapshot`, `TestLeaderChangeWithASnapshotNeedsOnlyAQuorumOfMirrors`, `TestSnapshotAcrossAnOverrideEndsContinuity`.
