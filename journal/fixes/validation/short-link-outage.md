# A short outage of the link failed challenges

**Found by** an independent test of the clients (model-labelled). A frontend's interface had no carrier for 8 s, and the challenges in progress became `invalid` with a problem that blamed the sites.

**Cause.** The link was examined only when the timeout fired. It was back by then, but TCP's backoff had put the next retransmission after the deadline.

**Fix.** A connection that lasts over a second samples its route and carrier every second. A timeout after a failed sample is the CA's own failure, so the challenge stays open. Counting the changes of
all interfaces was rejected on paper: an unrelated one that flaps would keep every failing challenge open.

**Cost.** A timer for each connection. An outage beyond the machine's own link needed [another fix](uplink-outage-failed-challenges.md).

**Test.** `TestLostLinkIsALocalFailure`.

**Later.** [Retries](../../validation-retries.md) replaced these rules and their tests, and closed what is open here.
