# A backup named archived segments that its node had pruned since

**Found by** an independent test of the operator's tools (model-labelled).

**Symptom.** With pruning and an archive, a sequencer restored from its daily backup never got a leader. The empty replicas waited
for a segment that no replica had.

**Cause.** The minimum index was only in the manifest, on the disk, but the objects that it governs are in the bucket, which is not
restored. To the old manifest, the deleted objects were damage. The backup's own entries were too old to show that they had expired.

**Fix.** The store records its minimum index in the bucket before it deletes objects. Maintenance adopts that index if the first
segment is missing. It does not happen in `Open`, which must not wait for the bucket.

**Rejected.** Taking the lowest object as the minimum index: a lifecycle rule or a lost object would then prune unexpired entries.

**Cost.** One more object per log and node. A backup cannot use it for objects that an earlier version deleted, until this one has run.

**Test.** `TestOldDiskLearnsWhatItHasPrunedFromTheArchive`.
