# What the redesigns gain together

One comparison of 27178a7 with the second release, on 10 million certificates. [earlier-figures.md](earlier-figures.md#the-renewal-storm) had its three alternating runs. The medians, in µs per certificate:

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

All runs of that comparison:

| Version | Population | CPU per certificate, µs | Frontends | Shards | Readers | Others | p50, s | p99, s | Peak MiB of a node |
|---|---|---|---|---|---|---|---|---|---|
| 27178a7 | 10 million | 2,485, 2,311, 2,451 | 1,597 | 587 | 55 | 212 | 0.67 | 4.6, 4.6, 4.7 | 698 |
| 27178a7 | 100,000 | 3,016, 2,265, 2,326 | | | | | 0.68 | **12% missed**, 4.6, 4.6 | 867 |
| 72de1a0 | 10 million | 3,981, 3,826, 4,114 | 2,200 | 946 | 665 | 136 | 1.04 | 5.7, 5.6, 5.6 | 940 |
| 27178a7 | None: new pooled orders | 1,486, 1,340, 1,253 | | | | | 0.34 | 0.51, 0.44, 0.47 | 572 |
| 72de1a0 | The same | 1,303, 1,219, 1,301 | | | | | 0.45 | 0.64, 0.63, 0.62 | 549 |

## After the work on those leads

782cc01 has [cheaper entries](raft-entry-cost.md), [direct reads](shard-point-reads.md), a [longer period in a storm](order-calls.md), and the audit trail. The same comparison met a contended host. Each pair is one round:

| Withheld CPU seconds: 72de1a0, 782cc01 | A renewal, µs | Ratio | A pooled order, µs | Ratio |
|---|---|---|---|---|
| 160, 14 | 4,923 (overloaded), 2,194 | 0.45 | 1,407, 1,330 | 0.95 |
| 502, 93 | 6,033 (overloaded), 2,451 | 0.41 | 1,769, 1,482 | 0.84 |
| 73, 68 | 4,252, 2,604 | 0.61 | 1,449, 1,463 | 1.01 |

The ratio of the medians is 0.498, which would meet the target, but it only shows that an overloaded server wastes CPU time. The quietest run, against the 3,981 above from another machine, gives 0.55.
The p99 rose from 4.6 to 5.2 s or more, of which the longer period explains 0.35 s.
