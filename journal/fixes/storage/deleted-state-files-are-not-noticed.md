# Deleted files of a state database were not noticed

**Found by** reading the code (model-labelled). A replica stayed ready without files inside its state database, its marker or older log files. On real processes,
groups that had lost only their empty marker files did not come back from a restart.

**Cause.** A write checks only the last log file and the directory of the database. The scrub ignored a missing table, because a compaction may have removed it.

**Fix.** Each scrub also checks the names.

| Deleted | Reaction |
|---|---|
| A marker | It is created again. |
| An older log file | The state is flushed, so no start needs the file. A copy would double its space, and such files are deleted when a disk is nearly full. |
| The manifest, or a table that is in use before and after the look-up | The replica stops acknowledging, and is replaced once a leader commits without it. After 2 to 4 calls in vain it continues for a minute. |

**Rejected.** Waiting without end, as for a deleted directory. A group whose replicas all lack their manifest still works and can replace them in turn, but would
stop for good. The number of calls is random so that one replica outwaits the others.

**Cost.** Two listings and one `stat` per log file in each scrub. A group that needs the affected replica pauses for 2 to 8 s a minute, and meanwhile counts on a disk that
would not open, like one with damage that no read has found. With all six manifests of a cluster deleted under load, the slowest of 1,999 orders took 4.1 s.

**Tests.** `TestReplicaWithDeletedFilesOfItsStateDatabaseCopiesTheGroupsData`, `TestDeletedMarkersOfAllReplicasAreCreatedAgain`, `TestDeletedOlderLogFilesOfAllReplicasLoseNoCommand`,
`TestReplicasThatAllLackTheirManifestAreReplacedInTurn`, `TestGroupThatNeedsAReplicaWithoutItsManifestKeepsCommitting`.
