# A site received a certificate that a range had revoked

**Found by** an independent test of the operator's tools (model-labelled). With three mirrors paused, `revoke-range` covered an uncertified entry that its count omitted. The order then became valid.

**Cause.** The count ended at the certified size, and a shard learned only of single revocations.

**Fix.** The count and the preview include uncertified entries, and an entry's outcome includes ranges and sets. Bounding ranges by the certified size was rejected, because incidents need those entries.

**Cost.** For each outcome, one comparison with each revoked range, and a lookup in each revoked set of its block of serial numbers.

**Tests.** `TestOrderFailsIfARangeOrSetRevokesItsUncertifiedEntry`, `TestIncidentIncludesOrdersThatAreBeingIssued`.
