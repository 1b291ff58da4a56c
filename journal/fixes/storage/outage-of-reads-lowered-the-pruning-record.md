# An outage of a bucket's reads lowered its record of pruning

**Found by** an independent test of old disks (model-labelled). A mirror returned on a disk from before its last pruning, while its bucket failed reads for 20 s and accepted writes. It replaced `pruned`
with 0, and from then on took three pruned segments for corrupt ones that no peer had.

**Cause.** An [earlier fix](failed-read-kept-a-pruning-record.md) replaces a record that it cannot read. It assumed that a low record only causes repairs, but pruned entries have no source.

**Fix.** After a failed read, the node writes the object `probe` and reads it back. It replaces the record only if that succeeds and a second read of the record fails. Otherwise the offload fails, as
the read-back of its first segment would have. The tester's script passes.

Intermittent failures could still pass that check. So the node now also keeps an unreadable record whenever its first segment is offloaded, and uploads all the same. It lowered the record
before that segment's upload, so a higher value can only be its own later pruning. With the first segment on the disk, the record is no evidence for anything.

**Rejected.** Failing the offload in that case: one unreadable object would fill the disk. Reading an unused name instead: a bucket that denies all reads looks like one without the permission to list.

**Limit.** An old disk can then upload segments that the kept record covers. If the bucket loses the first of them, it is pruned once more instead of repaired.

**Tests.** `TestOutageOfReadsKeepsTheArchivedMinimumForAnOldDisk`, `TestOldDiskKeepsAnArchivedMinimumThatItCannotRead`, `TestOffloadToAnEmptiedArchiveNeedsNoPermissionToList`.
