# The storm on separate machines

## Problem
Everything before this ran on one shared machine. The targets were 50,000 certificates/s for 800 s with a p99 of 2 s on
160 cores, 100,000/s for 2 minutes, a run with 1,000 machines, and power loss and partitions with the check passing.
The first series of runs met only the last; [the second](#the-second-series) met most. All are single runs on noisy virtual machines.

## The machines
- Traffic passes through a tunnel in user space. At 3,000 certificates/s an 8-core frontend used 4.4 cores and the tunnel
  1.3. One tunnel process stayed at 0.8 to 0.9 cores from 2,000/s on, so it probably limits a machine before the frontend does.
- The tunnel interface's queue of 2,000 packets dropped 0.2 to 0.4% of a frontend's packets, and a lost SYN costs 1 s. From
  attempt 3 on it was 10,000, which dropped none.
- The first use of a page of memory costs about 16 µs, so most machines touched part of their memory before a run.
- Transparent huge pages and `GOGC=300` made no measurable difference: 381 to 403% CPU, against 404% for the control.

## Attempts at 50,000/s
Mirrors were 10 to 160 ms away, and one was limited to 10 Mbit/s.

| | Change | p50 | p99 | Outcome |
|---|---|---|---|---|
| 1 | 20 frontends, 8 shards on 6 machines, 16 generators that also serve DNS; 15 s | 1.47 s | 2.73 s | No miss; 97.7 cores used |
| 2 | 24 frontends, 6 shards, sequencer on the shards' machines; 20 s, one generator's figures | 1.52 s | 3.29 s | Worse |
| 3 | 22 frontends, 8 shards, longer packet queue, adaptive `GOMAXPROCS`; 15 s | 1.4-2.0 s | 2.4-4.6 s | 69 invalid orders: generators that finished first took their DNS servers with them |
| 4 | 24 frontends, 30 generators, separate resolvers, a million accounts | 1.4-2.8 s | 2.0-4.9 s | Stopped after 2 minutes |
| 5 | Fixed `GOMAXPROCS`, 12 shards on 12 machines, 5 readers | 1.2 s | 2.3-2.9 s | After the sequencer leader's kill, p99 stayed at 5 to 8 s; stopped |
| 6 | Least-request balancing in the generator | 1.15 s | 2.08 s | Figures before the first kill. Held for 600 s, then collapsed |

In attempt 4 the adaptive limit held frontends at 4 threads and shard leaders at 2, and one machine led 4 shards. An explicit
`GOMAXPROCS` now stays fixed. Attempt 5 changed three things at once, so the gain of that alone is not known.

In attempt 5 the frontends received between 750 and 3,600 orders/s, and the slow machines the most. The generator kept idle
connections in one stack, where those of the frontend that answered last lay on top. It now keeps a stack per frontend, and
gives each order to the less busy of two. I first blamed the tail on the generators' CPU and on packet loss; removing both
left it at 2.3 s or more.

Mean request times in attempt 4 were 0.15 s for newOrder, 0.10 for the authorization, 0.12 to 0.19 for the challenge, 0.75 for
finalize and 0.07 for the download. A round takes 0.3 s, of which three round trips to the third mirror are 0.24.

In attempt 6 (servers at aee06ac) the election after the sequencer leader's kill took 0.85 s, but deliveries stayed near zero for 5 s, and latency
took 45 s to recover. I did not find the cause of the 5 s; 102 machines were joining the network at the time. From about 590 s
one sequencer follower repeatedly lost its leader, deliveries stalled at 606 s, and the cluster never recovered. The first attempt
at 100,000/s ran on other machines of the same network at that time and may have caused the stall. Running both at once was a
mistake, but the failure to recover is the product's. The log begins with 230,425 entries of a false start, which the check skips.
The storm's collapse was not profiled, so it may instead be one overloaded shard, as at 100,000/s below. Six generators' checks,
which read the two most distant mirrors, had not finished after 8 minutes and were abandoned.

## The collapse after a stall
The smallest cluster has 2 frontends of 4 cores and a capacity of 3,700/s. It was offered 2,965/s by retrying clients, at
most 45,000 at once, with a timeout of 8 s per request and 60 s per order.

| Fault | Gate | Certificates/s over the run | Connections per certificate |
|---|---|---|---|
| 20 s of partitions, then two power losses; 170 s | as committed | 1,307 | 3.45 |
| All sequencer replicas paused for 10 s; 70 s | as committed | 1,379 | 4.23 |
| The same | 1 handshake per request, at least 1 per CPU and tick | 1,755 | 3.04 |

None recovered while the load lasted. Handshakes took 38% of the frontends' CPU and request handlers 19%, and fewer than 200
orders per run ended in a refusal. The likely mechanism: the waiting clients outnumber the connections that the frontends keep,
so clients with accepted orders lose theirs and wait for a handshake among the new ones. The smaller handshake budget is no
cure and was not committed. [admission-control.md](admission-control.md#the-collapse-after-a-stall) has the causes and the fix.

## Attempts at 100,000/s
| Cluster | Result |
|---|---|
| 45 frontends, 16 shards on 12 machines, 30 generators | About 97,000/s for 45 s, then one shard fell behind and changed its leader; 78,314/s over 120 s |
| 56 frontends, 24 shards on 24 machines, 60 generators | Whole seconds without deliveries from 39 s on, then the collapse; 66,583/s at the 57 generators that were read, of 95,996 offered, and 191 orders invalid, the first by a failed DNS lookup |

More frontends and shards mean fewer messages per link. A shard's leader used 1.0 to 1.2 cores whether it had 4,200 or 6,400
orders/s. The run with 1,000 machines was dropped: their start takes over 10 minutes, which the repeated storms had used.

## Power loss and partitions
Both runs had the smallest cluster at 80% of its capacity, mirrors 80 ms away, and 1% wrong challenge responses.

| Commit | Faults | Leaves | Check | Within 10 s |
|---|---|---|---|---|
| 85388f6 | Power loss of each sequencer machine, two shard machines, all sequencers, all shards, all mirrors and all nodes; two-way and one-way partitions; 3 mirrors cut off | 854,157 | Passed; only 3 copies were read, too few to test that a quorum stores each certificate | 82% |
| bf8a349 | Two-way and one-way partitions of each replica; power loss of the sequencer group, then of all nodes | 382,345 | Passed, with all 7 copies | 34% |

Neither run tested the promises on latency and on an outage of the mirrors. In the first, the loss of one replica stopped
deliveries for at most 1.4 s, and the power loss of all nodes for 8.6 s. The second is the first row of the collapse above.

## Fuzzing
All 51 targets at 85388f6 ran with one worker for 10 minutes or until they failed. `FuzzApply` found a panic of the sequencer
when its leader's clock is before 1970, which is fixed. `FuzzFindLink` failed on a malformed header that the test itself built.

## The second series
It followed the fixes in [admission-control.md](admission-control.md), [shard-state.md](shard-state.md),
[sequencer-failover.md](sequencer-failover.md), [leader-placement.md](leader-placement.md) and [frontend-speed.md](frontend-speed.md), and the
lists of rate limit charges. They were not measured separately on these machines. The cores used at 50,000/s fell from 117 to 67.

| Run | Commit | Result |
|---|---|---|
| 1,000 machines, 30,000/s | a81c48a | No miss; p99 2.65 s, with a peak every 10 s. Afterwards 500 generators read old orders at once, which blocked shard loops for over 1 s; no generator finished that. The check covered 8 generators. |
| Trial of the storm, 25 s | 5a332ae | p99 1.96 s |
| The same with a fixed `GOMAXPROCS`, 15 s | 5a332ae | p99 2.4 s and 6% more CPU time, so the default was kept |
| The storm | 5a332ae | No miss; p99 2.44 s |
| 101,000/s | aa9c376 | 102,174/s; p99 9.2 s, and deliveries between 7,000 and 217,000 per second |
| Landmark downloads, 34 frontends | aa9c376 | Collapse: 38,517/s. Rounds took 1.3 to 2 s before any landmark. |
| The same, 30 frontends | 51d5191 | Collapse from the first landmark on: 33,946/s |
| The storm for 240 s | 51d5191 | Two sequencers killed; recovery in 50 s; complete check |
| Landmark downloads, 30 frontends | 046dc96 | No miss; p99 2.33 s ([landmark-downloads.md](landmark-downloads.md)) |

**The recording proxy** had one connection pool per mirror, which undid the CA's separate upload connection on the distant hop. A
monitor that read through it made that worse: on a small cluster with all mirrors 80 ms away, a round took 0.21 s, 0.41 s with the
monitor, and 0.30 s once uploads had their own pool. That fits the first landmark collapse. The storm and the run at 101,000/s also
had the shared pool, so it may have caused part of their latency. Deleting gigabytes just before a run is another suspect.

My mistakes, which cost about 60 core-hours:

- I queued the removal of the storm's logs behind a wait that timed out, so 15 of 24 checks were lost. Three generators each
  read 5.7 GB from a mirror of 1 core, which was not done after 6 minutes. One per mirror, and the others on the readers, took about a minute for 11 million leaves.
- One landmark run never started, because its start time was too early.
- The script that kills the sequencer's leader ran on each machine by its own clock. One was 0.9 s late, had been elected by then,
  and killed itself too. That made the better test: the same stall had never ended in the first series.

The run of 240 s read 20,000 orders per generator again instead of 100,000, to save two minutes. No budget was left to repeat the
800 s on the final code. Since 5a332ae the gate grows faster after a pause, and downloads are read off a shard's loop.

Polls of old orders were [then](fixes/overload/old-order-polls.md) still read on the loop. 17,000 of them a second, for random orders of the storm, blocked one shard's loop for
over a second three times, and each time the callers moved to another replica.
