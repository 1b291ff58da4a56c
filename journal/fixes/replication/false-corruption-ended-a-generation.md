# Wrong bytes or a false `NoSuchKey` ended an intact generation

**Found by** an independent test of the fix for [read outages](read-outage-abandoned-an-archive.md) (model-labelled). The leader suspended the archive and started a generation at once. The scrub also deleted a blob that it had read with a
wrong checksum. In the simulation, a store that denied all log objects caused a generation every 7 ms.

**Cause.** A wrong checksum and a missing object counted as proof of a loss, although a cache or a gateway can cause both.

**Fix.** They start a repair, as a failed read does: the leader keeps appending, deletes nothing, and uploads a snapshot. If the object is really lost, the archive is unusable for as long as before. The first repair
starts at once. If it has not helped, the next waits 16 s, and that doubles. A generation still follows what a listing shows, such as a gap or a missing manifest, and corruption that is found during a suspension.

**Rejected.** Reading the object again for 8 s. That delays the repair of real corruption, and a longer fault has the old result.

**Cost.** The deleted blob also told the next leader not to reuse parts. The committed repair does that now. If the leader dies before that commit, the next scrub cycle finds the blob again.

**Tests.** `TestFalseCorruptionLosesNoCommand`, `TestPartWithWrongBytesIsKeptUntilItIsReplaced`, `TestCopySeeds`.
