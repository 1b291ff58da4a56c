# What the redesigns gain together

One comparison of 27178a7 with the second release, on 10 million certificates. [docs/performance.md](../docs/performance.md#the-renewal-storm) had its three alternating runs. The medians, in µs per certificate:

| Part | 72de1a0 | 27178a7 | Budget |
|---|---|---|---|
| Frontends | 2,200 | 1,597 | 1,400 |
| Shards | 946 | 587 | 350 |
| Readers | 665 | 55 | 60 |
| Sequencer, mirrors, archive | 136 | 212 | 150 |
| **A renewal** | **3,981** | **2,451 (0.62)** | 0.5 |
| **A pooled order** | **1,301** | **1,340 (1.03)** | 0.65 |

**Wrong guess.** Adding up the gains of the single changes gave about 2,000. Each was measured against its own parent, and some spent what others had saved: the shards were at 430 to 500 with
[their new store](shard-store.md) alone, on 2 million certificates and with the old Raft linger. The [batch period](batch-period.md) of 10 ms and [shorter rounds](pipelined-rounds.md) then bought latency with more Raft entries,
each of which costs its group and the archive 3 to 5 ms. That is the likely reason why pooled orders gained no CPU time, while their p99 fell from 0.63 to 0.47 s. It was not isolated.

Runs of 8 s on 100,000 certificates had given 2,109 to 2,189 on another such machine. Here that population gave 2,265 and 2,326, so most of the difference is the machine or the length of the run, and not the age of the data.
A third run on it missed 12% of its orders while the host withheld CPU time. On a starved machine the socket loop also delivered less than the runtime's poller, so that run may show a weakness and not only noise.

The next leads are the fixed cost of a Raft entry, and the 10 calls to shards that an order makes in sequence. Both also decide the pooled p99.
