# Changing the voters under the restart rule

## Problem
A group's size was fixed, so a group of 3 could never gain the tolerance of 5. Raft's usual configuration change assumes that a disk never goes back.
Here a replica may return believing in voters that no longer exist, and the restart rule would ask them. docs/design/replication.md has the resulting protocol and its argument.

## Options
Nothing here was decided by measurement.

| Option | Outcome |
|---|---|
| The voters are those of the cluster file | Unsafe: files arrive one node at a time, and {1,2} of 3 and {3,4,5} of 5 are disjoint quorums. |
| The library's configuration entries, applied from the log | Its argument needs a stored commit index, so that a candidate applies all changes but the last. This log stores none, and an old disk would lose it anyway. |
| Joint consensus | Saves one step of 3 to 5, about 0.2 s, and doubles the cases of the restart rule and of the majority check. |
| Committed entries with any set of voters, `standby` and `retired` entries, and the initial voters in the file | Built in an earlier prototype. It can move a whole group at once. Its seeds found that reused numbers and empty disks could form a new group, and retired entries leave holes in every list. |
| **Committed entries with a count of voters** | Chosen. Replicas 1 to 3 always vote, so a disk of any age knows three replicas that are still there. A replica can already move to another machine under its number. |

The prototype kept the initial voters in the cluster file, because writing an entry at the upgrade would have halted older replicas. An upgrade is now a full stop, so the
first leader commits the membership, and a disk without one asks every listed replica.

Removing two entries in one edit would work too, because {1,2,3} is a quorum of 5 and of 4. But a restart of one of the three before the change has committed then waits for
replicas that no file lists. So `voters = 3` comes first, and both `mtca init` and each replica refuse the shortcut.

## What the argument needs
- **An added voter is announced first.** Otherwise only the leader may know it. If that leader's disk goes back, the new voter holds its vote and is not asked.
- **A removed replica gets no vote,** because it may hold the forgotten vote of a restarted one, and nobody asks it for its term.
- **A candidate resigns when it hears of a membership from its own term or later.** Its votes from a group of 5 can be a quorum of a later group of 3.

The first and the third rest on the argument only: no test fails without them.

## With the archive
Only applied memberships spread, so each known one is archived. But if every disk is from before a removal, the round needs replicas that no longer exist, and the replay
used to follow a complete round. A replica whose round stalls on an unsettled membership now replays first.

The membership in each envelope added 13 bytes to the idle probes that a test counts, and failed it. It is now left out for a replica that has applied it, and the
sender's fitness travels with appends only when it has changed.

## What the seeds found
Of 1,000 seeds of the model with changing voters, one stalled, for a cause that had nothing to do with them: a replica with a complete snapshot from a lost leader
never replayed the archive, because it waited for a leader to install it.
