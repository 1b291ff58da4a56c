# An update dropped a mirror's own pruning limit

**Found by** an independent test of the operator's tools (model-labelled). Removing `safe_to_prune_before` from the cluster file also removed the limit that a mirror's node file had for
another operator's CA. An empty table means no limit.

**Cause.** A map was merged by key only if the new one was not empty.

**Fix.** It is always merged by key. The mirror then keeps the logs of the CAs that the remaining table omits.

**Test.** `TestUpdateKeepsThePruningLimitOfAnotherCA`.
