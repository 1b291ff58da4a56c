# A snapshot that omitted a log

An independent test of the clients (model-labelled) found it. `mtca snapshot` exited with 0, but lacked every log after an empty one, or the last
landmarks of an earlier log if the previous snapshot was over 7 days old.

**Cause.** It inferred from the snapshot which logs exist and which are finished.

**Fix.** It reads `/landmarks` of each log, and stops at the first number that the server does not know. That costs one request per closed log.

**Tests.** `TestSnapshotContinuesAfterAnEmptyLog`, `TestExpiredSnapshotGetsTheLastLandmarksOfAnEarlierLog`.
