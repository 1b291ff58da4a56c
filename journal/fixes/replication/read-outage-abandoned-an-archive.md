# A read outage made the leader abandon an intact archive

**Found by** two independent tests of the archive's fixes (model-labelled). A bucket failed reads for 40 s and stored every write. The shard then lost its disks, and `recover` lost 22 of 23 acknowledged accounts and orders.
The third release returned by itself.

**Cause.** The [fix for unreadable objects](unusable-archive-stayed-complete.md) counted an object as corrupt after 8 s of failed reads. The leader then suspended the archive and started another generation, which it could not
complete without reads. If the object was a blob, the scrub also deleted it first.

**Failed attempt.** An object counted as corrupt only beside a readable one. That covers an outage of all reads, but not one of 90% of them, or of the log's objects only. No number of failed reads proves corruption.

| Option | Result |
|---|---|
| Append to two generations until the new one is complete | Two heads, and the fence between copies of a group depends on one. Rejected on paper. |
| Let a replay fall back to the old generation | That lacks what was acknowledged since. Rejected on paper. |
| A snapshot in the same generation, remembered only by the leader | The next leader reports `complete` until its own scrub reaches the object, within 72 h. Rejected on paper. |
| **The same, begun and ended by a Raft entry** | Chosen. |

**Fix.** The leader keeps appending, deletes nothing, and uploads a snapshot beyond the object, without reusing parts if it is a blob. Ordinary pruning then removes the object. Pruning keeps the newest two
log objects, so the leader first appends two. An unreadable manifest needs no entry, because every leader reads it first.

An archive without any readable object used to stay suspended, because it might be another CA's, or the outage might be total. Its head's name now shows the owner if it has the group's generation, which is a term in
microseconds. The leader then writes a small object and reads it back, which rules out an outage.

**On real processes,** with MinIO behind a proxy that failed the reads of the log, of the blobs, or 90% of all, twice each: the shard lost its disks after a new generation or 40 s, and 5 further orders.
It needed `recover` in 5 of 6 runs before the fix, and returned by itself in 6 of 6 after it.

**Cost.** A wrong diagnosis costs one snapshot. The 8 s double with each one that has not helped, so an outage of all blobs for 512 s causes at most 6.

**What this fix left.** A new leader, or one whose append arrived without a response, had to read the head before it could append, and suspended the archive after 1.8 s. In an independent test (model-labelled), one
leader restart in an outage of the log's reads, and then a loss of the disks, cost 59 of 69 accounts. [The replicas now remember the head](../../own-head.md), which `TestLeaderChangeInAReadOutageCausesNoSuspension` and
`TestUnknownOwnHeadIsReplacedDuringAReadOutage` show. [Wrong bytes and a false `NoSuchKey`](false-corruption-ended-a-generation.md) also counted as a loss.

**Tests.** `TestPartialReadOutageLosesNoCommand`, `TestUnreadablePartIsKeptUntilItIsReplaced`, `TestNextLeaderContinuesARepair`, `TestOldDisksReturnAfterAnUnreadableHeadWasReplaced`,
`TestReplacementsThatDoNotHelpBecomeRare`, `TestFailedAppendDuringAReadOutageCausesNoSuspension`, `TestUnreadableSeeds`, `TestArchiveWithoutAReadableObjectIsReplaced`.
