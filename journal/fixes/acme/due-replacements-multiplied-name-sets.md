# Due replacements multiplied the exempt name sets

**Found by** a review of the [rate limits](../../rate-limits-in-shards.md) (model-labelled). The rules are that a replacement which the CA asked for is never refused, even with other
names, and that no loop of orders is free.

## New names became renewals

A replacement in its window passed `certificates_per_domain` with any added names, and those names were a precedent afterwards. The replaced names kept theirs. Each name set
gives 5 certificates a day, and each of those could start another name set, so the growth under a full domain was exponential.

| Option | Outcome |
|---|---|
| Bound the added names, or give each domain a second allowance | Refuses some due replacement |
| Move the precedent from the replaced names to the new ones | A second server with the old names loses its renewal. The move is also a write on another shard, and the certificates issued before it still start name sets. |
| No precedent for the first certificate of new names, as after a revocation | Its own replacement gave one, so the growth was only slower |
| **Charge new names to their domains. After a refusal, pass, and record no precedent** | Chosen. It is the path that a revocation already took. |

A name set is now a renewal only after its domains were charged for it. A certificate that passes a limit takes over from exactly one other, since a certificate has one
replacement. What remains is linear: each of the 5 daily certificates of a charged name set can be continued under other names. Those are charged to the name set, and
preventing it would refuse a due replacement. A site that changes its names under a full domain must keep sending `replaces` until the domain has room at one of its renewals.

My first version marked such a certificate like one that had passed a limit after its subscriber's revocation. That took the exemption from the next revocation, which
`TestReplacementsThatTheOperatorForcesPassEveryLimit` noticed. The two marks are now separate.

A due replacement now needs to know its precedent, so that an added shard or the upgrade does not charge it. Its shard denies it once if it has none and other shards may have one.

## Attempts were counted on each shard

The counter of a certificate's unfinished replacements was on the shard of the new order, which the first name selects. With 2 shards, 10 were exempt instead of 5. It is now on the shard of the
replaced order. With unchanged names that is the same shard and the same command. Otherwise it is one more call, which is refunded if the order is rejected. It needs no refund
at finalization, because a replaced certificate has no further attempts.

**Tests.** `TestDueReplacementsDoNotMultiplyTheNameSetsOfAFullDomain`, `TestUnfinishedReplacementsAreBoundedOverAllShards`, `TestRejectedReplacementOnAnotherShardUsesNoAttempt`.
