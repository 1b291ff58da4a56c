# The rolling upgrade stopped issuance while one mirror was down

- **Found by** an independent test of restores and overrides (model-labelled).
- **Symptom.** After the restart of the sequencer's replicas, the leader waited for that mirror.
- **Cause.** Replicas of the release cannot report continuity, so no upgraded one became continuous.
- **Fix.** A replica whose reply to `ConfirmRoot` shows the earlier version counts as continuous. An error alone would not do,
  because a starting node gives the same.
- **Cost.** Until every replica is upgraded, a rollback is checked only as well as by the release.
- **Test.** `TestUpgradeNeedsOnlyAQuorumOfMirrors`.
