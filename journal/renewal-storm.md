# The renewal storm on separate machines

## The question
Do 200 provisioned server cores renew 40 million aged certificates at 50,000/s while nodes fail? If not, which rate do they sustain, how many cores does 50,000/s need, and what is the next bottleneck?

One 32-core machine cannot tell. It carries 4,000 to 8,000 renewals/s beside the generator, its packets are nearly free, and its replicas share one page cache. The [rehearsal](storm-rehearsal.md) on 29 cores
measured a whole machine's cost, but with one shard and two frontends. The last attempt at this size [failed](storm-mix.md) from fan-out and cold reads, which neither of them shows.

The smallest cluster that answers it is the 200 server cores themselves, and the generators for 50,000/s:

| Role | Machines x cores | Expected busy cores at 50,000/s |
|---|---|---|
| Frontends | 23 x 5 | 108 |
| 14 shards of 3 replicas | 14 x 4 | 40 |
| Sequencer replicas, readers | 3 x 2, 3 x 2 | 3, 4 |
| WAL archives | 6 x 2 | 7 |
| Mirrors | 5 x 1 | 2 |
| Generators; the monitor and stale clients | 4 x 8 and 19 x 6; 1 x 2 | 110; 1 |

Three of the generators' machines first create the population, before the others exist. I expect the frontends to saturate near 42,000/s. The cluster file therefore lists 9 more, whose machines are added only if a short run shows that.

## The runs on 200 cores
Each row is one run of the storm mix on the population of 40 million. The hosts withheld 13% of the servers' cores on average, and over half of one shard's machine throughout.

| Run | Code | Offered/s | Delivered/s | Within 10 s | What it showed |
|---|---|---|---|---|---|
| 1, 30 s | 6337c7b8 | 50,000 | 25,470 | 43.8% | The frontends were saturated. Their processes got 63 of 115 cores; the tunnel and the host took most of the rest. |
| 2, 30 s | The same | 28,000 | 25,429 | 90.2% | 8% got 503 from a shard. A frontend cost 2,030 µs, against 1,500 on one machine. |
| 3, 360 s with faults | The same, with a warmed page cache | 25,000 | 21,117 | 99.1, 98.9, 84.1, 83.9, 68.9, 60.9% by minute | Single shards [collapsed](shard-overload.md) and did not recover. |
| 4 | Two trials of a fix, swapped under load | 25,000 | | | The queues' lengths and the profiles of that entry |
| 5, 360 s with faults | With those fixes | 25,000 | 22,806 | 87.2% | No shard stayed collapsed. Four generators lost 33 to 57% of their cores to their hosts, and caused most misses. |

The other 19 generators of run 5 had 99.1, 99.1, 95.0, 98.0, 99.2 and 87.7% by minute, and no invalid order. I selected them by their own lag. The third and fourth minutes had the killed shard leader and four transfers for latency,
which put two leaders on one machine. The last had the cut, which stopped deliveries for 9.7 s; orders from 10 s after its end were 99% on time again. In run 1, all 6,395 invalid orders were those of one generator that had no descriptors left.

**Latency is a limit before throughput.** Without any fault the p99 was 9.5 s, against 5 s on one machine. A newOrder took 270 to 300 ms, and 1.5% of the orders are of clients that validate 10 names one after the other.
I guessed that the batch period of 40 ms was the cause, so run 5 alternated it with 20 ms every 30 s. The medians were 2.0 to 2.4 s with both, so the rule stays.

Without load, all nodes were ready within 5 s of a restart with 40 million certificates. In run 5 the killed sequencer replica took 35 s to rejoin, which I did not examine.

## The second question
Two short runs showed that these 200 cores deliver about 25,000/s, and that more frontends alone would not reach 50,000/s, because the shards' machines are then full too. So: does the design reach 50,000/s at all,
with its faults, and on how many cores? Two earlier extrapolations were wrong by a factor of two, and the last cluster for this rate collapsed, so it has to be measured. The machines' sizes are fixed, and
their addresses are in the population, so that takes a second cluster. The first is released after one run with faults at the rate that it sustains.

## The run on 380 cores
30 frontends of 8 cores, 20 shards on machines of 5, and 30 generators ran 99ded51a at 50,000/s for 785 s. **It failed**, with 24.7 million certificates, 10.3 million rejected orders and 51.5% within 10 s.

| Minutes | Delivered/s | Within 10 s | Median peak MiB of a shard replica |
|---|---|---|---|
| 1 to 5 | 36,000 to 39,600 | 56 to 69% | 540 to 660 |
| 6 to 10, after the landmark | 31,300 falling to 26,600 | 47 to 53% | 900 to 1,160 |
| 11 to 13, with the cut | 20,200 to 28,400 | 28 to 56% | 1,200 to 1,270 |

| Cause | Evidence |
|---|---|
| About half of the generators were short of CPU time from the first minute. They are also the sites and the resolvers, so they slowed everyone's validations. | Lags of up to 13 s; 508,000 invalid orders, whose sample was a timeout at a generator. In the last minute they had recovered, and 40% were still rejected, so this is not the whole cause. |
| A change of that day, [a higher compaction threshold](long-running-shards.md#the-higher-threshold-was-a-mistake), made each scan open about 100 sublevels. The landmark's downloads are scans. | 44% of the shards' allocations. A shard cost 1,418 µs, against 914 in run 5. It is reverted. |
| Each of the three shards that I looked at uploaded a second snapshot to its archive during the run, from its leader. | 21% of the allocations |
| Leadership moved for latency in nearly every shard, often to a machine that already had a leader. | 17 of 20 shards rejected new orders after 1.5 s, but only 429,000 in all. |
| A frontend had 15,000 to 16,000 open files of 20,000, a limit that also allows only 5,000 validations at once. Slow sites occupy those. | 242,000 new connections were reset, and the first rejection was for too many validations. |

The rejections were not counted by reason, so I could not separate these shares, and did not repeat the run after the revert. Of 5.5 million attempted downloads of a landmark-relative certificate, 3.9 million succeeded.

The history check was complete for the first time at this size: 5.5 GB from 30 generators and 5 mirrors, 27.2 million entries and 8 copies, in 7 minutes. Only `latency` failed.

## Mistakes
- I started the larger run without a short one, to keep the population whole. Thirty seconds would have shown that the generators could not offer the load.
- I put a tuning change into it that had been measured for 3 minutes, and without scans.
- My script could not restart a mirror's recording proxy, which cost 3 minutes of the first cluster.

Both clusters together took 526 core-hours.

## What to try next
1. Repeat the run on machines whose cores are not shared, with resolvers apart from the generators.
2. Let a follower upload the snapshot, or delay it while the leader is busy.
3. Count the leaders on a machine before a transfer for latency.
4. Shorten newOrder's sequence of calls, which decides the p99.
