# A restored shard reused sequence numbers

A code review predicted it, and an independent test of the operator's tools reproduced it (both model-labelled): after a restore without
`override-floor`, or a second one from the same backup, correct orders failed and `admin evidence` showed another order.

The shard took its next epoch and sequence number from its own state, which the restore had rolled back. Now the leader of each new history
asks the sequencer, and finalizes nothing before the answer. If that is ahead, the shard waits for an override, and then starts epochs until one is unused.

Asking after every election would make each change of leader depend on the sequencer, so the result of the check is committed.
The cost: after a start of the whole shard, finalization needs a sequencer leader.

If the log had nothing that the old disks lacked, the restart still looked like an ordinary one, until the sequencer got [a copy of the accounts](shard-rollback-lost-accounts.md).

Tests: `TestRepeatedRestoreFromOneBackupReusesNoEpoch`, `TestShardWithOnlyOldDisksWaitsForOverride`, `TestShardThatLostItsDisksWaitsForOperator`.
