# A restored sequencer signed a second root for a pending checkpoint

- **Found by** a review of the documents' limits, and reproduced by an independent test of the core log (model-labelled).
- **Symptom.** Two checkpoints of one size had the CA's signature and different roots, and the mirrors that held the first refused
  the log.
- **Cause.** The check read only cosigned checkpoints, and only from the mirrors that answered.
- **Fix.** Mirrors serve `/pending-checkpoint`, which the check reads from all of them. `restore-log` keeps the halt if no mirror
  has the entries of such a checkpoint.
- **Cost.** A rollback in the middle of a round can cost a log number.
- **Test.** `TestLostPendingCheckpointGetsNoSecondRoot`. `TestIncidentEveryCANodeRestoredFromBackup` met this case now and then, and
  expected `restore-log` to succeed, which needs the fork. Its loss now falls between two rounds, and
  `TestIncidentEveryCANodeRestoredDuringARound` takes either way out.
