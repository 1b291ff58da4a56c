# Two orders replaced one certificate after the clocks were set back

**Found by** an independent test of orders and rate limits (model-labelled). The correction expired an open replacement. Of five concurrent new ones, two got 201, and their audit records were dated 40 hours ahead.

**Cause.** The command of a new order was stamped with the time at which the *previous* replacement counts as expired. If another replacement committed first, it was evaluated at that time too.

**Fix.** The command has the shard's time, and the state applies the era to the replacement that it finds. Stored commands have the same effect as before.

**Test.** `TestConcurrentOrdersDoNotBothFollowAReplacementOfAnEarlierEra`.
