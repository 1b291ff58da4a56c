# The Raft log was compacted past an archive that was only slow

**Found by** running `TestSlowArchiveIsMissingOnlyTheCommandsOfTwoAppends` with other random draws (model-labelled review). It passed with its own seed, and failed with 30 of 39 others:
with appends of 8 s, a restore lost 184 to 551 commands instead of at most 161.

**Cause.** The leader kept its log for the archive only while no call had been pending for 1.8 s. Beyond that it deleted entries that the next append needed, so the archive
stood still until a new generation had a snapshot. The test's log has 2 KiB; a node keeps 256 MiB, so there it takes a backlog of that size.

**Fix.** The log is kept as long as the leader is appending. A call that fails or times out ends that.

**Cost.** Beside a hanging archive the log is kept until the call's timeout. The limits of 32 times the retention and 2 GiB of free disk still apply.

**Test.** The same one now also requires an unchanged generation, which fails without the fix on its own seed. 20 of 20 seeds pass.

`TestKnownIssueSlowArchiveIsNoCompleteBackup` found no loss with 19 of 39 other seeds. It compared the lengths of two lists, and the restored one also had commands that were applied but never acknowledged.
Both tests now count the acknowledged commands that are missing, which is stricter, and 40 of 40 seeds show the known issue.
