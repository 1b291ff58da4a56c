# Rehearsing the renewal storm

## Problem
The storm is 40 million renewals at 50,000/s on at most 200 provisioned cores. Both earlier series ([storm.md](storm.md), [storm-mix.md](storm-mix.md)) were driven by commands that were typed for the
occasion. They lost checks, started one run too early, killed two sequencers instead of one, and sized the cluster wrongly twice from figures of one machine.

## The procedure
`scripts/storm.py` now has every step, and a test runs it on loopback addresses.

| Choice | Alternative | Why |
|---|---|---|
| Each group is populated by itself, from a shared plan | One process for all | 40 million take 47 GB, and a machine has 32 GiB of disk. Only the certificate keys were random; they now derive from the seed, which also removed the channel from the shards to the sequencer. |
| A few source machines populate before the others exist | Each machine populates its own nodes | The sequencer's part alone takes 20 minutes or more, during which 300 cores would wait. |
| A shared file passes from each holder to the next | All fetch from the source | The sources send 47 GB instead of about 170. |
| All machines ask who leads 1 s before a kill | Each asks when it kills | That is how two sequencers were killed. |

## The question for separate machines
One 32-core machine gives 2,451 µs per renewal, which is 123 cores at 50,000/s. It cannot show:

1. **What a renewal costs a whole machine** when its packets cross real links: the kernel, the virtual network, and less batching. That decides whether 200 cores can suffice, how to divide them,
   and whether packets or instructions are the next thing to save.
2. Whether the procedure works there: the copying rate, the free disk space, and the checks behind distant mirrors.
3. Whether the storm's faults, with mirrors 10 to 160 ms away, keep 99% within 10 s when frontends have a few cores each.

The smallest cluster for that has 29 cores: 2 frontends of 4, so that one can be killed; one shard and the sequencer on 3 machines of 2, so that the shard has a rate near that of one of the storm's; an archive, a reader
and 5 mirrors of 1; and 2 generators of 4.

## Results
The build was 002ea67f, with 1.5 million certificates, on virtual AMD EPYC machines with IFMA. Each figure is one run. The cluster was held for 20 minutes, which took 9.4 core-hours.
The host withheld up to 1.2 of the 4 cores of one frontend and one generator, which limited the second run.

| Offered/s | Delivered/s | p99, s | Per renewal, µs: frontends | Shard | Others | All processes | All machines |
|---|---|---|---|---|---|---|---|
| 1,700 | 1,655 | 6.4 | 1,534 | 774 | 346 | 2,654 | 4,190 |
| 2,700 | 2,543 | 12.0 | 1,591 | 767 | 267 | 2,624 | 3,650 |

**Packets are a third of a frontend machine's cost.** A renewal has 27 in each direction, validation and DNS included, and the virtual network takes about 16 µs for each. At 3.65 ms for each renewal,
50,000/s need 183 busy cores, so 200 leave nothing for faults.

**I had expected the shard's cost to fall with its rate**, because on one machine it is dominated by the cost of each Raft entry. It did not: the leader took 450 µs at both rates, of which 165 on its event loop
and 130 in cold reads. So one shard carries at most 6,000/s, and the cost of each command matters as much as that of each entry.

With 1,800/s for 300 s, each killed node returned after 10 s:

| Minute | Fault | Within 10 s | Longest gap in deliveries |
|---|---|---|---|
| 1 | The sequencer's leader is killed; a landmark | 99.77% | under 1 s |
| 2 | The shard's leader | 99.77% | 1.0 s |
| 3 | One of the two frontends | 99.94% | under 1 s |
| 4 | The archive | 99.80% | 1.8 s |
| 5 | The three nearest mirrors are cut off for 10 s | 80.7% | **15.3 s** |

The cut showed two faults that no scenario on one machine had shown:

- The requests to the mirrors that were in flight stayed in TCP's retransmission backoff until their timeout of 15 s, although a probe had reached the mirrors 5 s earlier.
- `Retry-After` had grown so early that orders finished up to 17 s after the log's return, and 1,865 reached their timeout of 30 s.

Both are fixed ([mirrors](fixes/mirrors/mirror-path-outage.md), [polls](work-during-an-outage.md)), and were measured again only on one machine.

The check of all 776,801 leaves and three runs passed, with the second run excused from `latency`, except for `copies-agree`. That was my script: it stopped the recording proxies while the slow mirror still lagged, so
that mirror never got its last checkpoint. With its proxy restarted, it passed after 8 s. The script now stops them after the copies agree. A second run also failed on the first one's history file.
60,000 stale clients refreshed without a failure, and the monitor reported nothing.

## For the full storm

| Measured | So, for 40 million |
|---|---|
| A source of 4 cores populates the sequencer at 30,000/s, and one shard at 17,000/s | 22 minutes, with two more sources for the shards |
| A machine fetches about 100 MB/s | 3 minutes for a sequencer replica, and 2 for a shard machine |
| The archive of 1.1 GB was complete after 27 s | About 6 minutes for the sequencer's |
| A machine has 24 GB free. A replica stores 0.76 KB for each aged certificate and about 1.2 KB for each renewal, Raft log included. | At least 12 shard machines, sequencer replicas on machines of their own, and 6 archives |
| A generator's machine spends 1.9 to 2.5 ms on a renewal | 16 generators of 8 cores |
| A process can open 20,000 files | That limits each frontend's and generator's connections during the cut |
