# An account update was applied twice

**Found by** an independent check of recorded client histories (model-labelled). After a lost reply, a key change or contact update
was applied again and undid a later, acknowledged one. A key change that had taken effect could also get 403.

**Cause.** The frontend inferred from the account's contents whether its write had committed.

**Fix.** Each update has a random ID, and the account keeps the last 32. The frontend repeats an update only if the list proves that
it did not commit, and answers 503 if the list is too short to tell. The shard stores the list as any other field, so a node of the
previous version can only drop it. The cost is up to 290 bytes for an account that is updated often.

**Tests.** `TestRepeatedAccountUpdateDoesNotUndoALaterOne`, `TestRepeatedKeyChangeDoesNotUndoALaterOne`.
