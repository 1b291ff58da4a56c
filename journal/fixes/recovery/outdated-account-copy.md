# An outdated copy could replace a backup's account

**Found by** an independent review of [the copy of the accounts](shard-rollback-lost-accounts.md) (model-labelled). It was shown in the simulation only.

**Cause.** During an upgrade, a leader of the first version can change an account that a newer leader has copied. It sends no copy, and records no position, so a restore would fetch the outdated record
and undo a deactivation that the backup has.

**Fix.** Each fetched record carries its position, and the shard takes only those whose Raft entry it lacks. The same review noted that a backlog of registrations could keep a key change out of every batch,
so required copies now go first.

**Tests.** `TestOutdatedCopyDoesNotReplaceTheAccountOfABackup`, `TestRequiredCopyPrecedesABacklog`.
