# `recover` set a newer backup aside

**Open. Found by** seed 50 of `TestArchiveSeeds`, the only failure among seeds 1 to 339. It has not been tried on real processes.

**How it shows.** A group is rolled back and restored from its archive. One replica then catches up from a snapshot, and all disks are copied at once. Later the group starts on those copies beside an empty archive, and fails its check.
A backup with two more commands returns on another replica, whose status advises `recover`. That sets the backup aside and continues from the old disks. The directory remains, with a warning.

**Cause.** `UncheckedStart` depends on what a replica knows when it applies an entry. Two replicas had the start of the failed history there. The one that had caught up still had the start of the restore before it, although that history had acknowledged commands.
`yieldsTo` cuts the lineage at that point, and the backup's position then lies outside it. So this replica's unchecked history outranked the backup.

**Wrong guess.** That the failed history's empty entries had reached the backup's index. A test of only that keeps the backup.

**Not tried.** `yieldsTo` could try every history since `UncheckedStart`, instead of only the first. Neither function has changed since 5ebf54c0, whose seeds take other paths, and pass.

**Test.** `TestKnownIssueOverrideSetsANewerBackupAside`. It depends on its seed, so a change of the timing can hide the bug.
