# Many single revocations

A review of the documented limits listed it, and an independent test of revocation reproduced it (both model-labelled). One compromised key with 200,000
certificates added 250 to 340 MiB to the leader's memory, and each later revocation took 10 s to reach a CRL. The same test read that `mtca verify`
refuses a CRL of over 1.7 million entries.

**Cause.** For each set the leader decoded all events into a map, and `x509.CreateRevocationList` built several objects for each entry.
CRLs had the 64 MiB limit of other input files.

**Fix.** The leader keeps 32 bytes for each revocation, reads only new events, and encodes the CRL itself. That left 140 to 170 MiB, much of it
from the key search, whose steps now have 2,048 entries instead of 16,384. Once the CRLs list all certificates, the leader has grown by 111 MiB for 200,000 and
190 MiB for 400,000, where it had grown by 906 MiB (one run each). A later revocation takes 1 to 3 s.

`mtca verify` reads a CRL of up to 2 GB. One of 2 million entries and 80 MB takes 5 s and 1.5 GB.

Memory and the delay of CRLs still grow with the number of unexpired single revocations, because a CRL must list them. A limit would refuse a revocation.

**Tests.** `TestCRLMemoryIsProportionalToItsSize`, `TestCRLEncodingMatchesTheStandardLibrary`, `TestCRLEntriesKeepTheStrongestUnexpiredRevocation`,
`TestVerifyReadsACRLBeyondTheLimitOfOtherFiles`.

## The remaining peak

The same test later failed once, with 827 bytes of peak growth for each certificate against its limit of 800.

**Cause.** By heap profiles, the CRLs and the list held little. Pebble doubles its memtables up to 32 MiB without a flush, and without cgo they are on the
Go heap, where they count twice in its goal. The leader also allocated about 4 KB for each revocation: a compressible bundle outgrew its size hint,
each list of events grew by appending, and each CRL was copied to a second buffer.

**Fix.** The sequencer's memtables have 4 MiB, and those three buffers are allocated once. The collector's settings are unchanged.

| Build | Peak growth in bytes for each certificate |
|---|---|
| Before | 639, 778, 522 |
| Smaller memtables alone, which were expected to suffice | 559, 563 |
| With the buffers, alternating with the first row | 256, 267, 389 |

The machine was busy, so some runs issued fewer than 200,000 certificates.

**Cost.** The sequencer flushes up to 8 times as often; the effect on throughput was not measured. Writes still stall only at 128 MiB of memtables.
A bundle with a false size field allocates as much as a valid one of its length can.

**Tests.** `TestSequencerMemTablesStaySmallAfterManyRevocations`, `TestCompressibleBundleIsDecompressedIntoOneBuffer`, `TestCRLMemoryIsProportionalToItsSize`.
