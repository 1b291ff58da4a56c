# A resumed group suspended a reachable archive, and forked

**Found by** an independent test of copies and overrides (model-labelled). A paused sequencer resumed beside its copies, with dead connections to the archive
or a latency of 0.7 s. Its leader suspended the archive, and the CA signed a second root. On a shard, both sides acknowledged accounts.

**Cause.** Every tick from the first call to the next confirmation counted as an outage: successful calls, and the rejection that proved another writer.

**Fix.** `writerFence` permits a suspension, and any release during one, only while nothing suggests another writer; see [the design](../../archive-suspension.md).

**Cost.** If all replicas pause for 2 s and the archive fails meanwhile, the group waits 15 s instead of 1.8 s. A fenced leader waits until the archive responds.

**Tests.** `TestResumedGroupDoesNotForkFromItsCopies`, `TestFencedLeaderNeverSuspends`, and `runResumedCopies` in `TestArchiveSeeds`.
