# Signatures without IFMA

## Problem

Most servers have BMI2 and ADX, but no AVX-512 IFMA. There verification was a fifth to a quarter of a frontend in the renewal storm. The tables of
[signature-verification.md](signature-verification.md) had already removed most doublings, so the cost was in the libraries' arithmetic:
nistec's P-256 assembly uses `MUL` and constant-time selections, its P-384 is portable Go with complete formulas, and `bigmod` has no squaring and prepares each new modulus for 15 µs.

## Roofline

A renewal of the storm mix has 7.2 signed requests and a CSR. The work is counted in products of two 64-bit words, those of the reduction included.

| Verification | For each renewal | Products, thousands | Sum |
|---|---|---|---|
| P-256, a provider's busy key | 4.6 | 12.7 | 58 |
| P-256, a site's own key | 1.3, and 0.15 tables | 21, and 56 | 36 |
| P-256 CSR | 0.6 | 65 | 39 |
| RSA-2048, accounts and CSRs | 1.5 | 28 | 42 |
| P-384, a site's own key | 0.09, and 0.01 tables | 102, and 224 | 11 |
| P-384 CSR | 0.05 | 298 | 15 |

That is 200,000 products, or 67 µs at one for each cycle and 3 GHz. With its carries and the field's additions a product takes about 5 instructions, so the limit at 4 instructions a cycle is about 85 µs.
ML-DSA adds 3 µs.

## What was built

One generator emits the point formulas of both curves and RSA's block multiplication from one primitive, a row of `MULX` with two carry chains. All field values are fully
reduced, so each function is compared exactly with `math/big`. The code has the [self-test and sampled confirmation](signature-verification.md#assurance) of the lanes, and
[an independent review](signature-review.md).

| Change | Reason |
|---|---|
| P-256 and P-384 in assembly, with Jacobian coordinates and affine tables | P-384 also loses the complete formulas, and the inversion of its result. |
| RSA with 8 words of the product in registers, and a squaring | 28,000 products instead of 37,000, without a load and a store for each |
| The signature enters the Montgomery domain by a division | It costs as much as the multiplication by R², and a new key needs no preparation. |
| The large P-256 table has 4 blocks of 8 teeth | 7 doublings and 32 additions, instead of 14 and 30, in the same 32 KiB |
| The lanes' inversion and a Montgomery multiplication for `u1` and `u2` | `math/big` took 3 µs to invert. Its three divisions were then still 1.1% of a frontend, and are now 0.4%. |
| Extensions are encoded without `cryptobyte.Builder` | Its recursion grew the goroutine's stack, which was half of `BuildEntry`'s 1.25% of a frontend. 18 allocations became 2. |

## Results

One core of an idle AMD EPYC (Zen 3), medians of 3 runs in µs, which differed by under 8% (`BenchmarkVerifyX509`). The libraries' column already has the new table shape and scalar arithmetic, so it shows the assembly by itself.

| Key | Standard library | First use: libraries | ADX | Busy key: libraries | ADX |
|---|---|---|---|---|---|
| P-256 | 82 | 60 | 52 | 15.1 | 12.8 |
| P-384 | 698 | 464 | 199 | 118 | 49 |
| RSA-2048 | 35 | 35 | 18 | 23 | 17 |
| RSA-4096 | 279 | 119 | 60 | 111 | 59 |

I had expected 30% for P-256 from the number of instructions, and it is 15%. The likely cause is the latency of the carry chains, since a doubling has only two independent multiplications at a time. That was not measured.

Weighted by the first table, a renewal's verifications take about 170 µs with ADX and 230 µs with the libraries, against the limit of 85. The times of small tables in that sum are scaled from their products.
In a frontend on a busy Xeon, at 750 to 900 renewals/s, verification was 20% of the profile with ADX (286 µs), and 14% with IFMA (184 µs). Before, it was 20% of a frontend that took 2,290 µs at 250 renewals/s. Those are single runs,
between which other changes landed. The run of the whole cluster that should have isolated ADX exceeded its time limit.

Differential fuzzing ran for 2.5 minutes for each target, without a difference: 480,000 sets of extreme operands, 36,000 constructed signatures on every table, 106,000 powers and 460,000 inputs against `crypto/x509`.

## Costed and not built

| Option | Estimate |
|---|---|
| Other shapes of the small table, for 8 uses | 7 teeth, or 2 blocks of 5 or 6, are within 2% of 6 teeth. |
| Affine additions with one inversion for a batch of 8 known keys | 23% of those verifications, or 1.2% of a frontend. With the lanes, waking the goroutines took back half of such a gain. Within one signature the inversion costs what it saves. |
| 4 signatures in AVX2 lanes of 29 bits | About 68 instructions for each multiplication against 100, and only in full batches |
| A 4 MiB table for the busiest accounts | A fifth of a verification from 7,000 uses on, before its cache misses |
| Affine multiples for a CSR's key | It saves 206 multiplications and costs 190. |
| An inversion with 62-bit digits | 0.5 µs of 12. Go has no signed 128-bit product. |
| A reduction that uses the form of P-384's prime | A fifth of 1.4% of a frontend |
| Faster checks of RSA keys | Small factors, ROCA and Fermat together are 0.6% of a frontend. |
