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

## The second question
Two short runs showed that these 200 cores deliver about 25,000/s, and that more frontends alone would not reach 50,000/s, because the shards' machines are then full too. So: does the design reach 50,000/s at all,
with its faults, and on how many cores? Two earlier extrapolations were wrong by a factor of two, and the last cluster for this rate collapsed, so it has to be measured. The machines' sizes are fixed, and
their addresses are in the population, so that takes a second cluster. The first is released after one run with faults at the rate that it sustains.
