# A short outage of the uplink fails a correct challenge

**Found by** an independent test of recent fixes (model-labelled). This bug is open. On an idle frontend, a connection gets ICMP "host unreachable" while all name servers are silent.
Outages that lasted another 1, 2.2 or 2.6 s made the challenge `invalid`. Those of 3 s or more did not.

**Cause.** The failure is the CA's own only after two consecutive failed probes, and `hasLostUplink` starts the second only after the first has timed out, at 2 s.
If the resolver answers the second within its own 2 s, the failure counts against the site. For outages over 2 s, this is a regression of the
[rule of two probes](uplink-outage-failed-challenges.md), without which a few silent root name servers keep the challenges of broken sites open. The outage of 1 s failed before that rule too.

**No fix was tried.** The subscriber needs a new order.

**Test.** `TestKnownIssueShortUplinkOutageFailsAChallenge`.

**Later.** [Retries](../../validation-retries.md) replaced these rules and their tests, and closed what is open here.
