# `--abandon` lowered the sealed size below a signed checkpoint

- **Found by** an independent test of [seal records](rollback-delayed-checkpoint.md) (model-labelled).
- **Symptom.** After a crash, a log was abandoned without the only mirror that had its last checkpoint. The readers then ended below that mirror.
- **Cause.** Closing a log kept only a seal that an answering mirror held, although the readers had its record.
- **Fix.** The closed log ends with the largest recorded seal, if every record is a prefix of it. A seal that a restore lost is committed again.
- **Missed at first.** Rollback seed 1105 abandoned one log twice, with a late record in between, and gave an entry a leaf in both logs. A restore now
  ignores the records of a log if a reader holds a later one.
- **Cost.** None.
- **Tests.** `TestAbandonedLogEndsWithItsRecordedSeal`, `TestLateSealRecordDoesNotExtendAClosedLog`.
