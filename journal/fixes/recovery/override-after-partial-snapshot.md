# A group stalled when its majority was lost during a snapshot

- **Found by** the [simulation of rollbacks](../../../docs/development/simulation.md#rollbacks-of-the-whole-sequencer), in 1 of 2,000 seeds.
- **Symptom.** After the override, the survivor halted with "data conflicts with the stored log", and no leader remained.
- **Cause.** It had copied the entries of a snapshot that it never installed. The uncommitted runs in its own Raft log then
  claimed the same indexes.
- **Fix.** A replica that has copied entries since its start truncates its store at such a conflict. One that restarted in between
  still halted, until [a later fix](../replication/restart-after-partial-snapshot.md).
- **Rejected.** Truncating at every conflict: a fault that all replicas share, such as a replay that differs, would delete sealed
  entries everywhere.
- **Test.** `TestMajorityIsLostWhileTheSurvivorCopiesASnapshot`.
