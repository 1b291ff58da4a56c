# An order that outlived its serial number halted the shard

**Found by** an independent reading of the code (model-labelled), and reproduced in a test. With `evidence_retention_days = 10`, reading
an order from a frontend whose clock was slightly ahead halted each replica in turn.

**Cause.** An order is deleted by the time in its ID, which is the frontend's, and the span with its serial number by the shard's time. With
equal retentions the span could go first, and `findSerial` reported that as a storage fault.

**Fix.** Spans are deleted only from the start of a stream, so a certified position without one is past its retention. Its order now counts
as deleted. A margin between the two retentions would not have covered orders that a wrong clock has already stored.

**Test.** `TestOrderThatOutlivesItsSpanCountsAsDeleted`.
