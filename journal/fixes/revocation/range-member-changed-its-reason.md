# A later revocation changed the reason of a range's member

**Found by** an independent test of the CRLs' fixes (model-labelled). After `revoke-range`, a `revokeCert` changed the certificate's CRL entry from no reason to `superseded`. An incident did the same.

**Cause.** The date of an entry considered ranges, but its reason came from the single revocation or the set alone.

**Fix.** The CRLs and the readers omit the reason if a range at an earlier event position contains the certificate, unless the reason is `keyCompromise`.

| Option | Result |
|---|---|
| Compare the positions of the events | Chosen. It covers single revocations and sets, and changes no stored data. |
| Compare their times | Two events can share a second, and clocks can step. |
| The state machine ignores the later revocation | It would change the replay of earlier commands, and a set is one event for members inside and outside the range. |

**Cost.** The upgrade removes such a reason once, if the third release has published it.

**Test.** `TestOnlyKeyCompromiseChangesTheReasonOfARangeMember`.
