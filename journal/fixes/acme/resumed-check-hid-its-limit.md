# A resumed order stayed `processing` at a rate limit

**Found by** an independent test of the [new rate limits](rate-limits-lapsed.md) (model-labelled), which had introduced it. Once other orders had used up the limit, the order
of a dead frontend stayed `processing` for hours, and no response named the cause.

**Cause.** A poll discards the errors of the job that it resumes.

**Fix.** A resumed finalization or validation stores the refusal as its result. Letting it pass would be wrong, since a job that found no slot has never met the limit.

**Test.** `TestResumedCheckFailsOnceItsLimitIsReached`.
