# An archive stayed complete although the group could not return from it

**Found by** independent tests of replication and of buckets (model-labelled). At 50 entries a second, a flipped bit in an early log object was never found. An object for which
MinIO responded with 503, or a proxy with 403, was never replaced.

**Cause.** The scrub read 64 log objects a step, so its cursor never reached a busy head. Any error but 404 counted as an outage.

**Fix.** Each step also reads twice the log's growth. Three failed steps end the status `complete`. An object that the store lists but does not return for 8 s counts as corrupt, for
the leader only: a replay must still wait for it. Mapping status codes to corruption was rejected, because MinIO uses the same 503 for throttling.

**Regressions,** found by an independent test of this fix (model-labelled). The first version took an outage of all reads for corruption. The leader then left an intact generation, or started one in
another CA's archive, whose key it could no longer see. An object now counts as corrupt only if another one decrypts. A new leader also waited 15 s for a head whose name was within its own log.

**Cost.** The leader reads about twice the bytes that it appends, on the archive's second connection.

**Tests.** `TestScrubberOutrunsABusyLog`, `TestUnreadableObjectIsReplaced`, `TestReadOutageKeepsTheGeneration`, `TestUnreadableArchiveOfAnotherCAStaysUnchanged`, `TestFailoverDuringAReadOutage`.
