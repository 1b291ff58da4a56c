# Certificates of an abandoned log waited for a landmark without end

- **Found by** an independent test of the operator's tools (model-labelled).
- **Symptom.** Their landmark-relative downloads got 202 for good, and `mtca request --wait` never returned.
- **Cause.** `--abandon` skipped the last landmark, which needs no mirror, and readers did not consider that a log may be closed.
- **Fix.** The leader allocates that landmark unless it has halted. For an entry beyond the last landmark of a closed log, the
  download gets 404.
- **Test.** `TestAbandonedLogEndsAlikeEverywhere`, `TestLostLandmarkNumbersAreNotUsedAgain`.
