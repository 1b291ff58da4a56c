# A slow simulated replay outlasted a wait

**Found by** seed 639 of `TestArchiveSeeds` on 5ebf54c0: "timeout of 0s while waiting until the group has 3 voters".

**Cause.** The test, not the product. A simulated call keeps the latency that it had at its start, for each of its objects. One replica began to replay the log at 0.7 s an object, so the call took 38 s,
although the archive was fast again soon after. The other replicas served meanwhile. The episode allowed for such a call by waiting for a leader, but its next step needs every voter.

**Fix.** That wait, with the same limit, also lasts until no replica replays. The seed then passes on 5ebf54c0. Later commits take another path in it, and pass either way.
