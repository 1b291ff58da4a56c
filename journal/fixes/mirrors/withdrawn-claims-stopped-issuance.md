# A mirror that kept withdrawing false sizes stopped all issuance

- **Found by** an independent test of the core (model-labelled). A mock mirror claimed another size beyond the log in each response, and withdrew it after 1.5 s. No certificate was issued in 40 s beside
  4 healthy mirrors. The sequencer did not halt, so the status showed nothing.
- **Cause.** The leader starts nothing while it examines a claim, and skipped only a repetition of the same size. The uploader retries every second, so the examinations overlapped without an end.
- **Fix.** Each mirror has at most one examination. A claim that arrives meanwhile is examined when the mirror repeats it. The leader advances at the end of each examination.
- **Rejected.** Examining the later claims of such a mirror without blocking the leader would remove the delay, but a mirror that has lost its disk withdraws a true claim too, and its next one must still come before a signature.
- **What remains.** Such a mirror delays each step of a round by up to one examination, and a second independent test (model-labelled) got all orders within 3.3 s beside one.
  The examinations of two still overlap, and stopped issuance in that test (`TestKnownIssueTwoMirrorsThatWithdrawClaimsStopIssuance`). Either could also [halt the CA](../recovery/false-size-halted-the-ca.md) alone.
- **Test.** `TestMirrorThatSlowlyWithdrawsChangingClaimsDoesNotStopIssuance` times out without the fix.
