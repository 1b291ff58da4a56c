# An impaired leader kept leading

## Problem
Raft replaces a leader only when its followers miss it. Independent checks (model-labelled) cut the sequencer's leader off from 3 mirrors, and a
shard's leader from the sequencers or the frontends: nothing was issued while the fault lasted, although a follower would have succeeded. With
1.3 s per fsync, a leader stayed below the limit of 1.5 s for one write, and none of 20 orders finished within 10 s.

## Options
| Option | Outcome |
|---|---|
| A leader that makes no progress hands over blindly, with a backoff | Not built. With 3 dead mirrors it cannot tell that nobody is better, so few changes in 10 minutes and a handover within 5 s exclude each other. |
| Followers count the requests that they refuse | Not built. It finds a leader without frontends, but that replica learns nothing as a follower, so the placement rule would hand back to it. |
| **Every replica measures the same things, and the leader compares** | Chosen. Equal faults give equal values and so no handover. The placement rule uses the same comparison. |

Clients probe the replicas, not the reverse, because a firewall may block one direction only.

## What failed
- A moving average of write times decayed too slowly at 4 writes a second: one write of 500 ms caused a handover. The mean of the
  last 3 ticks with writes does not.
- If leading is what makes a replica slow, every handover looks useful. A backoff per replica would allow three times as many, so the
  count travels with the leader's messages.
- Probing twice a second was not free in an idle cluster, so an idle group probes every 3 s.

## Cost
Each frontend, reader and shard replica probes every replica of the groups that it calls, and every sequencer replica probes every mirror. A leader
whose probes succeed while its uploads fail stays, because no follower knows whether its own uploads would succeed.

## Tests
`TestLeaderTransfersOnceToAMoreEligibleFollower`, `TestLeaderStaysIfNoFollowerIsMoreEligible`, `TestTransfersBackOffIfEveryLeaderIsSlow`,
`TestIssuanceContinuesWhileOnlyALeaderIsImpaired`.
