# Null entries had evidence and renewal information

**Found by** an independent reading of the code (model-labelled). For a serial number whose entry the sequencer had replaced by a null entry,
`mtca admin evidence` and renewal information described the certificate that was never issued.

**Cause.** Both came from the shard's issuance record, which stays after a rejection so that runs have no gaps.

**Fix.** Frontends take the entry from the log. For a pruned entry they still depend on the shard, which now marks the record when it learns
of the null entry, and no longer returns it. Records that an earlier version rejected have no mark, so they return once their entries are pruned.

**Test.** `TestNullEntryHasNoIssuanceRecord`. `TestKnownIssueNullEntryOfTheFirstReleaseHasAnIssuanceRecord` shows the unmarked record, for which no fix was tried.
