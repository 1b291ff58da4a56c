# The successor of a fenced leader suspended the archive

**Found by** reading (model-labelled), and reproduced in the simulation. A copy of the group had appended, the fenced leader died, and reads failed for 1.8 s. Its successor applied the entries that the archive had rejected, so the log forked.

**Cause.** A new leader skipped the 15 s wait for a head whose name was within its log. But a fenced leader keeps committing, so that log can have other entries at those indexes.

**Fix.** The name must start at or before the first unapplied entry. A copy that has served has appended at least twice.

**Cost.** A failover under load, while reads fail, can wait 15 s if the successor is two appends behind.

**Test.** `TestSuccessorOfAFencedLeaderWaitsForAnUnreadableHead`.

## The wait ended, and it delayed the wrong leader

**Found by** an independent test of the fixes (model-labelled), on MinIO behind a proxy that failed reads. The test above had stopped after 7 s.

1. After the 15 s the successor suspended the archive, and forked the shard. A leader is now fenced without a timeout if the listed head has its generation, and starts both at or after the term's first entry and after the leader's
   own last append. No earlier leader of its history can have written that object, so a readable one would fence it too. A comparison, an override or another leader's release ends the fence, as any other.
2. A regression: a leader that restarted and won again had an old applied index, so an idle shard was down for 16 s instead of 2.7 s. It now uses the highest applied index that its peers have sent. Three restarts took 2.1 to 2.7 s.
3. The test of the first fix found a deadlock after the outage. Two replicas had replayed the copy's entries, and the third won the election with its later term. It had to commit an entry before it compared the head, but both followers
   rejected its log, and it never resigned because they responded. A leader that is missing an intact head now replays after 1.2 s without that commit. A deposed leader has resigned by then.

**Rejected.** Comparing the name with the log's last index, which grows with the new leader's own proposals. Using the reports' released index, which also counts uncommitted suspensions.

**A longer log.** If the group's log reached the index of the copy's head, the successor still took that head for its own after 8 s beside readable objects, and suspended the archive after 15 s otherwise.
The guess was that this needs a committed fence. [The replicas now remember their last head](../../own-head.md) instead.

**Tests.** `TestSuccessorOfAFencedLeaderWaitsForAHeadBeyondItsLog` (1 and 3), `TestOwnUnreadableHeadDoesNotFenceTheLeader`, `TestRestartedLeaderServesDuringAReadOutage`, `TestSuccessorWithALongerLogWaitsForAnUnreadableHead`, `TestSuccessorOfAnUnawareLeaderWaitsForAnUnreadableHead`, `TestCopySeeds`.
