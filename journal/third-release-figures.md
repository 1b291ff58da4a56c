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
