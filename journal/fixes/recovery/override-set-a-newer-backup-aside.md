# `recover` set a newer backup aside

**Found by** seed 50 of `TestArchiveSeeds`, the only failure among seeds 1 to 339. The group had started on old disks beside an empty archive, and failed its check. A backup with two more commands returned on
one replica, whose status advised `recover`. That set the backup aside and continued from the old disks.

**Cause.** `UncheckedStart` is the first history since whose start a disk knows of no acknowledgment. If the disk is from before that history's check, the history may have passed it later, and the backup continues it.
`yieldsTo` asked only whether that first start excludes the backup's position. It does not, but the next start does, so the unchecked history superseded the backup.

In the seed only one disk was such, because the model's check depends on when a replica applies an entry. A directed test copies all disks during a check, which any state machine allows.
There the backup was set aside even without `recover`.

**Fix.** A replica yields if any of its unchecked starts excludes the other's position, and no earlier start does. It costs nothing.

**Wrong guess.** That the failed history's empty entries had reached the backup's index. A test of only that keeps the backup.

**Tests.** `TestOverrideKeepsABackupOfAHistoryThatOldDisksHaveNotChecked`, and the seed as `TestOverrideKeepsANewerBackup`.
