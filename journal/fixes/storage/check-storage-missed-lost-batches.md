# `check-storage` passed a sequencer replica without any batch file

**Found by** `TestCheckStorageFindsCorruptionToEveryKindOfFile`, which failed twice on a busy machine. In the run whose log was read, the replica had handed over as it stopped.

**Cause.** If the Raft log has commands beyond the flushed state, as after such a stop or any crash, they may have deleted expired records. The check therefore
treated every record as expired, and accepted an empty directory.

**Fix.** No deletion removes the last file, so the check always requires one. The loss of only the oldest files needed
[another fix](check-storage-passed-an-emptied-node.md). This one has no cost.

**Test.** `TestCheckStorageFindsLostBatchFilesAfterACrash`.
