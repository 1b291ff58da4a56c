# A window of the second release counted earlier certificates as replacements

**Found by** an independent test of the operator's tools (model-labelled). After an upgrade, `revoke-range` took another server's older certificate for a replacement.

**Cause.** Such a window does not record the size of the log when it was set, so the count started at the end of the range.

**Fix.** It has no replacements. The operator waits for the grace period, or sets the window again.

**Test.** `TestWindowOfAnEarlierReleaseHasNoReplacements`.
