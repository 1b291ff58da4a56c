# A late order revoked another order's certificate with an equal entry

- **Found by** an independent test of restores (model-labelled).
- **Symptom.** Two orders had the same name, key and second. The first was delivered. After a restore with empty readers the second was late, and the first one's certificate was revoked.
- **Cause.** `listLateClaims` took the first unclaimed entry with the leaf hash, although an earlier entry of the run claimed that.
- **Fix.** It assigns equal entries in the order of the run, as the state machine does, and skips sequence numbers that have a range. That alone left the original case failing:
  the shard's first run starts beyond the high-water mark, and caused the revocation although it claimed nothing. Such a run is now answered before any revocation.
- **Cost.** Two look-ups for each entry of a run with a late entry, while restored entries are unclaimed.
- **Test.** `TestLateClaimRevokesNoDeliveredCertificateWithAnEqualEntry`.
