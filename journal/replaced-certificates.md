# When a certificate counts as replaced

**Found by** an independent test of incidents (model-labelled). `revoke-range` and `incident revoke --replaced` revoked a site's only certificate, and a later window on one certificate
reset a whole incident's count.

## Problem

The CA knows names, not servers. Ranges and incidents had two different rules, and each had a special case for "a wider window".

| Case | Cause |
|---|---|
| Two servers share a name, and one renews. Its old certificate is revoked, expired, or before the range. | A range compared replacements only with its own valid certificates. |
| The server that renews had its certificate from the previous CA key. | An incident counted earlier certificates only in its own CA's logs. |
| A later window covers one member. | The count started at the latest window that overlapped any member. |

## Decision

One rule, in `ReplacementCounter`: for some time T at which all members existed, a name needs one new certificate for each that was unexpired at T, at any CA. The rule is safe for any such T,
so an incident keeps its own window's, and the test for wider windows is gone. A new certificate that is itself in a window does not count, since its server will renew again.

| Option for other CAs | Result |
|---|---|
| Count their logs through their sequencers | Chosen for active CAs. If one does not respond, nothing is replaced. |
| Nothing is replaced while another CA has unexpired certificates | It would disable `--replaced` for good in a cluster that divides its names between two keys. Chosen only for retired CAs, whose logs no sequencer serves. |
| Record the time of a retirement in the sequencer | A usual retirement comes 35 days after the last expiry, and would disable `--replaced` for a week without need. The shards' last issuance records give the exact time without new state. |
| Count renewals at another CA as replacements | The site's clients may not trust that CA yet. |

## Cost

A range's count now reads the whole unexpired log, as an incident's did, and both read the other CAs' logs. A range whose sites still had their previous certificates waits for the grace period.

## Tests

`TestRangeNeedsAReplacementForEachEarlierCertificateOfAName`, `TestCertificateOfAnotherCANeedsAReplacement`, `TestLaterWindowChangesOnlyTheCountOfItsOwnCertificates`.
`TestCertificateFromBeforeTheWindowIsNoReplacement` had accepted two renewals for three servers, and now needs three.
