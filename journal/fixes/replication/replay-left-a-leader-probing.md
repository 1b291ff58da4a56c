# A leader probed a follower without end

**Found by** `TestArchiveSeeds`: 2 of about 2,500 seeds never ended, because the simulated network duplicated each probe and each rejection.

**Causes.** Both need a rollback or a running copy of the group, and both leave the leader with a match index whose entry the follower does not have.

1. A follower replaced acknowledged entries from the archive, and stayed in its term.
2. A follower had an entry that was committed but never archived, and its leader had replayed a copy's entry at that index. The terms of the two copies interleaved, so no lineage excluded it.

**Fix.** A replay that replaces entries raises the term. A follower whose committed entry a probe contradicts replays the archive. Each seed then passed on the commit on which it had failed.

**Test.** `TestFollowerReplaysWhenTheLeaderContradictsAnUnreleasedCommit`. The first cause has no directed test, and later changes have shifted its seed's schedule.
