# Many restarts hid the rollback of a shard

- **Found by** an independent test of recent fixes (model-labelled).
- **Symptom.** A shard on old disks reported its loss. After about 35 restarts of the group it became ready without an override, and a deactivated account obtained a certificate.
- **Cause.** Each restart of a group starts a history, and the lineage keeps 32. Once it had dropped the one that lost the entries, `IsMissingEntry` took them for present.
- **Fix.** If the lineage has dropped a history after the position of a copy, that copy counts as lost unless the shard has committed its position.
- **Rejected.** Keeping a history until its check: the lineage must follow from the terms of the log alone.
- **Cost.** A shard that crashes before it commits a copy's position, and then restarts 32 times without reaching the sequencer, needs an override although it lost nothing.
- **Test.** `TestManyRestartsNeitherHideNorSuggestALostDeactivation`.
