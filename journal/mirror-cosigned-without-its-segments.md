# A mirror cosigned without its segments

**Found by** reading the code (model-labelled). After the deletion of `tiles/segments`, a mirror went on cosigning, also after a restart.

**Cause.** Only a read or the scrub listed a missing segment for repair.

**Fix.** A mirror lists all missing local segments at its start, and whenever a synchronization misses the newest one. It creates the directory again and keeps its files open.

**Changed test.** `TestDamageThatTheCAHasPrunedDoesNotStopAMirror` waited for a mirror without a segment to be ready. It now requires the mirror to report the segment.

**Cost.** One `stat` per synchronization. The deletion of only older segments while the mirror runs, or of local segments of an archiving mirror while it is
stopped, still waits for a read or the scrub, like other damage.

**Test.** `TestMirrorCosignsNothingWithoutItsSegmentsUntilTheirRepair`.

**Open.** An independent test of the fix (model-labelled) showed the case with an archive (`TestKnownIssueDeletedSegmentIsTakenForArchived`). No fix was built: the disk does not
record which segments are archived, and a start must not wait for the bucket.
