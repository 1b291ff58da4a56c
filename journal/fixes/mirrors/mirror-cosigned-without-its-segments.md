# A mirror cosigned without its segments

**Found by** reading the code (model-labelled). After the deletion of `tiles/segments`, a mirror went on cosigning, also after a restart.

**Cause.** Only a read or the scrub listed a missing segment for repair.

**Fix.** A mirror lists all missing local segments at its start, and whenever a synchronization misses the newest one. It creates the directory again and keeps its files open.

**Changed test.** `TestCorruptionThatTheCAHasPrunedDoesNotStopAMirror` waited for a mirror without a segment to be ready. It now requires the mirror to report the segment.

**Cost.** One `stat` per synchronization.

**Test.** `TestMirrorCosignsNothingWithoutItsSegmentsUntilTheirRepair`.

Older segments and mirrors with an archive have [their own entry](../storage/deleted-segment-taken-for-archived.md).
