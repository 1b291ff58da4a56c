# Standard software saw revoked certificates as good

**Found by** a review of the documented limits, and by an independent test of recorded histories (both model-labelled). OpenSSL accepted every certificate of a revoked range, and those of incidents beyond
1,048,576. An incident also added no entry for a certificate that a range had revoked.

**Cause.** Those certificates were only in a non-critical extension, so a CRL claimed to be complete without them.

**Fix.** The leader reads the entries of revoked ranges, and lists them in their partitions while they fit into the same 1,048,576. If a CRL omits a revoked certificate, for any reason, its extension is critical.
Incidents need no special case for members of a range.

| Option | Result |
|---|---|
| Always critical | One small range would make OpenSSL reject all certificates for a week. |
| List a range's serial numbers in all 16 partitions, without reading the log | Only 65,536 fit. It remains for the serial numbers of a lost history, whose expiry is unknown. |
| No limit | 400 MB of CRLs for 10 million certificates |

The first version took every serial number after the end of a recovered log for a possible lost certificate. An independent test (model-labelled) made all CRLs critical with a range of three certificates
across that end. Such a range now stops at the last entry if the log matches the readers' copies (`TestRangeAcrossARecoveredLogHasOnlyItsCertificates`).

**Cost.** Each leadership reads up to 1,048,576 entries once, and keeps 32 bytes for each. Beyond the limit, software without the extension accepts no certificate of the affected partitions. That includes
`mtca verify --crl` and `mtca monitor` of earlier releases, which reject any critical extension.

**Tests.** `TestCRLHasAnEntryForEachCertificateInARevokedRange`, `TestCRLsListRangesAsEntriesOrInACriticalExtension`, `TestCRLsListSetsAsEntriesAndThenAsRanges`.
