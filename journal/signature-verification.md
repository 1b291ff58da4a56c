# Signature verification

**Problem.** An issuance checks 6 signatures: 5 by the account key and 1 on the CSR. With the standard library that is
6 of a budget of 12 verify units, and 4 of 6 with a reused authorization.

The first sections describe the scalar code, which every processor can run. [AVX-512 IFMA](#avx-512-ifma) came later.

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

With accounts drawn from a Zipf distribution over a million (100,000 orders, 64 MiB of
tables), the 5 signatures of an order take 101 µs, against 5 × 66.6 µs.

**Which arithmetic.** nistec's exported `Add` is complete and constant-time: it always computes a doubling too, and has
no affine form.

- gnark-crypto v0.22 exports field arithmetic for this curve, but in pure Go: 28 ns to multiply and 37 ns to square,
  so a mixed addition would cost about as much as nistec's exported one.
- Linking to nistec's unexported assembly halves each addition and removes the final inversion, because the result can
  be compared in Jacobian coordinates. The cost is a dependency on unexported names of a pinned version, in one file.
  This is the default on amd64 and arm64. The same code runs on the exported API for P-384 and under `-tags purego`.
  Those additions are incomplete, but every exceptional case ends in Z = 0, and the code then asks `crypto/ecdsa`.
- AVX-512 IFMA could verify 8 signatures at once. No maintained Go library offers it, and own field arithmetic did not
  seem worth the risk in a CA. The last section reverses that decision.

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

## AVX-512 IFMA

This section was measured at 6414bd3 (recorded as ea7c5f9), whose socket loop the product has only in a [later form](frontend-roofline.md). The lanes were ported from there.

**Problem.** Signatures remained a fifth of a frontend's CPU time with pooled orders, and 440 µs of 2,580 in the storm mix.
The scalar code is near its own limit, so only wider arithmetic helps.

The machines are virtual, on AMD EPYC (Zen 5, nominally 2.6 GHz). The same loop ran up to 1.5 times slower from one second to
the next, so each microbenchmark below gives the minimum and the median of 5 alternating runs.

### What the lanes hold

The obvious design, and a throwaway prototype's, puts one signature in each lane. It is quickest per signature, but an order then
waits 6 times for a batch, and a rare kind of key never fills one. The product has it, and two ways that need no batch:

| Work | A lane holds | Time per signature, µs | Scalar code | IFMA roofline |
|---|---|---|---|---|
| P-256, known key, batch of 8 | a signature | 4.1, 6.1 | 15, 21 | 2.0 |
| P-256, known key, alone | one of 8 blocks of both scalars | 8.6, 13 | 15, 21 | 3.2 |
| P-256, new key, batch of 8 | a signature | 11, 14 | 55, 80 | 6.0 |
| P-256, new key, alone | a key for the doublings, then a block | 61, 85 | 55, 80 | |
| P-256, building a table, batch of 8 | the same | 15, 21 | 45 in an earlier run | |
| P-384, known key, alone | a block | 28, 39 | 114, 180 | |
| P-384, new key, alone / batch of 8 | as for P-256 | 250, 283 / 47, 56 | 428, 724 | |
| RSA-2048, known / new key | every 8th limb | 7.2, 7.9 / 11, 14 | 24, 37 / 38, 56 | 2.8 |
| RSA-4096, known / new key | every 8th limb | 16, 17 / 23, 25 | 124, 152 / 129, 164 | 11 |

The roofline counts only multiply-add instructions, at 2 per cycle and the nominal clock. The rest is carries, the latency of
dependent multiplications (at most two are interleaved), the selection of entries, and 2 µs for the inversion of s. A batch shares that inversion.

- **RSA across the lanes** costs 6 to 7.5 µs for the power. The prototype's 8 keys side by side cost 4.1 to 4.6 µs each, or 6.9 to 7.7 for new
  keys, in a full batch of one size and exponent. At 1.6 RSA signatures per order of the mix, that gain does not pay for a wait.
- **One table serves both layouts**: 8 blocks of 4 teeth, 5 KiB. The generator has 8 teeth, 80 KiB, where the scalar code needs 4 MiB.
  From the operation counts, 8 teeth for busy keys would save 2 µs alone for 16 times the memory; that was not built.
- **Wrong guess:** that one path would do, with a batch only for a new key's doublings. A CSR then cost 23 to 29 µs against the prototype's
  11 to 12, and a known key 9 to 12 against 6 to 7, so whole signatures in lanes were added.
- **Break-even.** From the minima, a batch is quicker than single verifications from 4 known keys, and from 3 new ones.
- **P-384 pays** even alone, and costs no code beyond its constants. A reduction that uses the form of its prime would
  save a quarter of the multiplications, about 3 µs per order of the mix; it was not built.
- **Nothing of the scalar code became redundant**, because processors without IFMA must not get slower.

**Tables against none**, for the 5 account signatures of an order, in µs. These are 3 runs of 50,000 orders on a busy machine, with full batches:

| Accounts | Scalar code | Tables, alone | Tables, batches | No tables, batches |
|---|---|---|---|---|
| Each used for one order | 173, 212, 219 | 61, 65, 80 | 41, 52, 56 | 78, 81, 82 |
| Zipf over 3,000 | 117, 121, 123 | 62, 66, 72 | 42, 42, 44 | 70, 70, 72 |
| Zipf over a million | 136, 157, 165 | 60, 64, 72 | 39, 39, 48 | 74, 75, 79 |

So tables win even for an account that is used once, and every account key gets one at once. A CSR key enters the cache only when a set
of 4,096 recent hashes has seen it. Before, each one-time key stayed there, an ML-DSA key with 27 KiB.

### Waiting

There is one batch for each curve and method, so costly keys share no batch with cheap ones. No goroutine serves them: the job that
fills a batch runs it, or the first job after a timeout. A job waits only while the moving average of the intervals promises others. Fallbacks and
confirmations run in the caller's goroutine afterwards. A queue with callbacks for an event loop was built and removed, because the
frontend [kept its goroutines](frontend-loop.md).

### In the product

CPU time of the frontends per certificate, in µs, for 3 alternating runs of 15 s on 8 cores, before the socket loop existed. The generator does the
same work in every run, so the ratio to its time, in parentheses, removes most of the noise.

| Variant | Pooled, 2,000/s, 3,000 accounts | Storm mix, 800/s |
|---|---|---|
| Before | 1,138, 1,109, 1,116 (1.61, 1.65, 1.65) | 3,001, 3,163, 3,259 (1.34, 1.34, 1.34) |
| After, IFMA disabled | 1,060, 1,138, 1,138 (1.65, 1.65, 1.66) | 3,009, 3,309, 3,265 (1.32, 1.33, 1.34) |
| Lanes, never waiting | 1,026, 1,064, 1,063 (1.55, 1.54, 1.55) | |
| Lanes, new keys wait up to 5 ms | 1,028, 994, 1,009 (1.46, 1.48, 1.51) | 2,997, 3,045, 3,167 (1.26, 1.30, 1.26) |
| Lanes, all ECDSA keys wait | 1,000, 949, 1,029 (1.45, 1.46, 1.49) | |

Waking the goroutines takes back about half of what batches of known keys save. With the socket loop, whose requests arrive together, they
wait at most 1 ms and [gain 3%](frontend-loop.md). At 70 orders/s the p99 was 0.354, 0.362 and 0.354 s before, and 0.362, 0.358 and 0.365 s after,
when only new keys could wait.

The final design, with the socket loop, in one program that ran with and without IFMA:

| | Pooled, 2,500/s | Storm mix, 800/s | Share of verification in the mix's profile |
|---|---|---|---|
| Scalar code | 1,093, 1,065, 1,070 (1.52, 1.63, 1.59) | 2,935, 2,978, 3,053 (1.26, 1.28, 1.26) | 17.0%, 17.1%, 17.9% |
| Lanes | 985, 936, 969 (1.43, 1.43, 1.43) | 2,891, 2,931, 2,759 (1.17, 1.18, 1.18) | 11.3%, 11.5%, 11.6% |

So the lanes save about 110 µs of a pooled order and, by the profile, 180 µs in the mix. The mix still spends about 320 µs, against a
[floor](roofline.md) of 141. Each frontend had only 400 orders/s, or about 300 new P-256 keys, which is below the rate at which they wait. A third of the time
therefore goes to tables that are built nearly alone. A busier frontend fills those batches; at this rate it would take a wait of 25 ms.

### Other work on public keys

- A CSR's key was parsed twice by reflection and encoded once more to check that it is canonical. `InspectKey` recognizes the canonical
  forms directly. `math/big`'s square root, for the Fermat check, took longer than the RSA signature; doubling the precision at each step avoids that.
  `CheckCSR` with a known key, in single runs: RSA-2048 47 to 28 µs, ML-DSA-44 47 to 31, P-384 43 to 34.
- A new ML-DSA-44 key still costs 53 to 73 µs, mostly to expand its matrix in CIRCL.
- The key is hashed up to 5 times. That is 2 blocks of SHA-256 each for P-256, and one of them is the linter's independent check, so it stays.
- The charges at admission stay too. They must cover what a client can force, which is the fallback to the standard library.

### Assurance

- The generator computes an exact upper bound for every value and fails if one does not fit. Tests compare each assembly function with
  `math/big` on extreme operands, and RSA at every size from 2 to 4,158 bits.
- Additions are incomplete. Every exceptional case ends in z = 0 and goes to `crypto/ecdsa`. Tests require ordinary signatures to avoid that.
- The inversion is checked by a multiplication at each use, so no verdict depends on it.
- Wycheproof runs on every path. Differential fuzzing of the final arithmetic ran for 31 minutes per target without a difference: P-256 7.2 million
  executions and P-384 1.3 million, each with two signatures among valid neighbors on all three paths; RSA's power 18.2 million; and the whole
  verifier against `crypto/x509` 12.6 million.
- Of 8 deliberate faults, the generator refused one and tests caught the other 7.
- An independent, model-labelled review covered the bounds, the group formulas, the recoding, z = 0, r + n, RSA and the
  inversion, and found no fault.
- The sample that the standard library confirms costs about 1 µs per pooled order. It finds a fault that affects many verdicts, not one that
  a single crafted input triggers.
