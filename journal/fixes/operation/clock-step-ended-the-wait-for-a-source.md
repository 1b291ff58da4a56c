# A clock step ended the wait for the last copy

**Found by** an independent test of lost and damaged files (model-labelled). An emptied mirror waited for the one peer that retained pruned entries. After a
step of 30 s it skipped them.

**Cause.** The 10 minutes were measured by the confirmed time, which is zero while the clock is wrong.

**Fix.** They are measured by the monotonic clock. It costs nothing.

**Test.** `TestMirrorThatRetainsEntriesWaitsForAnUnresponsiveSource`. It had ended the wait by a step, and now requires that a step does not.
