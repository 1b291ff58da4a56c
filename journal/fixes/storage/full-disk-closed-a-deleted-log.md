# A full disk closed a deleted Raft log

**Found by** an independent test of recent fixes (model-labelled). `raft/log` was deleted on all replicas of a shard, on disks without a free block. All halted, and 200 orders were lost.

**Cause.** The append failed before [the check for deleted files](failed-copy-closed-a-deleted-log.md), and a halt closes the files.

**Fix.** The check also precedes the append, which costs one `stat` for each write.

**Still open.** A failed flush of the state database halts the replica too. Keeping the log open across a halt was not tried.

**Tests.** `TestDeletedLogFilesStayOpenOnAFullDisk`, `TestKnownIssueFailedFlushClosesDeletedLogFiles`.
