# One claimed size exhausted the memory of every mirror

- **Found by** an independent test of the mirrors and their storage (model-labelled).
- **Symptom.** A listed CA signed size 2^47, and responded with 410 for every tile. Each mirror exited 3 s later, which stopped all other CAs.
- **Cause.** The catch-up listed the segments below the claimed minimum index before anyone had confirmed it.
- **Fix.** The confirmations are checked with one root. The segment roots are fetched afterwards, and at most 2^21 of them.
- **Rejected.** Only fetching the roots in parts: a tree of equal entries is cheap to serve at any size, so a CA with colluding peers could still fill the memory.
- **Cost.** No mirror can skip more than 137 billion entries of one log.
- **Tests.** `TestClaimedMinimumIndexIsBounded`, `TestMisbehavingCAChangesNoCosignedEntry`.
