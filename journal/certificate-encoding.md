# Encoding and verifying certificates that share cosignatures

## Problem
A standalone certificate has about 10,500 bytes, of which 9,700 are four cosignatures that every certificate of its
subtree repeats. At 50,000 certificates/s the frontends encode them, and the load generator verifies them, each time.

## Encoding
`go test -bench EncodeCertificate ./mtc`, three runs on the shared machine at load average 85.

| Option | us per certificate | Allocations |
|---|---|---|
| DER only | 0.64-0.68 | 0 |
| DER, then `encoding/pem` | 18.8-20.4 | 4 |
| **`PEMEncoder`** | 2.2-2.7 | 0 |

The cosignatures come last, but the length before them varies, so their base64 has three alignments and their line breaks
48. The encoder keeps three unwrapped copies and inserts the line breaks while copying. Keeping 48 wrapped copies would
make that one copy, but take 630 KB per subtree instead of 49 KB; it was not built.

The first version allocated 4 KB per call, because `slices.Chunk` moved its stack buffer to the heap. A test now counts
allocations.

## Verification
`go test -bench Verify ./verify`, in the same conditions: 560-660 us with four ML-DSA-44 verifications, and 11-12 us when
they are cached.

The obvious cache maps a subtree to "trusted". It gives wrong answers: a certificate with two mirrors' cosignatures would
pass after a valid one from its subtree, and fail before it. The cache therefore holds each verified signature, and a hit
needs equal bytes. Comparing them avoids hashing 9,700 bytes for a key. `TestEverySetOfCosigners` verifies all 64 sets
with one cache, the full set first.
