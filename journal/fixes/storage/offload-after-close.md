# An upload could remove a file of the store's successor

**Found by** an independent test of the storage fixes (model-labelled), from the code. It was not seen on a running node.

**Cause.** `Offload` removed a segment by its path after the upload, although a mirror or replica may have closed the store and
created another in that directory meanwhile.

**Fix.** The removal takes the lock of `Close`, and fails on a closed store.

**Test.** `TestOffloadRemovesNoFileAfterClose`.
