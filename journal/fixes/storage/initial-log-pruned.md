# An emptied replica needed the pruned end of the initial log

**Found by** the work on [skipping pruned entries](skip-ignores-own-retention.md) (model-labelled).

**Symptom.** In a cluster from `mtca dev --initial-log`, an emptied sequencer replica halted again and again once its peers had pruned that log's end.

**Cause.** The first state of such a group has the initial log's size and root, and an empty replica must load it before it takes part in Raft.

**Fix.** `mtca dev` records the generated log's directory. A replica whose copy of the first state fails as pruned links that log again, and then
replays the Raft log or installs a snapshot as usual.

**Rejected.** Forcing a snapshot: a leader with its whole Raft log never sends one, and that would change replication for a development feature. Never
pruning past the initial log: clusters that test pruning could not. Linking at every empty start: a regenerated directory would break a replica
that its peers could have served.

**Cost.** The generated log must stay in place. A cluster of an earlier version needs `directory` added to `sequencer.initial_log`.

**Test.** `TestEmptiedReplicaRecoversAfterTheInitialLogIsPruned`.
