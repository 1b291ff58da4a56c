# Old disks that returned one after another went unnoticed

**Found by** an independent test of [the copy of the accounts](shard-rollback-lost-accounts.md) (model-labelled). A shard's replicas restarted on old disks 3 s apart, and none caught up in between.
The shard became ready without an override, a deactivated account obtained a certificate, and sequence numbers were used again.

**Cause.** A shard asks the sequencer only in a new history, and none had started. Replicas below their floor counted as a running majority, and they then lowered their floors within the same history.

**Fix.** Only replicas at their floor count. A replica that lowers its floor also starts a history, because it may elect a leader without the one that restarted last.

**Cost.** A few more histories, after each of which a shard's accounts need one answer from the sequencer.

**Test.** `TestOldDisksThatReturnOneAfterAnotherStartAHistory`.
