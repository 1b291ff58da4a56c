# A snapshot whose tiles are pruned

A review of the documented limits (model-labelled) listed it: such a snapshot failed every refresh until somebody deleted its file, and so
received no revocation.

**Cause.** The consistency proof needs the tiles at the snapshot's size.

**Fix.** If they are missing and the snapshot's landmarks expired over 28 days ago, the earliest time at which a log may prune them, the client warns and reads
the log like a new client. It keeps its revocations. A server can thus hide a fork from so old a snapshot, as it can from a new one.

**Test.** `TestOnlyALongExpiredSnapshotContinuesAfterPrunedTiles`, which also shows that a younger snapshot still fails.
