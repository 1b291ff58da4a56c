# The runbook's mass replacement revoked certificates too early

**Found by** an independent test with real Caddy sites and simulated certbot sites (model-labelled).

**Symptom.** The runbook said: set a window, and revoke the range when it has passed. With a window of 1 minute, all 2,000 Caddy sites served
revoked certificates. With the runbook's 12 hours, 54% of the certbot sites had not renewed.

**Cause.** The procedure took the end of the window for the time by which sites have renewed. A client must first ask (Caddy after `Retry-After`, which was 3 hours),
and one that runs from a timer acts only at its first run after its part of the window. certbot's timer fires twice a day with a random delay
of up to 12 hours, so two runs are up to 24 hours apart, as with a daily cron job. No length of the window removes that lag, because the last sites' part is always at its end.
The operator had no way to see it either.

## When a revocation is safe

| Option | Result |
|---|---|
| A longer window in the runbook | The last sites still lag by a day. |
| A shorter `Retry-After` | Multiplies the polls of all sites at all times, and timers ignore it. |
| Place all windows in the first part of the period | The same as a shorter window plus a wait, but hides the rate that the cluster must carry. |
| Reject every `revoke-range` of an unreplaced certificate | Also stops the revocation of misissued certificates, which nobody should replace. |
| Reject it while the range has a window whose end is under 24 hours ago, unless all are replaced | Chosen. The window is the operator's statement that sites are to move first. A deadline of 24 hours needs one flag, and still shows the count. |

A window that ends within 12 hours needs a flag too. It does no harm under the rule above, but it promises a schedule that most clients cannot follow.
A window that has already ended is rejected outright: the wait counts from its end, because the stored event does not say when it was set.

## What counts as a replacement

| Option | Result |
|---|---|
| The `replaces` field, from the shards | Of the stock clients that were run, only acme.sh sends it. |
| The shards' index of name sets by account | Misses a site that changed its account or names, and needs a call for each certificate. |
| Each name is in any later certificate of the log | First version. Two servers with their own certificates for one name both count as replaced when one has renewed. |
| One later certificate for each one in the range | Right for those servers. But a range of all valid certificates has about two for each site, because sites renew at half of the lifetime, so the count would stay above 50%. |
| Both numbers | Chosen. The first shows the progress, and only 0 for both ends the wait early. |

A later review (model-labelled) found that "later" compared only serial numbers. A second server's older certificate counted, and so did one that the same window
asked to renew, so a range that was revoked in parts could skip the wait. The window's start cannot be the bound: the operator chooses it, and it may be in the past.
Its last serial number misses the second server. So a window now stores the log's next serial number, and replacements start there. A moved window discards the renewals
before the move, which can only lengthen the wait. A window from before the upgrade has only its last serial number.

The leader reads the entries, as it does for the search for a compromised key, and returns 8-byte hashes of the names: 0.60 to 0.67 million entries/s on one core, against
0.91 to 0.99 for that search. Readers would spare the leader, but a revocation must work without them. The index is in the command's process, so that no node's memory depends on the range.

| Index, for 40 million names and 20 million replacements | Time | Peak memory |
|---|---|---|
| One sorted slice of 16-byte elements | 42 s | 3.2 GB; 0.64 GB was expected, but each growth copies the slice |
| 65,536 sorted buckets | 17 to 18 s | 1.8 GB |

The counter takes its certificates page by page, so a set other than a range needs only another filter.

## A window that is revoked in parts

A later test (model-labelled) revoked two certificates of one name in turn, after one of their two servers had renewed. Each part counted that one replacement, and ended the wait.
Counting over the whole window would not help after the first part, since its revoked certificates are then missing. So the count ends the wait only for a range that contains its windows.

## The time of a revocation inside a range

A single revocation got the current time although a range had revoked the certificate earlier. Changing the state machine would make replicas that replay an old
command store other events than those that applied it. So the reader and the CRLs take the earlier of the two times, which also corrects stored revocations.

**Tests.** `TestMassReplacementRevokesNothingBeforeSitesCanRenew`, `TestGracePeriodEndsADayAfterTheWindow`, `TestReplacementsAreCountedByName`,
`TestCertificateFromBeforeTheWindowIsNoReplacement`, `TestRevocationInsideARangeKeepsItsTime`.
