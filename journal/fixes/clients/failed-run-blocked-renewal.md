# One failed run kept `mtca request` from renewing

**Found by** an independent test of long operation (model-labelled). With 6-hour certificates, or many servers for one name, the runs after a failed one got 429 until the certificate had expired.

**Cause.** The failed run's order held the replacement for 24 hours. The command then ordered without `replaces`, and so without the exemption from the name set limit.

**Fix.** `alreadyReplaced` names the other order, and the command resumes it after a 429. Saving the order's URL was rejected: a lost response to newOrder would still leave it unknown.

**Mistake.** The first version saved that order's certificate even if it had been revoked since, as an independent test (model-labelled) showed. The second failed if the renewal window had ended, also without a revocation.
Such a certificate is now replaced in turn.

**Cost.** One more member in that problem document.

**Test.** `TestRateLimitedRequestResumesTheOrderOfAFailedRun`.
