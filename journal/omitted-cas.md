# A snapshot that omits a CA

## Problem

A refresh cannot tell an unused reserve from one that has taken over and is unreachable. The verifier took a missing part of the snapshot for
"no revocations", so [revoked certificates verified](fixes/clients/snapshot-omitted-a-ca.md). But a client whose snapshot is 30 days old must
still accept the certificates of a reserve that was activated yesterday.

## Options

None was measured; they differ in what they accept.

| Option | Result |
|---|---|
| Reject every certificate of an omitted CA | After a takeover, every site fails for every client until its next refresh. |
| Store an empty part for an unreachable reserve | The same hole, and no help for existing snapshots. |
| Ask the mirrors whether the reserve has a log | Up to 15 more requests for each reserve in every refresh, with unsigned answers. A trust file need not have their URLs. |
| List the active CAs in each signed revocation list | A new signed format, and the CA that must say so may be the lost one. |
| **Compare the certificate's issuance with the snapshot's time** | Chosen. |

A certificate that was issued after the snapshot cannot have been revoked before it, so a complete snapshot would accept it too. An earlier
one proves that the CA was in use and was missed, and gets `ErrUnknownRevocations`. The rule needs no request, and also covers a CA that
failed, a CA that was added to the trust file later, and a snapshot whose only CA has retired.

The time of issuance is `notBefore` plus the profile's fixed hour. The snapshot's time is that of the refresh if it omitted a CA, and otherwise, as
in files of earlier releases, that of its newest revocation list.

## Cost

A client that cannot reach a CA that is in use, and never has, rejects its earlier certificates until it can. A client whose clock is ahead, by at
most the 2 hours that a refresh allows, also rejects those of that interval; one whose clock is behind uses the time of the newest list.

An independent test of the clients (model-labelled) showed that rejection with a clock that was 90 minutes ahead. It stays, because such a clock and a list that is 90 minutes old give the same inputs.
The list is old while its sequencer is down, which is when a reserve takes over. With the list's time, a certificate that the reserve has issued and revoked since then would verify.
