# Four corrupt states waited for a dead fifth replica

**Found by** an independent test of replication (model-labelled). The archive was complete, and all four replicas stayed halted.

**Cause.** A replica gave up its log, and so could use the archive, only after every peer had reported.

**Fix.** If no responding peer has a usable state, it also sets its disk aside when the archive has every entry of its log that may have been released.

**Rejected.** Keeping the log beside the archive's snapshot fails whenever that snapshot is older than the log's start.

**Cost.** None. The disk is renamed, not deleted.

**Test.** `TestCorruptStatesAreReplacedFromTheArchiveBesideADeadReplica`.
