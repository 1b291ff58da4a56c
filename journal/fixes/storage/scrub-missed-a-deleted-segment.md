# The scrub missed a deleted segment file

**Found by** an independent test of recent fixes (model-labelled). A segment file was deleted after a client had read it. Two scrubs later it was
still missing, and the mirror cosigned.

**Cause.** The scrub and the probe of the archive read through the cached descriptor.

**Fix.** Both look up the name first. A file that exists is opened again, which also finds one that was replaced. A missing one is listed for repair.

**Rejected.** Always closing the descriptor: that frees what may be the last copy, which the node can serve to its peers until the repair.

**Cost.** One `stat` and one `open` a minute.

**Test.** `TestCheckFindsAnOpenSegmentFileThatIsDeletedOrReplaced`.
