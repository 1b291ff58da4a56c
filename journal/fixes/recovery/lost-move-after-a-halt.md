# A backup with a lost `--abandon` of a halted log lost later revocations

- **Found by** reading (model-labelled), as the limit of [an earlier fix](backup-with-uncommitted-next-log.md). Reproduced with real replicas, readers and mirrors in one process.
- **Symptom.** A backup held an abandonment that no other node saw, and the CA had continued the log after `restore-log`. The restored group became ready without the later revocations.
- **Cause.** A log that was closed after a halt was not compared, because it may contradict pending checkpoints and seal records.
- **Fix.** The move records whether the log had all that the readers held. If so, it is compared with what they have published.
  The first version took `--accept-data-loss` for a difference. With that flag, the command now compares each reader's checkpoint and events after the salvage.
- **Open.** If the move gave up published entries, or beside a reader of another history, the log may differ by the operator's choice, and a comparison would leave no way out of the halt. The first release recorded neither
  the end of a log's events nor how it was closed; that matters only if it also applied the move.
- **Cost.** One field each in the command and the log's state.
- **Tests.** `TestLostMoveAfterAHaltLosesNoRevocation`, `TestKnownIssueLostMoveThatAcceptedDataLossLosesLaterRevocations`.
