# Leaders that hand over

## Problem
Raft replaces a leader only when its followers miss it. `mtca-sim chaos --scenario impaired-leaders --volumes` on 58bd425, at 100
orders/s: no leader handed over in 9 faults of 20 s. Deliveries stopped for up to 21 s, and 56% of orders finished within 10 s.

## Options
| Option | Outcome |
|---|---|
| A leader that makes no progress hands over blindly, with a backoff | Not built. With 3 dead mirrors it cannot tell that nobody is better, so few changes in 10 minutes and a handover within 5 s exclude each other. |
| Followers count the requests that they refuse | Not built. It finds a leader without frontends, but that replica learns nothing as a follower, so the placement rule would hand back to it. |
| **Every replica measures the same things, and the leader compares** | Chosen. Equal faults give equal values and so no handover. The placement rule uses the same comparison. |

Clients probe the replicas, not the reverse, because a firewall may block one direction only. A mirror is probed at its submission
prefix, because its monitoring prefix may be a cache.

## Results
One run at 200 orders/s, on a machine at load average 75, with 2 s as the delay for latency (now 1.5 s):

| Fault | Handover after, s |
|---|---|
| Sequencer's leader without 3 mirrors; without the shard; without the readers | 3.0; 2.5; 2.4 |
| Shard's leader without the sequencer; without the frontends | 2.5; 2.4 |
| Delay of 200 ms: sequencer; shard | 4.0; 4.3 |
| Limited disk: sequencer; shard | 2.7; 2.5 |

Each fault cost one term. The longest gap between deliveries was 3.5 s, and every order finished within 10 s.

## What failed
- A moving average of write times decayed too slowly at 4 writes a second: one write of 500 ms caused a handover. The mean of the
  last 3 ticks with writes does not.
- If leading is what makes a replica slow, every handover looks useful. A backoff per replica would allow three times as many, so the
  count travels with the leader's messages. In virtual time such a group changes its leader 4 times in 10 minutes with a factor of 8, and 5 times
  with a factor of 4. At first every handover counted with the factor of 8, so a slow leader stayed for 96 s after two handovers for
  reachability. Those now count with a factor of 2.
- I guessed that probing the mirrors twice a second would be free. Idle clusters of 18 nodes, run side by side on a busy machine, in cores:

| Version | It | 58bd425 beside it |
|---|---|---|
| Only mirror probes, every 0.5 s | 0.227 | 0.202 |
| All probes, every 3 s while idle, with the comparison of clocks | 0.149 | 0.142 |
| The same, with half the heartbeats while idle | 0.138 | 0.142 |

## Not covered
A leader whose probes succeed while its uploads fail stays, because no follower knows whether its own uploads would succeed.
