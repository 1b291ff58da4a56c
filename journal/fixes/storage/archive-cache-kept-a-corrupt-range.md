# The archive's cache kept a corrupt range

**Found by** an independent test of lost and damaged files (model-labelled). A proxy flipped one bit in one response of the bucket. A mirror without
a source for the repair then refused that intact bundle, and signed nothing until a restart.

**Cause.** A range is cached before its checksum is verified, and only a repair from another node evicted it and cleared the damage.

**Fix.** If no source supplies an archived segment, the node evicts its ranges and verifies the object again.

**Cost.** One download of an unrepairable object in 60 passes. Each probe evicts its object from the cache.

**Tests.** `TestIntactObjectNeedsNoSourceAfterCorruptResponses`, `TestProbeEvictsTheCachedRangesOfItsObject`.
