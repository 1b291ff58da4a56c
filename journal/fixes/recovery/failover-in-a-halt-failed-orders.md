# A failover during a halt failed the orders of that halt

**Found by** an independent test of the fix for a second leaf (model-labelled). Orders that were accepted 12 and 17 s after the halt became invalid.

**Cause.** `computeLostNotBefore` takes the start of the current leadership for the time of the halt.

**Fix.** A halted leader commits the start of its leadership once its clock is confirmed, with the ID of the group's history. Later leaders of that history use it. It stays until a history check passes,
so it also serves for the second of two lost logs. The halt's own command cannot carry it, because that may precede the confirmation of the clock.

**What remains.** A restart of all replicas starts another history, which uses its own halt. Keeping the time would be unsafe: the disks may be a backup from during the halt, after which the original was recovered
and logged further orders. Those would get a second leaf, whereas now they only become invalid.

| Evidence that the disks are no such backup | Why it fails |
|---|---|
| The WAL archive confirms the history | A halt follows the loss of the archive, and a halted history writes no generation. |
| No later log exists | The original can continue the same log, after `--dismiss-claim` or when its archive returns. |
| No node has more than at the halt | The time exists for entries that no responding node shows, such as a delayed upload whose seal record is on an omitted reader. |

So with an omitted or rolled-back node, both cases give the same inputs, and an invalid order is the safe result. If every node responds and none was rolled back, the third test would work, but a node that returns from the same backup looks unchanged. The test also needs a survey of all nodes at the halt, which the first
contradiction now ends, and a stored result. That was not built: the subscriber only has to order again, and a mistake gives a second leaf.

**Cost.** One more command for each halt.

**Tests.** `TestLeaderChangeDuringAHaltFailsNoLaterOrder`, `TestLossOfTwoLogsFailsNoLaterOrderOfTheHalt`, `TestBackupOfAHaltedGroupDoesNotDateALaterLoss`, and `TestKnownIssueRestartOfAllReplicasDuringAHaltFailsLaterOrders` for what remains.
