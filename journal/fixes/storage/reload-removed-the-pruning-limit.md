# Turning pruning off deleted protected entries

**Found by** an independent test of the operator's tools (model-labelled). After `retention_days` and `safe_to_prune_before` were returned to their defaults and reloaded, every copy of the log deleted 131,072 entries that both
the old and the new file kept.

**Cause.** The limit followed a reload, and the retention only a restart. The old retention with the new, absent limit was a policy that nobody had written.

**Fix.** While the reloaded retention is longer than the running one, nothing is pruned. I did not take the lower of the two limits, because a root program's limit must be able to rise without a restart.

**Test.** `TestReloadPrunesNothingThatTheNewRetentionKeeps`.
