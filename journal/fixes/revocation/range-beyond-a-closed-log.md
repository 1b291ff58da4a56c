# A range of 3 certificates made every CRL critical

**Found by** an independent test of the CRLs' fixes (model-labelled), after `recover --without` a dead reader.

**Cause.** Unless all readers have confirmed the end of a closed log, every serial number after it may be a certificate. A range that crosses that end has too many members to list.

**Open.** `revoke-range` should reject or split such a range, and its preview should say when the CRLs become critical.

**Test.** `TestKnownIssueRangeAcrossALogClosedWithoutAReaderMakesCRLsCritical`.
