# A repeated `restore-log` logged each restored order again

- **Found by** an independent test of restores and overrides (model-labelled).
- **Symptom.** The first attempt failed on a reader's batch records, and the second ran without that reader's data. 20 of 20
  orders got two certified leaves.
- **Cause.** The first attempt had not marked the entries as unclaimed, because it expected their records, and the second did not
  visit them again.
- **Fix.** The state records where such entries end, and the restore marks those that stay without a record.
- **Test.** `TestRepeatedRestoreWithFewerRecordsLogsNothingAgain`.
