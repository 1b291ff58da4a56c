# `Retry-After` hid status 503 from the callers of the log client

**Found by** an independent test of the fixes (model-labelled). The monitor reported `withheld_tile` for a reader that was catching up. The same mistake defeated a first [fix of `override-floor`](../mirrors/override-ignored-another-branch.md).

**Cause.** The error that carries the delay had no `Unwrap`, so it was no `ErrUnavailable`. Real servers send that header, and the mocks of the tests did not.

**Fix.** It has the method. A repair can now also use a peer that serves no checkpoint yet, as intended.

**Option.** The method alone makes a client repeat such requests for a lagging replica, each after the delay. The finder's `monitor --once` then took about 60 s instead of 20 s, so they are still not repeated.

**Test.** `TestStatus503WithRetryAfterIsUnavailable`.
