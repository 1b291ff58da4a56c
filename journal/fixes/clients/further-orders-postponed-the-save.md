# Further orders postponed the saving of a certificate

**Found by** an independent test of the last fixes (model-labelled), with a proxy that fails only renewal information. After one failed download, a daemon saved nothing in 14 hours, although 5 certificates were issued.

**Cause.** A regression of 85a74ee5, which orders again if the renewal information of a resumed certificate fails. The further order counts as resumed too, and renews the time after which the daemon would start afresh.
Before that commit, it saved a certificate after 6 hours; the third release did so at its next attempt.

**Not fixed,** because no time remained for a fix and its test by another model. A further order that completes within its attempt should not count as resumed.
The commit was kept: without it, the documented takeover leaves such a daemon without a certificate for 6 hours, and that needs no unusual fault.

**Test.** `TestKnownIssueFurtherOrdersAreNotSavedWithoutRenewalInformation`.
