# `replaces` skipped the name set limit

**Found by** independent tests of ACME and of revocation (model-labelled). 15 orders that were created before the limit was reached, each replacing
another certificate whose window had not opened, all got certificates under a limit of 5.

**Cause.** Only newOrder looked at the window; finalize exempted every order with `replaces`.

**Fix.** At the limit, finalize makes the same check as newOrder. A certificate whose order is deleted or lost gives no exemption either, since nothing
would stop it from being replaced again.

**Test.** `TestReplacementBeforeItsWindowMeetsTheNameSetLimit`.
