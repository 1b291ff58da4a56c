# Review of the signature assembly

**Problem.** A wrong verdict of the project's own arithmetic accepts a forged request. Random signatures cannot find one: a lost carry or a wrong comparison with `r`
needs operands that a signer reaches with a probability of 2^-52 to 2^-128, but that a subscriber can choose.

**Method** (a model-labelled review, by a model that wrote none of the code). It read the generator, `lanes`, `adx`, `ecverify` and the verifier, and compared them with the standard library on constructed inputs.
It chose the result `u1·G + u2·Q` and the scalars first, and derived the key from them. Limbs were 0, 1, all ones or one less, in the plain and in the Montgomery form.

| Input | IFMA | ADX |
|---|---|---|
| ECDSA on both curves, through each kind of table and batch. Keys with a known logarithm made partial sums equal, opposite or infinite. | 29,000 | about 30,000 |
| Requests from 64 goroutines with recurring keys, so that valid and invalid ones share batches | 556,000 | 480,000 |
| Powers, for moduli of 2 to over 4,000 bits, with bases at and above the modulus | 170,000 | 157,000 |
| PKCS #1 and PSS encodings with one bit changed before the private operation, other salt lengths, and signatures plus the modulus | 20,000 | 14,000 |
| Field products, doublings and additions against `math/big` | not separately | 1.1 million |

**Result:** no mismatch. After `ecverify` got its own division of scalars, 19,000 more ECDSA cases gave none either.

`TestConstructedSignaturesMatchTheStandardLibrary` keeps a seeded part of the first row, and `-constructed-count` makes it longer. It fails for each of five mutations: `r + n` never compared, `r + n` compared
although it exceeds the prime (in `lanes` and in `ecverify`), a scalar above the order accepted, and a dropped carry in the multiplication modulo the order.

**Not covered:** other architectures than amd64, a second processor model, and ML-DSA, which CIRCL verifies.
