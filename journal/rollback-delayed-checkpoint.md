# A checkpoint that no mirror has received gets a second root (open)

- **Found by** reading, in an independent test of durability (model-labelled). Reproduced with real replicas, readers and mirrors in one
  process, and not on separate processes.
- **Symptom.** The CA signed two roots for size 2. The first was in the network during `restore-log`, or on a leader that was paused during
  `override-floor`. When the resumed leader reached the mirrors first, all five cosigned its root, and the new leader's round stalled
  with status 422 and no halt. `next-log --abandon` ended that.
- **Extent.** Two quorums share a mirror, so only one branch gets a quorum unless that mirror is rolled back too. The resumed leader could not
  commit a batch record, so no shard or reader got a certificate of its branch. That assumes that no majority of the lost group still runs.
- **Cause.** The seal is the only record that precedes the signature, and the group has lost it. The rollback check finds a checkpoint only
  once it has arrived. Until then, every node that answers is in the same state as if nothing had been signed.
- **Considered, not built.**
  - A delay before the check, or a lease: neither bounds a pause between the last test and the send.
  - A linearizable read before the signature: the pause can follow it.
  - A new log after every restore and override: it is safe, but the CA certificate allows 5 logs. Old disks on all replicas look like a
    restart, so each restart of a majority would need one too.
  - A history number that mirrors enforce: it prevents the stall, but not the second signature.
- **Best design.** Record each seal outside the group before it is signed. The leader sends size, root and history number to a quorum of
  mirrors, authenticated by a signature that is no checkpoint, and signs only after they have stored it. The rollback check raises the
  history number on every mirror, which then refuses earlier ones, and reads the stored seals. One that the log lacks is treated as a lost
  pending checkpoint. That adds a round trip and an fsync to each round, and an extension that tlog-mirror lacks. There was no time to build and test it.
- **Tests.** `TestKnownIssueCheckpointInFlightDuringARestoreGetsASecondRoot` and `TestKnownIssueLeaderPausedDuringAnOverrideSendsASecondRoot` are
  expected to fail. `TestAbandonEndsTheStallAfterADelayedCheckpoint` covers the recovery.
