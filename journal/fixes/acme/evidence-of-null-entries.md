# Null entries had evidence and renewal information

**Found by** an independent reading of the code (model-labelled). For a serial number whose entry the sequencer had replaced by a null entry,
`mtca admin evidence` and renewal information described the certificate that was never issued.

**Cause.** Both came from the shard's issuance record, which stays after a rejection so that runs have no gaps.

**Fix.** Frontends take the entry from the log. For a pruned entry they still depend on the shard, which now marks the record when it learns
of the null entry, and no longer returns it. Records that an earlier version rejected have no mark, so they return once their entries are pruned.

**Second fix.** No local data tells such a record from a certificate's: the order is deleted after 10 days, and a blocked key causes a null entry without a missed deadline. The leader
therefore asks the sequencer once for the outcomes of all records from before the upgrade, and marks the null entries. Nothing is pruned for 42 days after the upgrade, because the
[running time](../../running-time.md) starts then. The second release's commands cannot be told from the first's, so its records are compared too.

A record whose entry is gone by then stays unverified. Hiding it would lose evidence that an audit needs, so the report says so instead. A cursor in each stream holds that, because a mark in each
record would rewrite them all.

**Tests.** `TestNullEntryHasNoIssuanceRecord`, `TestRecordsOfTheFirstReleaseAreComparedWithTheLog`, `TestUnverifiedRecordOfAPrunedEntryHasNoRenewalInformation`.
