# A dead CA kept a cut-off leader in place

**Found by** an independent test of the operator's tools (model-labelled). During a takeover, a shard's leader was cut off from the issuing CA's sequencer. Its orders stayed `processing` until the partition ended after 69 s.

**Cause.** One bit said that some active CA's leader is unreachable. With a dead CA, every replica had it.

**Fix.** Four bits of the causes count the missing leaders, so the existing comparison prefers the replica that misses fewer. The finder's order now completes in 2.5 s.

**What remains.** The count ignores shares. A leader that misses only the issuing CA stays if its followers each miss another.

**Test.** `TestLeaderThatMissesMoreDependenciesThanItsFollowersTransfers`.
