# A failover forgot a corrupt head

**Found by** an independent test of the fixes (model-labelled), on MinIO behind a proxy. A shard restarted beside a corrupt head, and its leader died during its first append. The successor reported `complete`,
and a loss of the disks 3 s later was not restored within 45 s (2 of 2 runs).

**Cause.** A leader [continues from a head that it knows](../../own-head.md#design) without reading it intact. `needsHeadRepair` is only in its memory until it commits the repair, which follows the first append.
The successor reads only the new head. Before the replicas remembered their head, a corrupt one was always replaced first.

**Open.** The window is one append and one commit, and the scrub then replaces the object like any other. No fix was tried. Committing the repair before the first append should close it.

**Test.** `TestKnownIssueFailoverForgetsACorruptHead`.
