# A read outage made the leader abandon an intact archive

**Found by** two independent tests of the archive's fixes (model-labelled). A bucket failed reads for 40 s and stored every write. The shard then lost its disks, and `recover` lost 22 of 23 acknowledged accounts and orders.
The third release returned by itself.

**Cause.** The [fix for unreadable objects](unusable-archive-stayed-complete.md) counts an object as corrupt after 8 s of failed reads. The leader then starts another generation, which it cannot complete without reads.

**Failed attempt.** An object now counts as corrupt only beside a readable one. That covers an outage of all reads (`TestReadOutageKeepsTheGeneration`). It does not cover one of 90% of them, or of the log's objects only.

**Open.** No number of failed reads proves corruption. The leader should keep appending to the old generation until the new one is complete, so that a wrong guess costs only an upload. Without the rule, an archive with one
unreadable object reports itself as complete for good, and cannot restore its group. `TestKnownIssuePartialReadOutageAbandonsAnIntactGeneration` shows the bug.

The failed attempt also leaves an archive without any readable object suspended, as the third release did (`TestKnownIssueArchiveWithoutAReadableObjectIsNeverReplaced`).
