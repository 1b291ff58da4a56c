# A fixed timeout discarded transfers that were advancing

**Found by** independent tests of the log and of storage (model-labelled).

**Symptom.** A reader behind 10 Mbit/s received 82 MB in a minute and stored none of it. A reader never finished copying segments
from a sequencer whose healthy bucket answered after 30 ms.

**Cause.** A call ended after 3 s although its 4 MiB reply was arriving, and was then repeated. A reply of archived entries took
512 sequential range requests.

**Fix.** The timeouts of an RPC session do not run while one large frame is arriving. That covers entries, batch records, events,
CRLs and snapshots alike. Archived bundles are read in runs that double in length, and a reply ends after 0.75 s of reading.

**Also found.** The same mistake in `logclient` (30 s for a whole response) and in the S3 client. Their timeouts now start again
after each 64 KiB. Uploads to mirrors already had a timeout on progress.

**Rejected.** Halving the reply after each timeout: every method would need a size limit, and discarded replies still fill the link.

**Cost.** On a slow link a call that gets no answer fails later, by the transfer time of other replies. A bucket that needs over
about 0.7 s per request still serves a copy only through `cache_mib`.

**Tests.** `TestRepliesOnASlowLinkOutlastTheirTimeout`, `TestRepliesFromASlowArchiveAreReadyBeforeTheCallersTimeout`,
`TestOnlyATricklingResponseTimesOut`, `TestSlowRangeOutlastsTheReadTimeout`.
