# A crash during a bucket's outage halted the sequencer

**Found by** an independent test of mirrors and storage (model-labelled), as a lead from the code.

**Symptom.** With `local_mib = 0`, three replicas that were killed while the bucket was down halted with "the log store does not
match the state database", and stayed halted after the outage.

**Cause.** A start verifies the root of the flushed state and replays the commands after it. That segment was archived, and the
error of the read belonged to no class from which a replica recovers.

**Fix.** A replica flushes its state before it archives. Every node keeps the segment in which its checkpoint ends. If a start
still needs the archive, the replica tries again.

**Rejected.** Archiving nothing beyond the checkpoint: a node that copies a long log would fill its disk. Refusing to archive after
a failed flush: a full disk would stay full.

**Cost.** One flush per segment, and up to one segment beyond `local_mib`.

**Tests.** `TestArchivingFlushesTheOwnerAndKeepsThePublishedRootLocal`,
`TestReplicaThatNeedsTheArchiveForItsReplayStartsAfterTheOutage`.
