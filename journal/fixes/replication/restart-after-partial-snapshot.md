# A survivor that restarted after a partial snapshot halted with the only copy

- **Found by** reading the [earlier fix](../recovery/override-after-partial-snapshot.md), and reproduced in the simulation. It was not run on real processes.
- **Symptom.** A replica copied the entries of a snapshot, and restarted before it installed it. The other replicas then lost their disks.
  After the override it halted with "data conflicts with the stored log", and the group did not recover.
- **Cause.** Only a flag in memory allowed it to truncate the copied entries, which conflict with the runs in its own Raft log.
- **Fix.** Before the copy, the replica stores the snapshot's end in `logs/copied-end`. It truncates at a conflict only while its state
  ends below that, so the permission ends with the installation of the snapshot. Any other conflict still halts it.
- **Cost.** One small file, and two fsyncs on the event loop for each snapshot. A copy that an earlier version began has no such file, and still halts.
- **Test.** `TestSurvivorRestartsAfterAPartialSnapshot`.
