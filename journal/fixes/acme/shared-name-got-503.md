# Correct challenges for a shared name got 503

**Found by** an independent test of the [new rate limits](rate-limits-lapsed.md) (model-labelled), which had introduced it. Of 30 concurrent challenges of one account for one name, about 10
got 503 although none failed.

**Cause.** Each validation holds one of the 5 allowed failures, and a request that waited 3 s for one was refused.

**Fix.** Such a challenge is stored as `processing`, and a poll runs it.

**Test.** `TestChallengeIsProcessingWhileOthersReserveItsAllowance`.
