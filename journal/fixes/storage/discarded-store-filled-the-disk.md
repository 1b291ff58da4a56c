# A discarded tile store filled the disk

**Found by** an independent check of recorded histories (model-labelled). After one flipped bit in `manifest`, a mirror, a reader and a sequencer
replica with a store of 46 MiB and 30 MiB free stayed at "no space left on device".

**Cause.** The damaged store is kept while the log is copied again, so the disk had to hold both.

**Fix.** Once a new segment is durable, the file with the same number and root is deleted from the old store. Segments that differ, are not
copied yet, or that the sources have pruned stay.

**Rejected.** Deleting the old store on a full disk: it may be the last copy. Deleting duplicates in a maintenance pass: one synchronization can
write a dozen segments, and fill the disk before any counts as sealed.

**Limit.** With an archive, the old store has the newest segments and the copy starts with the oldest, so the disk needs twice `local_mib`.

**Cost.** One failed `open` per sealed segment. The old store is complete only together with the new one's segments.

**Tests.** `TestOnlyDurablyCopiedSegmentsLeaveAReplacedStore`, `TestDiscardedStoreKeepsNoDuplicateSegment`, `TestCorruptTileStoreKeepsOnlySegmentsThatAreNotCopied`.
