# A stored order got 503 and a refund

**Found by** an independent test of orders and rate limits (model-labelled). Three orders committed, their replies were lost, and the backlog became full before the calls were repeated. The account got 6 orders under a limit of 3.

**Cause.** The repetition's `ErrOverloaded`, which means "no effect", replaced the first attempt's unknown outcome. The shard also checked its backlog before it looked for the order.

**Fix.** After an attempt with an unknown outcome, the error is `ErrUnavailable` too, also through a relay. It keeps both classes, because the submitter and the history check tell an
overloaded sequencer from an unreachable one. The shard responds to a repetition whatever its backlog.

**Test.** `TestOverloadAfterAnUnknownOutcomeIsStillUnknown`.
