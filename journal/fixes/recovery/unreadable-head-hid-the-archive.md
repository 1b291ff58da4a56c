# An unreadable head hid the whole archive

**Found by** reading (model-labelled), and then reproduced in the simulation, in three forms:

1. The store lists a head beyond the replicas' logs, but fails the read. After 5 s the group served its old disks.
2. The head is corrupt and of a later generation, and the store fails during the replay. The group served its old disks.
3. Only the head is unreadable, for good. `recover` replayed nothing, so with empty disks it lost the whole group.

**Cause.** A failed read of the head counted as an outage, and [a name proves nothing](../../missing-head.md) outside the replica's own generation.

**Fix.** A replica remembers a listed head of its own generation. It also looks for an intact object of the head's generation, among four predecessors and the manifest, and replays up to it as to any head.
That replay never counts as a consultation, so the group waits for the head and advises no `recover`. An override first replays once more, because it may adopt a suspended object.

**Rejected.** A keyed marker for each generation, which a listing could authenticate. It would add a kind of object only for a later generation without any readable object.
That case now equals an archive that is unreachable at the start.

**Cost.** Old disks wait while their archive fails reads, where they used to serve after 5 s. Current disks do not.

**Tests.** `TestOldDisksWaitForAHeadThatIsOnlyListed`, `TestOldDisksRememberALaterGenerationWithACorruptHead`, `TestOverrideGivesUpOnlyAnUnreadableHead`, `TestOverrideReplaysASuspendedArchiveUpToItsUnreadableHead`.

## Reads that fail slowly

**Found by** an independent test of the fixes (model-labelled), on MinIO behind a proxy. The simulation's reads had failed at once.

1. If each read failed after 1.5 s, old disks served after 6 s, without 10 of 10 accounts. The 5 s of a start ended before the replica had remembered the head.
2. If the head's read hung, `recover` on empty disks lost 20 of 20 accounts instead of 1. That read used up the timeout of the search for an intact object.

**Fix.** The search is a call of its own, and the replica learns of the listing before the read. A start does not time out during the first reads of a listed head beyond the log.

**Rejected.** Remembering the name before any read. That misses a later generation, and the name would keep the authenticated head of a single entry from being recorded.

**Failed attempt.** With the listing as a third call, the simulation drew other random delays, and two tests of a slow archive failed. They depend on the moment of the disk loss: one then lost no command, and one 272 instead of
at most 161. In the latter, appends of 8 s fall behind the compaction of the test's short log, so the leader keeps starting generations, with or without this fix. That was [another bug](../replication/compaction-outran-a-slow-archive.md).

**Cost.** If all reads hang, a replica that is behind the listing waits for three rounds of requests of 10 s; see below.

**The same mistake in the leader.** It diagnosed an unreadable head within the call that had read it, so a head whose read hung was never replaced, and the archive stayed suspended. That diagnosis is now a call of
its own too, and [most leaders need no read](../../own-head.md).

**Tests.** `TestOldDisksWaitForReadsThatFailSlowly`, `TestOverrideGivesUpOnlyAHeadWhoseReadHangs`, `TestHangingHeadIsReplaced`.

## The wait for the first reads

**Found by** a later independent test (model-labelled). All reads hung, and a group with one lagging and one empty replica was down for 62 s instead of 7. `recover` gave up after its 20 s, and its override took effect
10 to 20 s later. Its plan did not name the archive, because no call had failed yet.

**Fix.**

- A replica does not wait for the reads once a peer has joined and a peer's log reaches the head's index. If a copy has written that head, it [fences the leader](../../own-head.md).
- The four predecessors are read in parallel, so the wait is 30 s instead of 60.
- `recover` waits 90 s, and then withdraws the override, as it does when it is interrupted. The plan also names an archive that has not responded for 1.8 s.

**Rejected.** Withdrawing an override in any state. One that has replayed a suspended archive would leave a disk from which the group can continue as if nothing were lost, and no replay of a large archive could
finish in time. The command now waits for such an override, however long that takes. One timeout for all sequential reads was rejected too: a hanging predecessor would hide the intact objects before it.

**Tests.** `TestHangingReadsDoNotDelayAStart`, `TestWithdrawnOverrideHasNoLaterEffect`, `TestOverrideThatReplaysASuspendedArchiveIsNotWithdrawn`, `TestDiagnosisNamesAnArchiveWhoseReadsHang`.
