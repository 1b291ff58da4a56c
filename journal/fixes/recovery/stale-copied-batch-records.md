# Batch records of an interrupted copy outlived their history

**Found by** an independent test of the operator's tools (model-labelled), by reading. It was reproduced on the state machine alone.

A replica copies part of a snapshot, the group is lost, and its successor certifies the same entries in other rounds. The replica then kept the copied
record, or failed with "does not follow the stored records".

**Cause.** `BatchStore.Append` takes a record below its end for a replay. Only a conflict of entries removed what an interrupted copy had left.

**Fix.** Below `copied-end`, a stored record that differs from the committed one is deleted with its successors. That costs one read per replayed record there.

**Test.** `TestCopiedBatchRecordsOfALostHistoryAreReplaced`.
