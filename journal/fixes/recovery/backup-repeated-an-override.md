# A backup repeated a pending override

**Open. Found by** seed 2001002117 of `mtca-sim simulate`, as a violation of liveness after the third loss of the sequencer's disks. It has not been tried on real processes.

**How it shows.** A backup was taken after an override had become durable, and before the group had committed it. It was restored much later, beside empty disks and an old archive. The operator's new override failed for an
unconfirmed clock, but the stored one accepted the loss, with its old number. A disk with a later override then returned, and outranked the running history. After an override on that disk, no leader was elected.

A directed test confirms the first part, and that a restore from the newest disk alone then works. In a variant with the returning disk, the status named the two running replicas as lost, and an override on the third continued from them anyway.

**Cause.** `hardState.OverridePending` outlasts a restart, because `recover` has reported success by then. The second part follows from reading: an override outranks a history with higher terms only while that
history's replicas do not know its number, and they learn it from the next message.

**Why it is not fixed.** The restored disk and its empty peers are byte for byte the group that crashed just after `recover`, which must continue. Only the time differs.

| Option, on paper | Outcome |
|---|---|
| Give the stored override a new number at the start | The history would outrank the newer disk although no operator has said so. In the seed, the clock was also unconfirmed. |
| Let the override expire | The seed's backup was 48 s old, and a replica may restart for longer. |
| Forget it at each start | A command that has succeeded would have no effect, which `TestDiskFromBeforeRestoreRejoinsByCopying` forbids. |

**Test.** `TestKnownIssueBackupRepeatsAPendingOverride`.
