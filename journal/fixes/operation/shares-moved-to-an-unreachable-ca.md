# `set-shares` moved all names to a CA that the shards could not reach

**Found by** an independent test of the fixes (model-labelled). A packet filter lacked the new CA's machines. The command succeeded, and no order completed.

**Cause.** The check asked whether each node knew the CA, but not whether the shards reached it.

**Fix.** It fails if a shard's leader lists the CA in `unreachable_cas`.

**Limit.** A leader lists a CA only after 10 s of failed calls, so a command directly after the activation or a failover still passes.

**Test.** `TestCAThatAShardLeaderDoesNotReachIsNotPrepared`.
