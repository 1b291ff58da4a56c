# Measuring the third release

[docs/performance.md](../docs/performance.md) has the results. This entry has the other runs and the mistakes. Each series had a new idle 32-core machine, none with IFMA.

## The restructuring costs nothing measurable

The versions alternated under one generator, on 1 million certificates and without hanging sites. Steal is in parentheses, in seconds.

| µs per certificate | f9a0164a | 8fba403a |
|---|---|---|
| Renewals at 4,000/s | 2,689 (181; 7% late or missed), 2,109 (2), 2,058 (1) | 2,553 (199), 1,975 (0), 2,215 (15) |
| Pooled orders at 5,000/s | 1,547 (103), 1,180 (0), 1,317 (2) | 1,359 (3), 1,164 (1), 1,285 (2) |

The compiler's profile is that of 6337c7b8. It was not recorded again after the tuning that followed.

## Scenarios

- The first series, on a5a88d78, ran into a timeout of 420 s for each round, and lost its criteria's figures. A backlog scenario takes over 4 minutes, not the 2.5 that I had assumed. What remained was pass or fail, and the counts of
  the failed runs, from which the shares in overload are estimated. The criteria that `mirror-backlog` failed twice there, and `flood` once, are not known. `sequencer-backlog` did not finish.
- One run of `sequencer-kills` did not start, because it needs a population of about 1,900 certificates for each certificate/s of capacity. A second `shard-outage` on 10b8e3a4 was cut off by the series' timeout.
- Of the three runs of each backlog scenario, those that failed had their servers at 1.93 and 1.97 of 2 cores.
- In `slow-mirror` the shards cost 569 µs per certificate on a5a88d78, and 533 and 538 µs on 10b8e3a4, with [the changes for long runs](long-running-shards.md). That scenario has two shards, so the 250 to 380 µs of `overload`, with one, do not compare.
- The backlog, overload and greedy scenarios were not repeated on an idle machine after [the longer batch period](batch-period-in-a-backlog.md).

## 8 cores

**Wrong guess.** From [runs of 14 s](eight-cores.md) on a small population I chose 3,400 and 2,000 renewals/s as rates that the two versions would sustain. On 10 million, for 248 s and with all 32 cores in use, both were overloaded.
The ratio of the delivered rates is 1.9, but overload raises both costs, so it is no measurement of the target.

## Endpoints

Several are slower than [on 27178a7](earlier-figures.md#other-endpoints), which ran on another machine: the median of a site's orders list is 16 ms instead of 8.4, and of a revocation 84 to 93 ms instead of 41. The cause was not looked for.
The measured commit had the higher compaction threshold, which may add files to each read.

## The final comparison with the second release

These had a population of 10 million, on the idle machine.

| Workload | Commit | CPU per certificate, µs | Frontends | Shards | Readers | Others | p99, s | Peak MiB of a node |
|---|---|---|---|---|---|---|---|---|
| Renewals | e9c22841 | 2,224, 2,217, 2,118 | 1,547 | 417 | 46 | 206 | 5.1, 5.1, 5.1 | 713 |
| | 72de1a0 | 3,870, 3,987, 3,832 | 2,167 | 893 | 678 | 132 | 5.6, 5.6, 5.5 | 992 |
| Pooled orders | e9c22841 | 1,300, 1,290, 1,163 | 784 | 295 | 37 | 174 | **0.38, 0.38, 0.40** | 565 |
| | 72de1a0 | 1,251, 1,339, 1,286 | 949 | 221 | 21 | 95 | 0.62, 0.64, 0.62 | 548 |
| | `baseline` (f1bdf2c) | 3,261, 3,337, 3,134 | 2,764 | 297 | 34 | 166 | 0.61, 0.62, 0.60 | 463 |

The 3,900 renewals/s use 8.3 to 8.6 cores, so this is not the machine's capacity. Their median latency is 0.77 s, and 2 orders were missed in each run of either version. All nodes were ready within 3.3 s of their start.
One run that began with a cold page cache, without hanging sites, cost 2,380 µs at a p99 of 5.3 s, and was ready as soon.

### On 8 cores

Both versions ran side by side on those populations, once, for 248 s. Each had `--server-cpus` on 8 cores and its generator on 8 more, with `--hang-fraction 0 --order-timeout 10s`.
**Neither sustained its offered rate**, so the rates at which 99% finish within 10 s are lower, and are not known.

| Commit | Offered/s | Delivered/s | Within 10 s | CPU per certificate, µs | Peak MiB of a node |
|---|---|---|---|---|---|
| e9c22841 | 3,400 | 2,901 | **88.0%** | 2,631 | 1,090 |
| 72de1a0 | 2,000 | 1,522 | **79.6%** | 5,095 | 984 |
