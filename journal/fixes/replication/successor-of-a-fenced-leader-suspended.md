# The successor of a fenced leader suspended the archive

**Found by** reading (model-labelled), and reproduced in the simulation. A copy of the group had appended, the fenced leader died, and reads failed for 1.8 s. Its successor applied the entries that the archive had rejected, so the log forked.

**Cause.** A new leader skipped the 15 s wait for a head whose name was within its log. But a fenced leader keeps committing, so that log can have other entries at those indexes.

**Fix.** The name must start at or before the first unapplied entry. A copy that has served has appended at least twice.

**Cost.** A failover under load, while reads fail, can wait 15 s if the successor is two appends behind. **What remains:** if the copy's head stays unreadable for 8 s beside readable objects, the leader takes it for its own.

**Test.** `TestSuccessorOfAFencedLeaderWaitsForAnUnreadableHead`.
