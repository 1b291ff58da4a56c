# An override left a superseded majority waiting

The simulation's recovery seeds found it in 1 of their first 500. Two replicas returned with disks from before a restore, and the operator overrode
the wait on the third, as the runbook says. The two went on waiting for a leader to commit without them, which needed one of their votes.

A superseded replica now sets its data aside as soon as any replica reports a pending override.

One of the next 1,000 seeds found a group that waited without asking for an override. One backup had the first entry of a later history, but had not
applied it, so it set the floor of two replicas that could never vote for it. The most recent log now supersedes by all its entries.

Tests: `TestOverrideOnTheOnlyReplicaOfTheLatestHistoryReplacesTheOthers`, `TestBackupWithAnUnappliedLaterHistoryWaitsForOverride`.
