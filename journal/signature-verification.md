# Signature verification

**Problem.** An issuance checks 6 signatures: 5 by the account key and 1 on the CSR. With the standard library that is
6 of a budget of 12 verify units, and 4 of 6 with a reused authorization.

All times are from one core of a 32-core AMD EPYC that other jobs kept busy. The standard P-256 verification took 67 to
85 µs from run to run, so compare only figures of one table.

## Roofline

| P-256 operation | Time |
|---|---|
| `crypto/ecdsa` verification | 85 µs |
| nistec `ScalarMult` / `ScalarBaseMult` | 59 / 10 µs |
| nistec `Double` / `Add` | 133 / 407 ns |
| nistec's unexported addition: Jacobian / with an affine operand | 290 / 215 ns |
| Affine x-coordinate (`BytesX`) / point decompression | 3.5 / 3.9 µs |
| Inverse modulo the order (`math/big`) | 2.9 µs |

A new key needs 256 doublings, 34 µs, whatever else is done. A known key needs none in the limit, so its cost is the
number of additions, which falls with the logarithm of the table's size, plus the inversion.

## Options

**A table only for busy accounts** was the first plan. It was a wrong guess about where the gain is: every account
signs 5 requests within seconds, so a table that is cheap enough pays in the first order. The doublings that build a
comb are the ones that a single verification needs anyway.

| P-256 | Table | Build | Verify |
|---|---|---|---|
| `crypto/ecdsa` | | | 67.8 µs |
| No table: width-5 NAF, and a 4 MiB comb for the generator | | | 47.0 µs |
| Small comb: 6 teeth | 2 KiB | 45 µs | 17.9 µs |
| Large comb: 2 blocks of 9 teeth | 32 KiB | 268 µs | 12.8 µs |

Building the small comb and using it once is still quicker than the standard library, so an account key gets it at
once. A CSR key is usually new and gets it at its second use. A key gets the large comb after 40 more uses, about when
the time lost without it equals the time to build it. From the operation counts, 5 or 7 teeth are 4 to 6% slower over
5 uses, and a 256 KiB comb would save 2 µs for 1.8 ms of building; neither was built.

With accounts drawn from a Zipf distribution over a million (`BenchmarkZipfAccounts`, 100,000 orders, 64 MiB of
tables), the 5 signatures of an order take 101 µs, against 5 × 66.6 µs.

**Which arithmetic.** nistec's exported `Add` is complete and constant-time: it always computes a doubling too, and has
no affine form.

- gnark-crypto v0.22 exports field arithmetic for this curve, but in pure Go: 28 ns to multiply and 37 ns to square,
  so a mixed addition would cost about as much as nistec's exported one.
- Linking to nistec's unexported assembly halves each addition and removes the final inversion, because the result can
  be compared in Jacobian coordinates. The cost is a dependency on unexported names of a pinned version, in one file.
  This is the default on amd64 and arm64. The same code runs on the exported API for P-384 and under `-tags purego`.
  Those additions are incomplete, but every exceptional case ends in Z = 0, and the code then asks `crypto/ecdsa`.
- AVX-512 IFMA could verify 8 signatures at once. No maintained Go library offers it, and own field arithmetic is not
  worth the risk in a CA.

**Batch verification** was costed from the first table and not built. An ECDSA signature omits the sign of R's
y-coordinate, so the multiples of the points R cannot share doublings without a search over the signs. Each signature
would save 256 doublings (34 µs) and pay for a decompression and a 128-bit multiplication of its own (4 + 17 + 9 µs),
before that search. Halving the scalars (Antipa et al.) fails in the same way: 53 µs on average with two signs to try,
against 50. Sharing the scalar inversion among goroutines would save under 3 µs and cost a wake-up.

**The cache** has two generations and no admission policy. A frequency filter would refuse new keys, which gain most.

## Other key types

| Key | Standard library | First use | Busy key | How |
|---|---|---|---|---|
| P-384 | 616 µs | 408 µs | 102 µs | the same combs |
| RSA-2048 | 47.6 µs | 35.3 µs | 20.4 µs | `filippo.io/bigmod` with a kept modulus |
| RSA-4096 | 230 µs | 145 µs | 154 µs | Barrett reduction on `math/big` |
| ML-DSA-44 | 139 µs | 57 µs | 17.8 µs | CIRCL, with the expanded key kept |

Barrett reduction for every RSA size gained nothing at 2,048 bits (35.9 against 36.8 µs), and `bigmod` lost to
`math/big` at 4,096 (264 against 155 µs), so both stay. CIRCL's P-384 multiplication took 344 µs where the standard
verification took 675; a second P-384 implementation for first uses only was not worth about 10%.

## Certificate requests

`crypto/x509` parses requests by reflection. With a parser on `cryptobyte` and this verifier, `CheckCSR` went from 104
to 63 µs for a new P-256 key, and from 92 to 14 µs for a key that recurs. A load test that reuses certificate keys
therefore saves about 0.6 units that subscribers with fresh keys do not.

## Tests

Every Wycheproof vector for these algorithms runs against each table size. One fuzz target constructs valid signatures
from chosen multipliers, so that small inputs reach equal and opposite operands; another compares with `crypto/x509`. A
further test disables the fallback, which would otherwise hide a defect behind correct results.
