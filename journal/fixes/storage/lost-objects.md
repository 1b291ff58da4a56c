# A mirror that had lost its archived objects went on cosigning

**Found by** an independent test of mirrors and storage (model-labelled), as a lead from the code.

**Symptom.** After all objects of a mirror were deleted, it stayed ready and replaced none until a client asked for it.

**Cause.** The scrub covered only local segments.

**Fix.** Each minute a node reads one byte of one object, past the cache. After a missing object it continues at once, so the
mirror stops signing until the run of missing segments is repaired.

**Also found.** One goroutine did all maintenance, so a silent bucket delayed the repair of a local segment, and with it the
mirror's signatures, by minutes. Pruning and archiving now have their own.

**Rejected.** Verifying whole objects: 8 GB of downloads per node and day. Listing them: a gateway's HTML page parses as an empty list.

**Cost.** One request a minute per log. A single lost object among 150,000 takes up to 104 days to find; `check-storage` finds it at once.

**Tests.** `TestLostObjectsAreFoundWithoutAClientAndReplaced`, `TestUnresponsiveArchiveDelaysNoRepair`.
