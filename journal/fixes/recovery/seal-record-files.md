# Failed seal records left files, and damaged ones passed `check-storage`

- **Found by** an independent test of [seal records](rollback-delayed-checkpoint.md) (model-labelled).
- **Symptom.** A reader whose writes failed gained one temporary file in each round. `check-storage` missed a flipped bit in a record.
- **Cause.** Earlier users of `replaceFile` reused one path, and the check did not know the new directory.
- **Fix.** A failed write removes its file, and the check reads the records of readers and mirrors.
- **Tests.** `TestFailedSealRecordLeavesNoFile`, `TestCheckFindsACorruptSealRecord`.
