# Clocks far ahead pruned unexpired entries

**Found** during the fix of [deleted revocations](../revocation/clocks-ahead-deleted-revocations.md).

**Symptom.** With `retention_days = 35`, most clocks step 43 days ahead and the CA issues 256 certificates. Every node with that time then prunes entries of the same day.

**Cause.** Pruning needs the node's clock and the `notBefore` of the last 256 entries to be past the retention period. A wrong time source moves both.

**Tried.** As for revocations, the elapsed time was the sum of the gaps between the times of consecutive tiles, each cut to 10 days. The step then pruned nothing. However:

- The fault test of a pruned store without its manifest failed in its setup, which steps all clocks by 43 days, issues 600 certificates and expects pruning within 20 s.
  Those are the inputs of this bug, so no rule on entries and clocks can pass that test and prevent it.
- A copy on a full disk was never pruned (`TestCopyThatDoesNotGrowIsPrunedByTheTimeOfALongerOne`). It would have to sum the gaps in another node's copy.
- The sum reads across the whole retained log, the archive included, after each start, unless it is stored.
- A CA that takes over 10 days for a tile would keep entries longer than its published policy says.

**Fix.** [Running time](../../running-time.md).
