# The status page calls an expired certificate of a replaced mirror invalid

**Found by** an independent test of plain use (model-labelled). From 7 days after a mirror's replacement, a pasted standalone certificate with its cosignature is *Invalid*, not *Expired*.

**Cause.** The page verifies a pasted certificate as a relying party would, with the current trust configuration, which lacks that mirror.

**Decision.** The code is unchanged: the certificate does fail that check, and calling it expired would vouch for signatures that the node cannot verify. A look-up by serial number
gives *Expired*. [status-page.md](../../../docs/operation/status-page.md#certificate-look-up) now says so.
