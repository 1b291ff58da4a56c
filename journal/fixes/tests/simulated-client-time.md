# Simulated clients on a log with many landmarks

Found by reading the callers of `UpdateSnapshot` (model-labelled). On a log with more landmarks than `--active-landmarks`, `mtca-sim clients`
failed with "the revocation list is not current".

**Cause.** It leaves out the older landmarks by setting the clients' time past their expiry, days ahead, and the signed revocation list must be within 2 hours.

**Fix.** It adds that offset to the permitted age. **Test.** `TestRelyingPartyOnARunningCluster`, with `--active-landmarks=1`.
