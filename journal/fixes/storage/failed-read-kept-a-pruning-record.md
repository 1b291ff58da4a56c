# A failed read kept an outdated record of pruning

**Found by** an independent test of the bucket's fixes (model-labelled). A node offloaded its log again while reads of `pruned` failed. When the bucket later lost the first objects, the node pruned them instead of repairing them.

**Cause.** `lowerArchivedCount` ignored every failed read, so that a bucket without the permission to list could offload. Later offloads start at higher segments, and never lower the record.

**Fix.** If the read fails, the node replaces the record by what it has pruned itself, or by 0. A record that is too low makes an old disk repair entries that it could have skipped, which [can fail](outage-of-reads-lowered-the-pruning-record.md).

**Rejected.** Failing the offload: one unreadable object would fill the disk. Repeating the check later: a restart forgets it.

**Tests.** `TestFailedReadKeepsNoOutdatedArchivedMinimum`, `TestFailedReadKeepsWhatTheStoreHasPruned`.
