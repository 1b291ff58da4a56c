# When a leader may suspend the archive

## Problem
One timer decided: 1.8 s of pending or failing calls. It fired for a leader that the archive had just fenced, and for a resumed one whose
connections were dead, so two copies of a group both served. It never fired for calls of 1 s, which stop all orders. The two fixes conflict, because
each further suspension removes the fence between copies.

## A slow archive
| Option | Outcome |
|---|---|
| Suspend at a mean latency, as for an outage | Two copies beside one slow archive both suspend. Rejected on paper. |
| A new kind of entry that takes effect once it is archived | Safe, but changes the log's format and every projection of it. Rejected on paper. |
| **Append an object that has `IsSuspended`, then commit the usual suspension** | Chosen. The append is conditional, so one copy wins. It delays the suspension by one call. |

The loser must not replay that object and serve. A flag in the hard state ("my log ends at a suspended head") was the first plan. Refusing the replay needs no state: the
leader has the group's best log, so it objects only if no disk has the head. A rule by majority would ask for an operator after one old disk beside one lagging follower.

Slowness is the sum of each call's excess over 250 ms, from 0 to 1.5 s, so one stall never suspends, and the same sum gives the hysteresis. An idle group's polls
need no fsync, so they cannot end a suspension: the leader appends empty entries until the sum is 0.

## A paused leader
| Option | Outcome |
|---|---|
| Never suspend after a pause | A stall of all hosts while the archive dies would stop the CA until an operator acts. Rejected on paper. |
| Reset both connections when one times out | Covers the node only, and not a slow archive. |
| **Wait 15 s for a comparison** | Chosen. It outlasts a bucket's timeout of 10 s on a dead connection. A bucket's client closes its idle connections after a failure, so one timeout suffices. |

Finding the head is now two calls. A listing that succeeds proves that the store responds, so the read on the second, dead connection no longer counts as an outage.

## What remains
- Two copies that both get no response within 1.8 s both suspend. So does a copy that starts from disks of a suspended group whose originals were not paused.
- A pause that neither clock shows leaves only the 1.8 s, of which a dead connection takes 1.4 s.
- If the copy that has won a suspension is discarded before the archive has caught up, its last commands are lost. The other side then waits for an operator.
  With a latency of 0.7 s on real processes, the copies suspended, were stopped, and an override on the originals lost 28 accounts. No rule can keep such an archive complete and also serve orders in time.

## Orders beside a slow fsync
One order a second, on a busy machine. All 20 orders of each run finished within 10 s.

| fsync | Median | Archive |
|---|---|---|
| 0.1 s | 1.0 s | complete |
| 0.3 s | 2.9 s | suspended after about half of the run |
| 0.5, 1 and 2.5 s | 0.1 s | suspended |

With 100 orders at intervals of 0.3 s, from 4 s after each slowdown, all finished within 10 s too. `mtca status` named the slow archive from 0.3 s on.
