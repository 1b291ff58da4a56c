# A preferred replica without the archive kept taking the leadership

**Found by** an independent test of replication (model-labelled): 6 suspensions in 120 s while only that replica was cut off from the archive.

**Cause.** A follower probed the archive only during a suspension.

**Fix.** The preferred replica probes it every 3 s, and does not take over while that fails or is slow. A leader whose own link is slow hands over too.

**Cost.** Two calls every 3 s for each shard. **Test.** `TestPreferredReplicaWithoutTheArchiveDoesNotLead`.
