# After a restore, one order was logged about 100 times

**Found by** an independent test of the operator's procedures (model-labelled). The sequencer was restored from a backup that was older than a quiet shard's `evidence_retention_days`.

**Cause.** The sequencer asked for sequence numbers whose records the shard had deleted. The scan skipped them, so the run carried the next stored entry under the wrong number, once for each deleted record.

**Fix.** The shard sends an empty entry for each deleted record. The sequencer logs a null entry for it, as it does for a stored record whose deadline has passed.

**Rejected.** Letting a run skip decided sequence numbers: that is a new rule of the state machine, on which versions would disagree.

**Cost.** One null entry for each such record.

**Test.** `TestDeletedRecordsAreResubmittedAsNullEntries`.
