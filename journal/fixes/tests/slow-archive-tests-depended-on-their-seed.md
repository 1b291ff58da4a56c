# Two tests of a slow archive passed only with their seed

**Found** when a further task at a start shifted the simulation's random draws. Each test was then run with 39 other seeds.

| Test | Failures | Cause | Now |
|---|---|---|---|
| `TestSlowArchiveIsMissingOnlyTheCommandsOfTwoAppends` | 30 | A bug: [compaction outran the archive](../replication/compaction-outran-a-slow-archive.md), and a restore lost 184 to 551 commands instead of at most 161. | It also requires an unchanged generation, which fails without the fix on its own seed. 20 of 20 seeds pass. |
| `TestKnownIssueSlowArchiveIsNoCompleteBackup` | 19 | It compared the lengths of two lists, and the restored one also had commands that were applied but never acknowledged. | Both tests count the acknowledged commands that are missing, which is stricter. 40 of 40 seeds show the known issue. |
