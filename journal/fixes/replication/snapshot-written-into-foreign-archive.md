# A snapshot was written into another CA's archive

**Found by** a review of the project's records (model-labelled), and reproduced in a test. If a bucket's objects were replaced by another CA's during an upload, the writer left its parts
there. With a lower foreign generation it also created its manifest, and pruned the other CA's objects.

**Cause.** A bucket has no incarnation, and only an append read its neighbor.

**Fix.** A commit reads the head before and after it creates the manifest. If that head is foreign, it deletes its own objects and prunes nothing.
An upload that ends before its commit still leaves unreferenced parts, which harm no reader.

**Cost.** Three more calls for each snapshot. **Test.** `TestSnapshotLeavesTheArchiveOfAnotherCAUnchanged`.
