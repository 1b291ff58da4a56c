# A restart made a mirror forget its damaged segments

**Found by** an independent test (model-labelled), as a lead from reading. On real processes, with one segment damaged on every node, a mirror
that had stopped signing was ready again after a restart.

**Cause.** The list of damaged segments was only in memory, and a pass of the scrub takes up to 3 days.

**Fix.** A mirror creates an empty marker file beside the segment, and the repair deletes it. A start checks the marked segments up to the first
one that is still damaged, so an operator can still replace a file by hand. Archived segments are left to the probe, because no start may need the bucket.

**Rejected.** Saving and checking the list in a maintenance pass: the mirror could sign before the first one.

**Cost.** A new file, which the first version ignores. A restart no longer lets a mirror sign without a segment that no source has.
The marker is not synchronized, so a power loss within seconds of the finding can lose it.

**Tests.** `TestRestartedMirrorWithACorruptSegmentCosignsNothing`, `TestKnownCorruptionOutlastsARestartUntilItsRepair`.
