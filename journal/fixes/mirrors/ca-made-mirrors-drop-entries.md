# A CA alone made mirrors rewrite and drop cosigned entries

- **Found by** an independent test of the mirrors and their storage (model-labelled).
- **Symptom.** A CA's reader served another branch, which the mirrors copied. One upload of the first branch then made each discard its store. They served a third branch under
  their old checkpoint, skipped the entries on their own cosignature, and confirmed that skip for mirrors that then signed a subtree that nobody stored.
- **Cause.** The catch-up wrote to the store directly, and compared a source with the mirror's checkpoints only if the source was at least as large. Any conflict discarded the
  whole store. `sign-subtree` knew only the operator's join index.
- **Fix.** [One path into the store](../../mirror-write-path.md). A conflict beyond the cosigned size truncates the store, after a clone. The own cosignature permits no skip beside a
  discarded store. The store records where a skip ended, and the mirror signs no subtree below that, nor one within lost segments that it tolerates.
- **Cost.** One more request for a proof when a copy advances the pending checkpoint. After a skip, a mirror does not sign a batch whose subtree reaches below the skip, which takes
  a batch of over 65,536 entries that is about as large as all that the mirror stores. A mirror without peers whose store is discarded needs its operator to skip.
- **Tests.** `TestMisbehavingCAChangesNoCosignedEntry`, `TestConflictBeyondTheCosignedSizeKeepsTheCosignedEntries`, `TestSubtreeWithSkippedEntriesIsNotCosigned`.
