# A restored sequencer forked the log while two mirrors were silent

- **Found by** a review of the documents' limits, and reproduced by an independent test of the core log (model-labelled).
- **Symptom.** Two delivered certificates had one serial number, and both verified. The sequencer and one mirror of the last
  quorum had old disks, two mirrors lagged, and two were down.
- **Cause.** The rollback check passed with any 3 answers, and the restarted mirror took its floor from the rolled-back sequencer.
- **Fix.** The leader gives no signature and no sealed size until a majority of the replicas is continuous, or every mirror and
  reader has answered (`leader_history.go`). Continuity is kept only in memory, so no backup contains it.
- **Rejected.** Asking every mirror under every new leader: one dead mirror would turn a failover into an outage.
- **Cost.** The first start, and each restart of a majority of the replicas, waits for every mirror and reader. A mirror that
  cannot return then costs a log number.
- **Test.** `TestRestartedGroupWaitsForEveryMirror`; `TestLeaderChangeNeedsOnlyAQuorumOfMirrors` for the ordinary case.
- **Left.** If every mirror and reader that held a checkpoint is rolled back with the sequencer, the cluster is in a state that it once
  had, and no check can tell (`TestKnownIssueRollbackOfEveryNodeForksTheLog`). Intact shards could be further witnesses; that was not tried.
