# Many single revocations

A review of the documented limits listed it, and an independent test of revocation reproduced it (both model-labelled). One compromised key with 200,000
certificates added 250 to 340 MiB to the leader's memory, and each later revocation took 10 s to reach a CRL. The same test read that `mtca verify`
refuses a CRL of over 1.7 million entries.

**Cause.** For each set the leader decoded all events into a map, and `x509.CreateRevocationList` built several objects for each entry.
CRLs had the 64 MiB limit of other input files.

**Fix.** The leader keeps 32 bytes for each revocation, reads only new events, and encodes the CRL itself. `mtca verify` reads a CRL of up to 2 GB.

Memory and the delay of CRLs still grow with the number of unexpired single revocations, because a CRL must list them. A limit would refuse a revocation.

**Tests.** `TestCRLMemoryIsProportionalToItsSize`, `TestCRLEncodingMatchesTheStandardLibrary`, `TestCRLEntriesKeepTheStrongestUnexpiredRevocation`,
`TestVerifyReadsACRLBeyondTheLimitOfOtherFiles`.
