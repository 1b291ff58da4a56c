# A failover forgot a corrupt head

**Found by** an independent test of the fixes (model-labelled), on MinIO behind a proxy. A shard restarted beside a corrupt head, and its leader died during its first append. The successor reported `complete`,
and a loss of the disks 3 s later was not restored within 45 s (2 of 2 runs).

**Cause.** A leader [continues from a head that it knows](../../own-head.md#design) without reading it intact. That was only in its memory until it committed the repair, which followed the first append.
The successor read only the new head. Before the replicas remembered their head, a corrupt one was always replaced first.

**Fix.** The repair takes the place of the empty entry that a leader commits before it appends. The leader has then not applied the earlier entries, so it may not know of a repair with a wider scope. Applying the entry therefore keeps that scope.

**Cost.** None; it saves one entry.

**Test.** `TestSuccessorRepairsACorruptHead`.
