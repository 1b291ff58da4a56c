# An idle frontend answered no order after a few bursts

**Found by** an independent test of admission (model-labelled). One account sent five bursts of 8,000 orders, 4 s apart. Afterwards another client's
requests got no response, not even 503, while the frontend stayed ready. The [rate ceiling](flood-after-a-stall.md) introduced it; 58bd425 passes.

**Cause.** The gate stops ticking while its budgets have a balance, but only a tick ends a sample or refills the ceiling. Samples therefore spanned the
idle time, and separate bursts counted as one sustained overload at a low rate. Once that ceiling was used up, nothing woke the gate.
The models of the gate in its tests tick without a pause, so they missed it.

**Fix.** The gate keeps ticking from the first overloaded sample until one that is not. Waking it for each queued request would have ended the hang, but
left the low ceiling. The cost is up to 2 s of further ticks after an overload.

**Test.** `TestSeparateBurstsDoNotLimitLaterRequests` uses `Gate.Run` in virtual time. Its first form, with instantaneous bursts, passed without the fix.
