# A shard from an old backup never issued again

**Found by** an independent test of the operator's tools (model-labelled). It restored a backup with `processing` orders after their entries had been pruned, or after 98 days. The replicas
became ready, and every new order stayed `processing`.

**Cause.** A shard submits an epoch only after all earlier entries have an outcome. The sequencer answered with an error, for good, if it had pruned their leaf hashes or deleted their serial numbers.

**Fix.** Those certificates have long expired, so the sequencer reports them as it does other expired entries, without a hash, and if need be without a serial number. The shard fails the orders. While restored
entries are unclaimed, a missing serial number may still be assigned, so that answer waits. My first version broke the shard's bisection by serial number, which now skips such spans.

**Cost.** None. The shard cannot tell whether a pruned entry was a null entry, and keeps its evidence.

**Tests.** `TestPrunedEntriesHaveAnOutcome`, `TestIssuanceIsFoundBesideSpansWithoutSerialNumbers`, and the end of `TestExpiredRecordsAreDeleted`, which had required the error.
