# A deleted roots file lost archived segments

**Found by** an independent test of lost and damaged files (model-labelled). After the deletion of `roots`, a running mirror archived two segments, and was
empty at its next start. A deleted `manifest` was not written again either.

**Cause.** The roots were synchronized into the deleted file, and the local segments were then removed.

**Fix.** A synchronization writes both files again if one is missing, and archiving does so for `roots`.

**Mistake.** The first version also restored them after `rm -r tiles/*`, so the store would have opened with its full size and no segments.

**Cost.** Two more `stat` calls per synchronization.

**Tests.** `TestDeletedRootsFileLosesNoArchivedSegment`, `TestDeletedManifestIsWrittenAgainUnlessTheSegmentsAreGone`.
