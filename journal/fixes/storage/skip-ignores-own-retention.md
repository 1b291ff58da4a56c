# A skip gave up entries that the node's own policy keeps

**Found by** an independent test of the fix for [mirrors behind the minimum index](../mirrors/mirror-behind-minimum-index.md) (model-labelled).

**Symptom.** A mirror or reader with `retention_days = 3650`, or with `safe_to_prune_before`, deleted all of its segments when it
skipped after a long outage. A mirror that never prunes skipped for good because the only holder of the entries was down for 10 s.

**Cause.** The first fix kept a clone only without `retention_days`, and treated a silent source like one that has pruned.

**Fix.** Only a node with the shortest retention and no other limit discards what it skips. While a clone exists, its archived objects
stay too. A mirror whose policy may keep the entries waits 10 minutes for a silent source.

**Also found.** A copy failed on a batch record whose entries were pruned before it expired, as after a step of all clocks; such a
record is now accepted. `init --update` gave the mirrors of an upgraded public CA a retention period without the limit.

**Cost.** Such a mirror is out of the quorum for 10 minutes more if a peer is down. Pruning of the archive waits for the operator to
delete the clone.

**Tests.** `TestOnlyTheShortestRetentionDiscardsSkippedEntries`, `TestArchivedSegmentsOfAPreservedStoreAreKept`,
`TestMirrorThatRetainsEntriesWaitsForAnUnresponsiveSource`, `TestCopyAcceptsRecordsOfPrunedEntries`, `TestUpdateGivesPruningItsLimit`.
