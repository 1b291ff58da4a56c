# A clock step left a revocation date in the future

**Found by** an independent reading of the code (model-labelled), and reproduced in a test. A revocation while the leader's clock was 2 days
ahead kept that date in every later CRL. Its renewal window, which ends an hour before that date, was in the future too.

**Cause.** The date is the time of the command, and was never compared with anything.

**Fix.** A leader whose clock is not confirmed proposes nothing but a halt. For clocks that were all wrong alike, CRLs and the readers' status
give the current time while the stored date is later.

**Cost.** In that case the date changes from CRL to CRL until the clocks reach it.

**Tests.** `TestLeaderWithAWrongClockLogsAndDatesNothing`, `TestRevocationUnderClocksThatWereAheadIsNotPostDated`.
