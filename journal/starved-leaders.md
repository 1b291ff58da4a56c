# Leaders without CPU time

## Problem

An independent test of the core (model-labelled) paused a shard's leader for 400 ms after each 20 ms. It led for all 35 s beside two healthy followers, and 76% of the orders took at most 10 s.
Since [load no longer counts](transfers-under-load.md), the latency estimate contained no pause of the process. The policy counted ticks instead of time. And after a pause of 400 ms the followers
looked inactive, because the tick ran before their messages were read.

A storm of 50,000 renewals/s showed the other form. A leader's loop uses 0.47 cores at 3,333 orders/s, so it saturates when the host withholds about half of the time.
These are the medians of all 5 s intervals of 15 shard machines with one leader:

| Withheld share | Intervals | New orders/s | Wait for the loop, ms | A read alone, ms | `CreateOrder`, ms |
|---|---|---|---|---|---|
| Under 10% | 1,714 | 3,375 | 2 | 0.05 | 35 |
| 10 to 20% | 177 | 3,374 | 4 | 0.10 | 65 |
| 20 to 30% | 61 | 3,339 | 8 | 0.14 | 105 |
| 30 to 40% | 23 | 3,286 | 28 | 0.21 | 312 |
| 40 to 50% | 5 | 1,838 | 65 | 0.26 | 515 |
| 50 to 60% | 3 | 1,065 | 79 | 0.43 | 673 |

A healthy machine with two leaders had about 120 ms, so a transfer pays from about a third. One such leader moved, because its writes were slow too. Three minutes later it got the leadership back,
since a follower on that host looks healthy, and rejected orders again when the host's next shortage came.

## Design

| Signal | Measurement | Use |
|---|---|---|
| Pause | How late a tick is, less the CPU time of the process since the previous one. A busy loop has none. | Its mean over 1 s is part of the latency, and it counts as elapsed time. One sample is at most 400 ms. |
| Steal | `/proc/stat`, each second while the group is busy. The peak of its mean over 2 s decays over a minute. It does not depend on the role. | A replica with 15 points more than another gets no leadership back, and is the second choice for a transfer. From 25 points, the wait for its loop counts as latency. |

Steal only counts as a difference, so replicas on one machine, or on equally busy hosts, behave as before.

## Results

Real processes on 3 shared CPUs, with 2 shards. Each row is one run, with a fault of 25 s (35 s before the fix).

| Fault of one leader | Orders/s | Transfer after | Within 10 s | Slowest 1% |
|---|---|---|---|---|
| 400 ms paused, 20 ms running, before the fix | 400 | None | 76% | 33.5 s |
| The same, after it | 400 | 2.0 s | 100% | 3.3 s |
| 650 ms, 20 ms | 400 | 3.5 s | 100% | 4.1 s |
| 100 ms, 4 ms | 700 | 3.0 s | 100% | 4.0 s |
| 100 ms, 10 ms | 700 | None | 100% | 4.3 s |
| 100 ms, 20 ms | 400 | None | 100% | 2.5 s |
| One CPU shared with 30 busy processes | 250 | 7.2 s | 100% | 2.0 s |
| None; the CPUs are overloaded for 48 s | 1,300 | None | 85% | 28 s |
| None; they are overloaded for 58 s | 2,500 | None | 12% | Not issued |

A restarted preferred replica led again after 8.6 s. With a mock `/proc/stat` that showed 55% of steal time, it did not within 30 s, and did 69 s after that share fell to 0.
A transfer because of steal time has run only in the simulation, and no real host was tested.

## Options that lost

| Option | Why not |
|---|---|
| The median lateness of three timers off the loop | In the simulation it moved the leader for pauses of 300 ms, but not of 400. It does not subtract the CPU time, and would miss a host's short pauses. |
| A cause of ineligibility (on paper) | It delays elections by a second if both followers are starved, and ignores whether the leader suffers. |
| A latency penalty for steal time (on paper) | With steal on all hosts it would hide slow disks, and no leader would return to its preferred replica. |
| No return to the preferred replica under load (on paper) | That is when two leaders on one machine cost most. |
| Larger batches of `ApplyEvents` (from a profile) | They take under 5% of the loop, most of it for each event. The loop's profile is flat: 40% applies commands, and 25% completes requests. |

## Costs and limits

A replica calls `getrusage` once a tick, and reads `/proc/stat` once a second under load. After a shortage, leadership returns about a minute later.
Pauses of about one tick can fall between the ticks, and then count only once work queues behind them. A CPU quota of one core or more looks like load.

**Tests.** `TestLeaderThatIsMostlyPausedTransfersOnce`, `TestOccasionalPausesCauseNoTransfer`, `TestLeaderStaysUnlessItsHostDelaysIt`, `TestLeadershipAvoidsHostsThatWithholdCPUTime`.
