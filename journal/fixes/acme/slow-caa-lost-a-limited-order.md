# A 429 after a slow CAA check had no Retry-After, and lost its order

**Found by** an independent check of recorded histories (model-labelled), with a CAA lookup of 0.8 s.

**Cause.** After 0.5 s the order became `processing`. The request then dropped the limit's problem and resumed the job, which stored the problem as final, without its delay.

**Fix.** The limits are checked before `processing` is stored, so a limit that is reached leaves the order `ready`. If it is reached later, the response is the order, which
stays `processing` until a later request resumes it. Finalizing an order that a limit has made invalid gives `orderNotReady`, since no retry can help.

An independent test of that fix (model-labelled) found that the job continued after the 429, and issued if the limit had freed an event by then. The first rejection now ends the job, and
excludes its commit. The next test found that a `processing` order got 429 too, and later a certificate for the rejected request's key. `TestSlowFinalizationBeyondALimitKeepsItsOrder` had expected that 429.

A third test got that result with 250 ms for each fsync and the counter on another shard, as on the third release: the request reads `ready` while the write of `processing` is in progress. A job now either sends that
write or reports a limit's problem, by one atomic decision. If its commit meets a limit after the write was sent, it repeats the write and responds with the order. Waiting for the first write
would not do, since that may time out and take effect later.

**Cost.** A finalization whose CAA check takes over 0.5 s reads its counters once more.

**Test.** `TestSlowFinalizationBeyondALimitKeepsItsOrder`, `TestFinalizationThatALimitHasRejectedIssuesNothingLater`, `TestFinalizationWhoseStartIsDelayedIsNotRejectedByALimit`.
