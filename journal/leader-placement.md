# Spreading leaders, and slow peers

## Problem

In the [storm](storm.md), one machine led 3 or 4 shards and limited the cluster. One sequencer follower repeatedly lost its
leader, and deliveries stayed near zero for 5 s after an election of 0.85 s.

## Placement

Only the last option was built.

| Option | Verdict |
|---|---|
| A shorter election timeout for one replica | Acts only at elections, so a restarted machine never leads again. |
| A balancer that reads every group's status | One more role, whose decisions can oscillate. |
| Replica `shard mod 3` | Depends on the order of hosts: the shards `abc`, `cab` and `bca` would all be led on `a`. |
| **A greedy choice by host, from the cluster file** | Needs no communication, and appending a shard changes no earlier choice. It is not optimal for every layout, and does not see that two names are one machine. |

The preferred replica announces itself, and a preferred leader never hands over, so different versions of the cluster file cannot
make the leadership alternate. The leader judges by the applied index, not the match index, because a new leader serves only
after its backlog. Without the doubling delay, a replica that stalls whenever it leads got 84 handovers in 10 simulated minutes;
with it, at most 12. Without the check of its lag, each attempt to hand over to a slow disk blocked commands for 0.8 s.

On real processes at 300 orders/s, one shard, and a load average of about 50, two handovers took 13 and 9 ms from the decision to
the new leader. The longest gap between deliveries was 0.28 and 0.30 s in those runs, and 0.30 and 0.29 s in two runs without one.
The gain in capacity on separate machines was not measured.

## Slow peers

[library-review.md](library-review.md) has the faults. Three could explain the storm, but it was not repeated:

- A call to a machine that had vanished failed only after gRPC's 5 s, if its send buffer was full.
- A follower with an apply backlog could win the election.
- Heartbeats shared a stream with up to 16 MiB of appends in one frame, and a frame that took over 1.2 s ended the connection.

Smaller frames would still leave heartbeats behind the socket's buffer, so appends got a connection of their own.

A replica with a blocked event loop could have stopped answering probes instead of refusing calls. Every caller would then
reconnect with a TLS handshake, on a machine that is already in trouble. The test for a stall is that no callback completes, not that
one waits long: failing all calls of a merely overloaded leader would double its load.
