# The renewal of a diverted order was charged

**Found by** an independent check of recorded histories (model-labelled). Certificates that had been issued while their shard was down were renewed after its return, and used up the domain's limit.

**Cause.** The renewal goes to the shard that its names select, but only the shard that took the diverted order knew it. All shards were asked only once a limit refused the order.

**Fix.** A diverted order records the shards among which it was placed. Its shard keeps the last 32 such lists for 12 days, and reports them in its reply to each frontend's probe. From those a frontend
computes where an earlier order for the same names would be, and asks that shard as it does [after a shard was added](../operation/adding-a-shard.md). Asking all shards for every order was rejected, because its cost grows with their number.

**Cost.** For 12 days after an outage, one more read for each order of the shard that was down.

**Test.** `TestRenewalOfADivertedOrderIsNotCharged`.
