# `next-log --abandon` dropped revocations that the readers held

- **Found by** a review of the documents' limits, and reproduced by an independent test of the operator's tools (model-labelled).
- **Symptom.** After a rollback, revocations left the CRLs, a blocked key was certified again, and replaced readers lacked the end
  of the log.
- **Cause.** The command closed the log in its rolled-back state. It was also the only way out for a backup over 9 days old.
- **Fix.** It first runs the steps of `restore-log`. If the entries cannot return, it needs `--accept-data-loss`, and still
  restores the revocations. The restore skips batch records that have expired.
- **Missed at first.** A quorum of mirrors sufficed, so entries that only a silent one held got a second leaf in the next log, in 1% of the
  simulation's seeds. A silent mirror now needs `--accept-data-loss` too.
- **Cost.** After a halt, the command needs every reader, and takes as long as a restore.
- **Test.** `TestAbandonKeepsWhatReadersAndMirrorsHold`, `TestRestoreFromBackupOlderThanTheBatchRecords`, `TestNextLogEndsAHalt`.
