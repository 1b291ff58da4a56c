# `discard-pending` dropped cosigned entries

**Found by** an independent test of mirrors (model-labelled). A mirror kept a whole log that its CA had pruned. After the command it answered 410 for the early entries, whose last copy was in `tiles.discarded`.

**Cause.** The command replaced the store, and counted on the CA to upload everything again. It predates the truncation of stores.

**Fix.** It truncates the store to the cosigned size, before it changes the checkpoints. If the segment at that size is damaged, it truncates to that segment's start.

**Cost.** The entries of the discarded branch are deleted. The signed checkpoint remains as evidence.

**Tests.** `TestDiscardPendingKeepsTheCosignedEntries`, `TestDiscardPendingDeletesACorruptSegmentOfBothBranches`.
