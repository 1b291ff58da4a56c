# The open segment took gigabytes with large entries

**Found by** a review of the promises, and measured by an independent test of mirrors and storage (both model-labelled).

**Symptom.** With 65,000 entries of 25.8 KB, as from orders of 100 random 253-byte names, one mirror peaked at 3.7 GB, and at
7.7 GB during a restart. Every node that stores the log grows at the same time.

**Cause.** A segment is bounded in entries, not bytes, and its bundles stayed in memory until it was sealed. A start read the whole
tail file and then built a second copy to write it again. The scrub held a sealed segment twice.

**Fix.** A bundle beyond the first 64 MiB of the tail file leaves memory once it is synchronized, and is read from there with a
checksum. The tail file is read and written record by record, and the scrub keeps only hashes and lengths. No format changes, and
a log of ordinary entries never reaches the limit.

A spilled bundle can be damaged while the node runs. Failing the write would stop the node until a restart, so the bundle is
copied as an invalid block, which the existing repair replaces.

**Rejected.** Sealing early: tile offsets and proofs rely on segments of one size.

**Archiving and repair** at first still held a whole segment, and four uploads ran at once. An upload now reads one bundle at a time.
Passing the file itself was rejected: damage between its verification and the upload would replace the only local copy, so each bundle's checksum is
checked again. A repair hashes bundles as they arrive, and spills those beyond 64 MiB to a temporary file. An upload reads the file three times instead of
once (verification, digest, transfer), and the repair of such a segment briefly needs its size twice on disk.

**Tests.** `TestBundlesBeyondTheLimitLeaveMemory`, `TestSpilledBundlesStayReadableWhileTheTailFileIsReplaced`,
`TestCorruptSpilledBundleIsRepairedWithItsSegment`, `TestRepairAndArchivingKeepNoWholeSegmentInMemory`,
`TestSegmentThatIsCorruptedDuringItsUploadIsNotArchived`.
