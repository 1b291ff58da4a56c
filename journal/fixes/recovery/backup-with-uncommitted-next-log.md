# A backup with an uncommitted `next-log` lost the rest of the closed log

- **Found by** reading (model-labelled). Reproduced in the simulation with the disk of a leader that was cut off, and with real replicas, readers and mirrors in one process.
- **Symptom.** The group had continued log 1. The restored one committed the move and became ready in log 2, without the later entries, landmarks and revocations of log 1.
  If a whole history was lost, it also kept a last seal of log 1 that conflicted with the mirrors', which a verified leader signs. No landmark number was allocated again, but the backup's last landmark could differ from the published one.
- **Cause.** The rollback check skipped closed logs, because nothing is added to them. That assumed that every history had closed them at the same point.
- **Fix.** Until the next log has a certified entry, the check compares the closed log's checkpoints, seal records and last events too. A contradiction halts the sequencer and
  undoes the move, so the usual restore applies. A contradiction in the current log waits until every reader's closed logs are compared.
- **Rejected.** A halt whenever no reader knows the current log: it misses a move that the operator repeated later. Restoring into a closed log: every step of the restore assumes the current one.
- **Limit.** A log that was closed after a halt is not compared again, because it may differ by the operator's choice. So this still misses a backup with an uncommitted
  `--abandon` of a halted log, if the operator then ended that halt with `restore-log` instead. Nor is a log compared that the first release closed.
- **Cost.** One field in each log's state, and a command on which a replica of the first release stops. A group that restarts between `next-log` and the next certificate makes up to 64 more calls to each reader.
- **Tests.** `internal/sequencer/closedlogs_test.go`, `TestBackupWithAnUncommittedMoveToTheNextLog`.
