# A failover during a halt failed the orders of that halt

**Found by** an independent test of the fix for a second leaf (model-labelled). Orders that were accepted 12 and 17 s after the halt became invalid.

**Cause.** `computeLostNotBefore` takes the start of the current leadership for the time of the halt.

**Fix.** A halted leader commits the start of its leadership once its clock is confirmed, with the ID of the group's history. Later leaders of that history use it. It stays until a history check passes,
so it also serves for the second of two lost logs. The halt's own command cannot carry it, because that may precede the confirmation of the clock.

**What remains.** A restart of all replicas starts another history, which uses its own halt. Keeping the time would be unsafe: the disks may be a backup from during the halt, after which the original was recovered
and logged further orders. Those would get a second leaf, whereas now they only become invalid.

**Cost.** One more command for each halt.

**Tests.** `TestLeaderChangeDuringAHaltFailsNoLaterOrder`, `TestLossOfTwoLogsFailsNoLaterOrderOfTheHalt`, `TestBackupOfAHaltedGroupDoesNotDateALaterLoss`, and `TestKnownIssueRestartOfAllReplicasDuringAHaltFailsLaterOrders` for what remains.
