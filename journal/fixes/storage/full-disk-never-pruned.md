# A full disk was never pruned

[Running time](../../running-time.md) has since replaced the fix below.

**Found by** an independent test of the stored records (model-labelled). A mirror and a reader whose disks had filled kept segments that all other nodes had pruned,
and never followed the log again.

**Cause.** Pruning needs a second clock, the `notBefore` of the node's newest entries. A full disk stores no newer ones.

**Fix.** While that clock alone stops pruning and the node's copy does not grow, it reads the last full bundle of a longer copy, verified against a checkpoint of the CA.
The checkpoint's timestamp would be cheaper, but the published rule names the entries. A reader also deletes its expired batch files before it copies entries,
not afterwards (read, not reproduced).

**Cost.** One request to each source every 10 s, also for a closed log that keeps its last 42 days. If every copy is full, the log does not grow and [nothing is pruned](all-disks-full-never-pruned.md).

**Test.** `TestCopyThatDoesNotGrowIsPrunedByTheTimeOfALongerOne`.
