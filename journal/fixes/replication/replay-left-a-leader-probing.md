# A replay left a leader probing without end

**Found by** `TestArchiveSeeds`, 1 of 2,000 seeds, which never ended. A follower replaced acknowledged entries from the archive and stayed in its term. Its leader kept the follower's match index,
so each rejection caused the same probe, and the simulated network duplicated them.

**Fix.** A replay that replaces entries raises the term. The seed then passed on the same commit; later changes have shifted its schedule, and no directed test exists.
