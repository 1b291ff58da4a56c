# The monitor reported the CRL entries of a revoked range

**Found by** CI, in `TestMonitorAcceptsTheRevocationsAndLandmarksOfARunningCluster`, which fails only if a revocation list is signed after the CRLs.

**Cause.** CRLs now list the members of a range as entries. The monitor looked for each entry among the list's single revocations only.

**Fix.** A range of the list covers an entry too.

**Test.** `TestCRLEntryInARevokedRangeIsNotMissingFromTheList`.
