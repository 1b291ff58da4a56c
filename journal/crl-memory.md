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
