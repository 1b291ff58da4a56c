# Adding a shard failed requests and charged renewals

**Found by** independent tests of the operator's tools and of ACME (model-labelled). Until a new standby shard ran, renewals at a limit, orders lists and
revocations by control of the names got 503. Afterwards, renewals used up the order and domain limits.

**Cause.** Those queries needed an answer of every shard. And a renewal whose names now selected another shard was not recognized there.

**Fix.** A query ends once the answers prove its result. A shard that the frontend has only known as a standby counts as empty after 1 s without an answer.
A new order also asks the shards that earlier shard counts selected for it, until the added shard reports that its first order is over 11 days old.

**Cost.** For those 11 days, up to one read per added shard for each order.

**Tests.** `TestStandbyShardThatHasNotStartedFailsNoRequest`, `TestRenewalIsNotChargedAfterAShardIsAdded`,
`TestShardIsEstablishedOnceItsFirstOrderNoLongerCountsForRenewals`.
