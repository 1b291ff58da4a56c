# Revoking and replacing in a loop passed every limit

**Found by** an independent test of the core (model-labelled): one account got 40 certificates for one name under limits of 5.

**Cause.** A revocation opens the renewal window, an open window lifts the name set limit, and a renewal is exempt from the others.

**Fix.** The issuance record says whether the certificate needed that exemption. If so, its revocation gives none. A subscriber at the limit can thus still replace a
compromised key. If the operator revokes such a replacement too, `set-renewal-window` lifts the limit; a revocation does not record who asked for it.

**Test.** `TestRevocationLoopEndsAtTheNameSetLimit`.
