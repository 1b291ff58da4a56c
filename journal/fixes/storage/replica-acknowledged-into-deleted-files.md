# A replica acknowledged writes to deleted files

**Found by** an independent test of lost and damaged files (model-labelled), as a lead: a shard replica without files stayed ready. In a simulated group whose
log files were all deleted, a restart lost every acknowledged command.

**Cause.** Writes and fsync succeed on a deleted file. Shards also did not replace `owner.json`, because only the maintenance of tile stores did that.

**Fix.** After each fsync, the replica checks that the log file and the directory of the state database exist. It copies deleted log files from their open descriptors.
Without the state database it acknowledges nothing, reports that, and reopens once a leader has committed without it. Every role replaces `owner.json`.

**Rejected.** Halting at once closes what may be the only copy. Only refusing writes would stop a group for good after a cleanup of `*.log`.

**Cost.** Two `stat` calls per write. A group stops if a majority has lost its state databases.

**Tests.** `TestDeletedLogFilesOfAllReplicasLoseNoCommand`, `TestReplicaWithADeletedDirectoryCopiesTheGroupsData`,
`TestReplicasWithDeletedDirectoriesAcknowledgeNothingAndStayOpen`, `TestRunningReplicasReplaceDeletedDirectories`.
