# An outage of a bucket's reads lowered its record of pruning

**Found by** an independent test of old disks (model-labelled). A mirror returned on a disk from before its last pruning, while its bucket failed reads for 20 s and accepted writes. It replaced `pruned`
with 0, and from then on took three pruned segments for corrupt ones that no peer had.

**Cause.** An [earlier fix](failed-read-kept-a-pruning-record.md) replaces a record that it cannot read. It assumed that a low record only causes repairs, but pruned entries have no source.

**Fix.** After a failed read, the node writes the object `probe` and reads it back. It replaces the record only if that succeeds and a second read of the record fails. Otherwise the offload fails, as
the read-back of its first segment would have. The tester's script passes.

**Rejected.** Reading an unused name instead: a bucket that denies all reads looks like one without the permission to list.

**Limit.** An old disk still lowers a record that alone is unreadable, or whose reads fail just before and after a successful probe.

**Test.** `TestOutageOfReadsKeepsTheArchivedMinimumForAnOldDisk`.
