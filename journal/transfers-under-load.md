# Load moved leaders

## Problem

In [the storm](storm-table-1.md) leadership moved 146 times without a fault: 53 times for reachability, nearly always because one client of 30 or 93 was missing, 49 times for latency, and 44 times back to the preferred replica.
Each transfer ended the commands that were committed but not yet applied with an unknown outcome.

## Causes and changes

| Cause | Change |
|---|---|
| A log write was timed until its completion ran on the event loop. A busy leader had 210 to 380 ms, and its followers 7 to 66. | `Loop.GoMeasured` times the write in its worker. The age of a write in progress counts only until the tick was due. |
| One missing client counted as much as a partition, and 45 ms as much as a second. | The delay is inversely proportional to the difference, below half of the clients or 200 ms: 8 s for one client of 30, and 6 s for 50 ms. |
| Raft changed the leader while entries waited for the archive, and rejected proposals meanwhile. | The leader first completes what it has proposed, for up to 3 ticks. Later requests wait. They are redirected without an effect, or served if the transfer fails. A stalled disk skips this. |

In the simulation, a leader whose loop adds 200 ms lost its role twice in a minute, and now keeps it (`TestBusyEventLoopCausesNoTransfer`). The tests of slow disks, slow links and partitions keep their limit of 4.5 s.
In a run of 360 s on separate machines, with three shards at 3,250 renewals/s each, no leader moved without a fault during the load, except back to a restarted preferred replica. That run had 5 frontends and no overload.

## Options that lost, on paper

| Option | Why not |
|---|---|
| Ignore a difference below a tenth of the clients | A frontend that is cut off from one leader would fail that shard's orders for as long as the cut lasts. |
| The least write time of a tick instead of the mean | It misses a disk that stalls every second write. |
| Let leases outlast the term | They are times on the leader's monotonic clock. A finalization that meets a new term gets a reply that makes its frontend send it again. |

## Costs

One frontend of 30 that cannot reach a leader now fails that shard's calls for about 9.5 s instead of 2.5. A transfer takes up to 0.3 s longer. Callers still repeat their calls until the new leader serves, with a pause of 100 ms between passes.
