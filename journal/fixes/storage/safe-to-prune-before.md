# Pruning ignored Chrome's `safe_to_prune_before`

**Found by** a review of the promises against Chrome's policy (model-labelled).

**Symptom.** A public CA with `retention_days` irreversibly deleted entries by age alone. Section 2.5.1.3 forbids pruning at or
above the serial number that Chrome publishes, which can lag behind any period.

**Fix.** `storage.safe_to_prune_before` bounds pruning by CA, and takes effect on a reload. A public CA prunes nothing without it.

**Rejected.** Fetching `cosigners.json` on each node: we have no specimen of its format, and a sequencer should need no route to
the Internet.

**Cost.** A public CA that pruned stops doing so until its operator sets the value.

**Tests.** `TestPruningLimitFollowsTheRootProgram`, `TestPruningStopsAtItsLimit`.
