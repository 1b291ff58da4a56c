# An old certificate could be replaced repeatedly

**Found by** an independent test of the core (model-labelled): 15 valid orders replaced one certificate that was 13 days old.

**Cause.** The mark of a replacement was deleted with the replaced order after 10 days, while the issuance record stays for about 90 more.

**Fix.** A copy of the mark lasts as long as the issuance record. It costs one more key per replacement. As before, a replacement counts only while its own order is kept.

**Test.** `TestReplacementClaimLastsAsLongAsItsOrder`, since the mark [moved to an index](../../shard-store.md) in which it lasts as long as that order.
