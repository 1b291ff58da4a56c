# With old disks, `recover` ignored an intact generation

**Found by** an independent test of replication (model-labelled). The newest generation had no snapshot, and `recover` continued from the old disks instead of the generation before.

**Cause.** Only an override replays an earlier generation, and an override on a replica that had joined replayed nothing.

**Fix.** Replicas that are missing the head do not join, and every override repeats the restart rule, with its replay.

**Cost.** An override on a replica that had joined waits up to 5 s for an archive that is down.

**Test.** `TestOverrideOnOldDisksReplaysAnEarlierGeneration`.
