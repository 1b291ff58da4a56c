# A range of 3 certificates made every CRL critical

**Found by** an independent test of the CRLs' fixes (model-labelled), after `recover --without` a dead reader.

**Cause.** Unless all readers have confirmed the end of a closed log, every serial number after it may be a certificate. A range that crosses that end has too many members to list.

The readers were also the wrong evidence. A review (model-labelled) suspected the opposite error, and a test showed it: the sequencer had sealed other entries than the mirrors stored, and the readers
were rolled back with it. They matched the closed log, so the range stopped at its end, and the CRLs omitted certificates that only the mirrors had, without a critical extension.

**Fix.** A certificate needs a quorum of mirrors. So if `recover` omits fewer than a quorum, the largest size that any mirror or reader reports bounds all certificates, and the closed log stores that as
`IssuedEnd`. Omitted readers count as one mirror, because only they would show the certificates of a mirror that was rolled back too. Splitting or rejecting the range was not built: it would leave to
the operator a question that the mirrors answer.

**Cost.** One field in the closing command and in the log's record. A log that an earlier release closed still relies on its readers. A `recover` without a quorum of mirrors now makes such a range
critical even if all readers match.

**Tests.** `TestRangeAcrossALogClosedWithoutAReaderHasOnlyItsCertificates`, `TestRangeAcrossAForkedLogCoversWhatOnlyMirrorsStore`, `TestIssuedEndIsUnknownIfTheOmittedNodesCanHideACertificate`.
