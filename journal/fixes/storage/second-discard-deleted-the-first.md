# A second discard deleted the first discarded store

**Found by** reading the code (model-labelled). Replacing a tile store deleted the earlier `tiles.discarded` or `tiles.damaged`, even if its segments had not been copied again.

**Cause.** Mirrors and log stores each had one name for a replaced store, and emptied it before the rename.

**Fix.** Both call `tilestore.Discard`, which gives the earlier store a numeric suffix. A newly sealed segment removes its duplicate from all of them.

**Cost.** Each discard leaves a tail file and the segments that differ. With 32 replaced stores, the node opens no new one until the operator removes some.

**Tests.** `TestRepeatedCorruptionKeepsOneCopyOfEachSegment`, `TestDiscardFailsAtItsLimitUntilAStoreIsDeleted`.
