# Deleted files of a state database are not noticed (open)

**Found by** reading the code (model-labelled). A replica stays ready if files inside its state database, its marker or only older log files are deleted.
Its next start treats that as damage.

**Cause.** A write checks only the last log file and the directory of the database. The scrub ignores a missing table, because a compaction may have removed it.

**Not tried.** A periodic comparison of the database's list of files with its directory, and writing a deleted database again from its open files.

**Test.** `TestKnownIssueDeletedFilesOfTheStateDatabaseAreNotNoticed`.
