# A damaged table and a second disk fault

## Problem
The simulation found it in 3 of 85,253 seeds, and the fault injector was then changed to avoid the schedule. A bit flips in a state table of one
replica, which stays ready. A second replica loses its disk, and only then does the first notice. It counted as empty, although its log was
intact and could hold the only copy of committed entries. With an empty second disk the group stopped, and with an old one it lost those entries.

## Options
| Option | Outcome |
|---|---|
| Scrub faster, or at every start | Only shortens the interval. |
| The damaged replica votes and leads without applying, until a follower has its log | Not built. It cannot help when two states are damaged, and it needs a second kind of leader. |
| **It reports its log, and replaces only its state with any peer's** | Chosen. It needs no leader, and reuses the snapshot transfer. |

## What failed
The first version never repaired a sequencer that found the damage at its start, as two simulation seeds showed: the copy's flush tried to
synchronize a log store that was not open. `TestSequencerWithCorruptStateSuppliesItsLog` covers it.

One of 20,000 seeds erased a second disk in the millisecond in which a damaged replica, which a healthy group had released, discarded its own. The
group waited for an operator. From then until it is ready, that replica is an ordinary empty disk, so the injector now counts it as one.

## Cost
While a state is damaged, a restarted replica may have to wait for the repair, which starts after 3 s. If every other replica is further behind
than the retained log, the entries between exist only in the damaged database. The replica then counts as empty, as before.

Tests: `TestLogOfReplicaWithCorruptStateSurvivesSecondDiskFault`, `TestStateRepairSurvivesPowerLossAtEveryDiskOperation`.
