# A failed read kept an outdated record of pruning

**Found by** an independent test of the bucket's fixes (model-labelled). A node offloaded its log again while reads of `pruned` failed. When the bucket later lost the first objects, the node pruned them instead of repairing them.

**Cause.** `lowerArchivedCount` ignores every failed read, so that a bucket without the permission to list can offload. Later offloads start at higher segments, and never lower the record.

**Open.** It should ignore only a denied read, or repeat the check until that has succeeded once.

**Test.** `TestKnownIssueFailedReadKeepsAnOutdatedArchivedMinimum`.
