# An overloaded shard delivered almost nothing, and stayed collapsed after an outage

**Found by** an independent test of the limits (model-labelled). At twice a shard's capacity, 2 to 9% of it was delivered, and admission rejected nothing. After a pause of 20 s, none of 6,145 later orders was on time.

**Cause.** Nothing limited the work that frontends sent to a shard. A call had no timeout on the wire, so the shard served callers that had left, each of which had also sent its request again. A check that outlasted its request stored
its start a second time.

**Fix.** Each frontend has [a window for each shard](../../shard-window.md), which replaces the shared budget. Each call carries its timeout, and a shard drops a request that outlasts it in the queue of its loop or of its reads. A request
that knows of the stored start returns that. A command that is already in the Raft log can still be proposed again after 3 s.

**Tests.** `TestSlowShardRejectsOnlyItsOwnNewOrders`, `TestRequestWhoseCallerHasLeftIsNotProposed`, `TestHandlerReceivesTheTimeoutOfItsCall`, and `TestWindow...`, which replace the test of the shared budget.
