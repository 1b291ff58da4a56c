# `restore-log` refused a backup from before an earlier restore

- **Found by** the [simulation of rollbacks](../../../docs/development/simulation.md#rollbacks-of-the-whole-sequencer), in 1 of its first 600 seeds.
- **Symptom.** Each attempt failed with "batch record [91, 93) does not fit certified size 92".
- **Cause.** The earlier restore had certified those entries again with other boundaries, and the readers held its records.
- **Fix.** The restore goes back to a boundary that both sides have, and takes the readers' records from there.
- **Test.** `TestRestoreReplacesBatchRecordsWithOtherBoundaries`.
