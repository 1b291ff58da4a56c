# A failover during a halt failed the orders of that halt

**Found by** an independent test of the fix for a second leaf (model-labelled). Orders that were accepted 12 and 17 s after the halt became invalid.

**Cause.** `computeLostNotBefore` takes the start of the current leadership for the time of the halt.

**Open.** The halt's command could store its time. But a leader whose clock is behind would then permit a second leaf, so that needs a confirmed clock.

**Test.** `TestKnownIssueLeaderChangeDuringAHaltFailsLaterOrders`.
