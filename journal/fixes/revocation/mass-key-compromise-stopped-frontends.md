# A mass revocation for key compromise stopped issuance

**Found by** an independent test of the core (model-labelled). With readers 160 ms away and 50 blocked keys a second, 95 of 96 key changes got 503, and after 17 to 30 s so did every order.

**Cause.** Only an empty reply confirmed a frontend's list of blocked keys, and none was empty.

**Fix.** Every reply that is not a full page confirms it. The first release has the same page size. This has no cost.

**Tests.** `TestContinuouslyBlockedKeysKeepTheListCurrent`, `TestFullPageOfBlockedKeysConfirmsNothing`.
