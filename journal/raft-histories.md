# Disks from before a restore or an override

## Problem
Independent tests of the log and of the operator's tools (model-labelled) found two losses on real processes.

- A replica that returned after `override-floor` acknowledged entries that it lacked. Raft answers an append below its commit index
  without comparing terms, so the leader committed alone, and new accounts vanished at the next change of leader.
- A restored group continued from its backup's term. One disk from before had higher terms, so it set the floor or won the election.

Both come from using a term and an index twice.

## Options
| Option | Outcome |
|---|---|
| A leader ignores acknowledgments beyond its log | Rejected: it fails once the log has grown, and does nothing for the floor. |
| A random ID per override, with messages of other IDs dropped | Not built. Overrides on two survivors would make two groups, and a restore of all replicas from backups would keep the ID. |
| **Each history starts at a term from the clock and a random number, and the state lists where it continued the log** | Chosen. Raft's own log matching holds again, and a disk that is merely behind needs no copy. |

The first design compared only applied positions. A killed replica has flushed few of its entries, so Raft would have cut off the only
copy of the rest. A replica that has missed an override is therefore compared by the end of its log.

## Cost
Terms have 16 digits. Each history costs a flush, and about 25 bytes in each message and applied record, for up to 32 histories. A
superseded disk counts as empty, needs room for a second copy, and stays until an operator deletes it. If a wrong clock gave the lost
history the higher terms and no leader runs, the group waits until that disk is removed: two old disks and one current disk look the same.

## Tests
`TestReplicaThatMissedOverrideRejoinsByCopying`, `TestDiskFromBeforeRestoreRejoinsByCopying`,
`TestEarlierHistoryWithHigherTermsDoesNotReplaceMajority`.
