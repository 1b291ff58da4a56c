# A suspension was not stored while its shard was down

**Found by** an independent test of rules (model-labelled). With the account's shard down, `suspend-account` and `set-limit` failed with "node unavailable" and stored nothing, unlike the manual.

**Cause.** Both first read the account, and only that shard stored a suspension.

**Fix.** If the read meets an outage, `set-limit` skips the check that the account exists, and a suspension becomes a rule. A resumption is not deferred: a stored "resumed" could override a later
suspension on the shard, and the account cannot be used during the outage anyway. Storing every suspension as a rule lost, because suspensions would need `shard-1`, count against the rules' 2 MiB,
and miss the copy of restricted accounts that recovery uses.

**Cost.** One map lookup for each read of an account.

**Test.** `TestChangesOfAnAccountAreStoredWhileItsShardIsDown`.
