# Which history outranks which

## Problem
Terms and generations come from the wall clock, and a group makes them before it has compared its state with any other node. So one start on empty disks
outranked intact disks, a backup and a returning archive, and one clock that was ahead outranked a later recovery.

## A history that has acknowledged nothing
| Option | Outcome |
|---|---|
| Do not start a history before the check | The check and the halt are Raft commands, so they need a leader and a term. |
| Write the generation, and mark it as unchecked in the head | The empty state would still replace a returning archive, and a new format would be needed. Rejected on paper. |
| A returning disk waits, and its override wins | The running empty group learns the override's number from the first vote request, applies it, and is then final. Rejected on paper. |
| **Record the start of the first unchecked history in the applied record; start no generation; give way by itself** | Chosen. |

The record is a position, not a term, because the lineage forgets starts. Earlier records decode as checked. Only applied entries of the other disk count: an
uncommitted tail of a replica is normal, and would have made an intact group set its disks aside.

## Clocks
| Option | Outcome |
|---|---|
| Wait for a confirmed clock without limit | A part of a cluster could not even report its loss. |
| The median of the replicas' clocks | Two replicas with one time source would still decide. |
| Never use the clock | A restore without its archive would get a lower generation than the archive that it has lost. |
| **Wait 2 s, then start without the clock, and start another history once it is confirmed** | Chosen. An override fails instead. |

Clocks that are all wrong confirm each other. For them, a history with a later override wins against one that does not know it, whatever their terms are.

## What remains
- Two recoveries that do not know each other are still ordered by their confirmed clocks.
- A snapshot of a running replica may have acknowledged entries in its log only. An unchecked group on *old* disks that already have the snapshot's flushed state does not give way to it.
- A group whose check waits for a dead node, or that has halted, starts no generation meanwhile. If its archive is lost then, it has no backup until it serves again.
