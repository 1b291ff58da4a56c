# A restarted frontend counted separately

**Found by** an independent test of the core (model-labelled). With frontends 160 ms apart, concurrent finalizations got twice the name set limit 2 s after one was ready again. At 500 ms that never ended.

**Cause.** The others ask a restarted frontend only after it has copied its counts a second time. A copy took 64 round trips, even of empty pages, and could exceed its timeout of 30 s.

**Fix.** Up to 16 small pages are requested at once, so a copy of few counts takes 5 round trips. Large pages stay in sequence, because they would delay the other calls on a slow link.

**Mistake.** At 128 kbit/s even the small pages timed out behind each other, and the copy never ended, as an independent test (model-labelled) showed. After one failed batch, that peer's pages stay in sequence.

**What remains.** Until the second copy ends, concurrent requests can still get twice a limit (`TestKnownIssueRestartedFrontendCountsSeparatelyAtFirst`). From about 130,000 counted subjects it takes 64 round trips as before.
No message tells the restarted frontend whether all others ask it again.

**Tests.** `TestDistantFrontendCountsWithTheOthersSoonAfterItsRestart`, `TestCountsAreCopiedIfConcurrentPagesTimeOut`.
