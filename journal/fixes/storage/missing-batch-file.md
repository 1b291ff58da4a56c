# A missing batch file counted as expired

Three independent tests (model-labelled) found it. A reader that had lost its oldest batch file answered "certificate has expired" for
valid certificates. It stayed ready, nothing repaired it, and `check-storage` found no damage.

**Cause.** Every index below the first file counted as expired, whatever the log's expired size was.

**Fix.** The store learns that size at its start, and treats a gap before the first file as damage: reads go to another node, and the
usual repair fetches the records, one file at a time. A file that is deleted while the node runs is repaired too. `check-storage` compares
a reader's first file with its head. A reader that was killed between a deletion and the write of its head gives a false alarm there, until its next start.

**Test.** `TestMissingBatchFilesAreRepairedAndNotExpired`.
