# A restored shard reused sequence numbers

A code review predicted it, and an independent test of the operator's tools reproduced it (both model-labelled): after a restore without
`override-floor`, or a second one from the same backup, correct orders failed and `admin evidence` showed another order.

The shard took its next epoch and sequence number from its own state, which the restore had rolled back. Now the leader of each new history
asks the sequencer, and finalizes nothing before the answer. If that is ahead, the shard waits for an override, and then starts epochs until one is unused.

Asking after every election would make each change of leader depend on the sequencer, so an applied finalization counts as proof of the check.
The cost: after a start of the whole shard, finalization needs a sequencer leader. A shard with data serves accounts meanwhile, from a state that may be old; an empty one waits.

Still open: if the log has nothing that the old disks lack, no node has a record of the lost writes, and the restart looks like an ordinary one. A position
that the shard reports periodically would only shorten that interval. Closing it needs a commit in the sequencer for each write to an account, or an
operator after every full restart. `TestKnownIssueShardWithOnlyOldDisksForgetsDeactivation` shows it.

Tests: `TestRepeatedRestoreFromOneBackupReusesNoEpoch`, `TestShardWithOnlyOldDisksWaitsForOverride`, `TestShardThatLostItsDisksWaitsForOperator`.
