# On MinIO, each commit cost time in proportion to the log

**Found by** an independent test of buckets (model-labelled). With 131,072 log objects a listing took 177 ms, and an order 2.8 s. In a versioned bucket, pruning freed nothing.

**Cause.** Each append lists the newest two objects, and MinIO reads the whole directory for that. A deletion without a version only adds a marker.

**Fix.** A bucket nests the keys of the log, with at most 256 objects in a directory. A generation of an earlier release keeps its keys, so that no name has two keys and the conditional
create still decides. Deletions name the version.

More frequent snapshots were rejected, because each reads the whole state. Replacing the listing by reads needs a new way to close a generation.

**Cost.** A deletion in a versioned bucket takes two requests. An existing generation gains nothing until the next one starts.

**Tests.** `TestLogHasSmallDirectoriesBesideAGenerationOfAnEarlierRelease`, `TestDeleteLeavesNoVersion`.
