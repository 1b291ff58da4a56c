# The daemon abandoned orders that were processing

**Found by** an independent test of the clients (model-labelled). Three mirrors were paused for longer than five times `--timeout`. A new proxy then had five certificates in the log, none saved, and got 429 for 4.8 hours.

**Cause.** The daemon remembered an order only once it was valid. Each timeout dropped the order and its new key, and the next attempt finalized another.

**Fix.** It also remembers an order that is `processing`, until that expires, and polls it in the next attempt. It orders again if the order fails, or if a whole attempt never sees it as `processing`.
Keeping the order in that case too would stop a renewal for the whole outage of its shard, although a new order goes to another one.

**What it caused.** An independent test of this fix (model-labelled) finalized an order while its CA was down, and then moved the names to another CA. The daemon kept polling, although a new order would have succeeded.
A client cannot tell those two outages apart. So attempts 2, 4 and every eighth now place another order, with the same key. It supersedes the earlier one only once it is `processing` itself, so a rate limit costs no certificate.
At first it still did if the timeout came between the rejection and the next poll, because only that poll counted as a report of `processing`. The same test found that.

**The same for a valid order.** An independent test of the clients (model-labelled) stopped the first CA's readers, so that only the download failed, and then moved the names. A proxy had no certificate for 6 hours,
and exited with 1 once the first CA had retired and the download got 404. The same attempts now place another order if one more download fails. A final rejection of a kept order's download causes one new order at once.
As in an outage of the log, these orders use the name set's rate limit, and the last one is kept.

A test of that fix (model-labelled) found two remainders. With the sequencer lost, the repeated download worked, but the check of its renewal information did not; that now counts as a failed download.
Saving the certificate unchecked was rejected, because it may be revoked. And a 404 that follows retries within the first attempt still ended a proxy; it is now left to the next attempt.
It also found a regression: a further order that was only `processing` replaced the issued certificate, whose readers then returned before the mirrors. Only a valid order replaces a valid one now.

**Limit.** The order and a new key are only in memory, so a restart or a run without `--daemon` orders again (`TestKnownIssueEachRunFinalizesAnotherOrderInAnOutage`). Storing them needs a new file with a private key, which was not built.

**Tests.** `TestOrderThatIsProcessingAtTheTimeoutIsResumed`, `TestCertificateThatCannotBeDownloadedIsSuperseded`, `TestRetirementDuringTheFirstDownloadEndsNoDaemon`,
`TestResumedCertificateWithoutRenewalInformationIsSuperseded`, `TestProcessingOrderSupersedesNoIssuedCertificate`.
