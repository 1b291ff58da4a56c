# Compaction outran a slow archive

**Found by** `TestSlowArchiveIsMissingOnlyTheCommandsOfTwoAppends`, when another change shifted the simulation's random delays. With appends of 8 s, a restore lost 272 commands instead of at most 161.

**Cause.** The leader kept its log for the archive only while the current call was younger than 1.8 s. So a slower append found its next entries compacted, and each append started a generation that the next one replaced.

**Fix.** The leader keeps those entries as long as it appends, up to the 8 GiB that it keeps for a replica. A failed call, which takes at most 10 s, ends that.

**Cost.** Disk space, while at least 2 GiB are free.
