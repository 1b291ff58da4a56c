# A full disk was never archived or pruned

**Found by** an independent test of mirrors and storage (model-labelled).

**Symptom.** Mirrors whose disks had filled during an outage of the bucket uploaded nothing when it returned, and issuance stayed
stopped, also after a restart.

**Cause.** `Offload` and `Prune` returned the store's last write failure. Clearing that needs space, which only they free.

**Fix.** Both run on a failed store. The roots of the removed segments are overwritten in place and synchronized, once. If the
new manifest does not fit, `Prune` removes the expired files first; a crash in between leaves missing segments, which are repaired
or pruned.

**Also found.** A sequencer replica that started on a full disk never opened its log store, because its state database opens
first. It now opens the store while it is halted for that reason.

**Rejected.** A file of reserved space: the node's other writers take that space as soon as it is released. Pruning a replica's
full disk without flushing its state: that deletes entries which the state may need. Its operator has to free a few megabytes.

**Cost.** One more fsync per archived segment.

**Tests.** `TestOffloadAndPruneFreeAFullDisk`, `TestCrashWhilePruningAFullDiskKeepsTheLaterEntries`,
`TestReplicaThatStartsOnAFullDiskOpensItsLogForArchiving`.
