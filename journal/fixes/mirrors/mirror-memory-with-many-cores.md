# A mirror's memory under large packages grew with its cores

**Symptom.** `TestGreedyClientsFailNoOrder/greedy-mirrors-all` failed once in the whole suite: a mirror peaked at 1,573 MiB, and the limit is 1,536. No order failed.

**Cause.** In a heap profile, 68% was the slices into which a mirror read packages of up to 16 MiB. The heap swung between 134 and 1,230 MiB within seconds, so most of the peak was garbage.
A slice that grows by a quarter allocates five times its final size, and more cores allocate it faster. The listener's budget of 128 MiB counted neither that garbage, nor the memory of an
evicted request that still waited for its share of the CPU, for up to 5 s.

| Build | Cores of a busy machine | Peak MiB |
|---|---|---|
| Before | 3 | 289 |
| Before | 32 | 1,627, 1,868 |
| 72de1a0 | 32 | 2,024 |
| The slice doubles | 32 | 1,306, 1,385 |
| **Pooled chunks of 64 KiB, and an eviction ends the wait** | 32 | 803, 834 |

Doubling lowers the peak, but does not bound it. Entries are now read into chunks from a pool, and each chunk is charged to the connection before it is taken. So packages produce no garbage,
and those in memory are within the budget. Eight of the largest packages allocated 832 MB before; `TestLargePackagesReuseMemory` allows 89. The scenario's other attacks, with over 10,000 connections
to each mirror, run at the same time; I did not divide the remaining peak between them.

A fixed number of chunks, for which uploads wait, was rejected on paper: evicted requests that hold chunks and wait for another could hold all of them.

The same change removed a copy. A full bundle was decompressed into a buffer and cloned, to learn whether its gzip member held exactly 256 entries. Now the entries are read directly, and the member is kept if it
began and ended with them.
