# A failed replacement blocked its retries during an outage

**Found by** an independent test of the [claims of replacements](replaces-skipped-reuse.md) (model-labelled), which had introduced it. After one attempt in the first seconds of a
shard's outage, every replacement of that certificate got 503 until the shard returned.

**Cause.** The claim named an order on the dead shard, so nobody could tell whether it existed.

**Fix.** The frontend reads from the order's shard before it claims. A shard that fails between that read and the write still has this effect, because the order may then exist.

**Test.** `TestReplacementThatFailsOnADeadShardClaimsNothing`.
