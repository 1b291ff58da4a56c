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
