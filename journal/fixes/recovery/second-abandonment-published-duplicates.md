# A second abandonment published entries that the next log already had

- **Found by** the simulation: seed 56 of `TestRollbackSeeds`, after an unrelated change of timing.
- **Symptom.** Log 1 was abandoned at size 41 beside a pending checkpoint of size 43, and shards submitted the two entries to log 2. A newer backup that held them was then restored. Its `--abandon` closed log 1 at size 43, so both logs had them.
- **Cause.** For a log that had been closed before, the restore ignored seal records, but not pending checkpoints.
- **Fix.** Such a log ends at the largest checkpoint whose entries a mirror has.
- **Cost.** A mirror with that pending checkpoint stays excluded from the closed log, as after the first abandonment.
- **Test.** `TestRollbackSeeds`.
