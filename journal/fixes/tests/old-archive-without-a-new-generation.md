# A test expected a new generation from a leader that needs none

**Found by** CI. `TestWALArchiveBucketHealsFromEveryFault` waited for 90 s for a new generation of an old archive, which was complete again in its earlier one.

**Cause.** The test needs seconds to replace a bucket's objects, so the group suspends the archive. A leader now yields to a replica that can reach the archive, and a follower saw its return first. Only the former leader
knew that the archive had had more entries. Its successor found an intact prefix of its log and appended the rest, as in the third release.

**Fix.** For that fault, the test accepts the same generation if the leader has changed and the archive has advanced. It still erases every replica afterwards, and restores them from that archive.

An earlier failure of this test preceded the leader's new rule. Its message was lost, and it is unexplained.
