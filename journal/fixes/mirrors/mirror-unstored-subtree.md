# A mirror cosigned a subtree of which it stored nothing

- **Found by** an independent test of the storage (model-labelled).
- **Symptom.** A mirror that had joined at index 131,072 cosigned [65536, 131072), which held unexpired certificates.
- **Cause.** `sign-subtree` only recomputed the hash, which the roots of skipped segments supply.
- **Fix.** The mirror refuses a subtree that ends at or below its minimum index, or that starts below the index at which it
  joined.
- **Rejected.** Refusing every subtree that starts below the minimum index: the subtree of a large batch can reach back into
  pruned entries on all mirrors at once, and that round would never end.
- **Test.** `TestSubtreeBelowTheMinimumIndexIsNotCosigned`.
