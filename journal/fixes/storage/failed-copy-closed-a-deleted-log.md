# A nearly full disk lost a deleted Raft log

**Found by** an independent test of [an earlier fix](replica-acknowledged-into-deleted-files.md) (model-labelled), as a lead. On real processes, `*.log` was deleted on all replicas while
their disks had 200 KB free. The shard lost over 900 confirmed orders, and issued nothing more. In the simulation `raft/log.tmp` also stayed.

**Cause.** An open file keeps its space, so its copy needs as much again. A failed copy halted the replica, which closed the only copy.

**Fix.** The replica deletes the partial copy, keeps its files open and acknowledges nothing. It repeats the copy every few seconds, and closes the files only
after a leader has committed without it.

**Cost.** If a majority is affected, the group waits until the operator frees space. A failure of the append itself still closes the files.

**Not changed.** On a full disk each attempt to open the state database leaves an empty `MANIFEST` file, 15 a minute. Pebble deletes them, but for the last, once it opens.

**Tests.** `TestDeletedLogFilesStayOpenUntilThereIsSpaceForTheirCopy`, `TestReplicaWithoutSpaceForItsDeletedLogCopiesTheGroupsData`.
