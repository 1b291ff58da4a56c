# The throttle started in repeated stalls, and late in an overload

**Found by** an independent test (model-labelled), and the [first measurements](../../log-backpressure.md) of the throttle.

**Cause.** A shard saw only when certifications arrived. A stall of the mirrors and a long round look the same there, so the throttle waited for two long rounds. That was too late for a sudden overload, whose rounds
grow by the factor of the overload, and too early for stalls with one certification between them.

**Fix.** The sequencer says which it is, in two new fields of its replies to shards.

- `TimeSinceOutage` is the time since its leadership began, or since it last had no quorum of mirrors. A failed call counts as an outage too. The earlier rule now needs 5 s without one.
- `BusyTime` was the same, but 0 unless a quorum had responded in the last second ([now narrower](#a-stalled-disk-counted-as-load)). The throttle starts within a round if an entry has waited for 4 s of that time, the last sample had 1.5 times as many new
  entries as certified ones, and the backlog needs over 6 s.

| Option | Outcome |
|---|---|
| Rounds that are bounded by the measured rate of uploads | Not built. A stall, or a mirror with slow disks, would shrink the rounds and with them the capacity. |
| Only `TimeSinceOutage` | A probe is overdue after up to 2.5 s. In the model, a stall of 2 s and a longer one then started the throttle. |
| A mirror responds if its probe does | **On real processes a slow link never started the throttle,** and 20,882 of 24,361 orders timed out. The probes waited behind the uploads, so the overload looked like an outage. The model had passed. |
| **It also responds while a connection has data in flight, and receives acknowledgments** | Chosen. A stopped mirror's kernel acknowledges until its buffer is full, and then nothing is in flight. |
| Starting sooner than after 4 s | Not built. A sequencer whose host withholds its CPU time for 3 s would reject orders that are not late. |

**Results.** Real processes without retries, one run of each version side by side on busy cores, for 70 s with the fault from second 10. The earlier version also [aborted uploads](../mirrors/full-link-counted-as-an-outage.md) on those links.

| Fault | Before: issued, rejected, timed out | After |
|---|---|---|
| Three mirrors stop six times for 7 to 9 s; 100 orders/s | 5,312, 1,593, 0 | 6,905, 0, 0 |
| Each mirror receives 200 kbit/s, with a queue of 20 packets; 250 orders/s with a timeout of 20 s | 4,618, 8,962, 3,910 | 6,269, 10,816, 405 |
| The same with a queue of 1,000 packets | 2,103, 2,799, 12,588 | 3,960, 9,865, 3,665 |

**Open.** The orders of the first 5 s are admitted at the offered rate. In the model the backlog then needs 16 s at three times the log's rate, instead of over 30 s. With the queue of 1,000 packets, which lasts a minute
at that rate, the backlog grew again towards the end of the run.

**Tests.** `TestRepeatedStallsOfTheLogThrottleNoOrder`, `TestSuddenOverloadOfTheLogIsThrottledWithinARound`, `TestSequencerThatReportsOutagesLimitsNoOrder`, `TestRepliesReportTheLastOutageOfTheMirrors`.

## A stalled disk counted as load

**Found by** an independent test of the fix (model-labelled). One stall of the mirrors' or the sequencers' disks could start the throttle, which the fix above had introduced.

**Cause.** A mirror whose `fsync` hangs answers probes, so the stall was `BusyTime`. A short stall before it, or the first small certification after it, was the one severe sample, and its low rate became the limit.

**Fix.** `BusyTime` needs evidence of load: in every sample of the last second, each quorum included a mirror with data in flight. It starts again after over a second without such a sample, which excludes the stall
when its backlog is uploaded.

| Option | Outcome |
|---|---|
| Two severe samples | Not built. Stalls that grow give two, and the second round of an overload is already late. |
| One sample of data in flight | Not built. A distant mirror's probe is in flight for a large share of the time. |
| Any long gap between certifications is an outage | Not built. A log with slow disks would never be throttled. |

**Results.** Real processes without retries, one run each on busy cores.

| Fault | Before: issued, rejected, timed out | After |
|---|---|---|
| Three mirrors' disks stall for 2 s and 20 s; 60 orders/s | 1,237, 763, 0 | 2,000, 0, 0 |
| One stall of 8 or 20 s, stalls of 2 and 12 s, or one of 5 s on the sequencers | The finder saw rejections in most such runs | No rejection |
| Three mirrors stop four times for 7 to 9 s; 100 orders/s | Not run | 4,905, 0, 0 |
| Each mirror receives 200 kbit/s, with a queue of 20 packets; 250 orders/s for 50 s | 4,641, 6,940, 859 | 5,543, 6,235, 662 |

**Cost.** A sudden overload of disks, CPUs or a link behind a proxy is throttled only after two long rounds again.

**Open.** Disk stalls of 7, 8, 9 and 9 s with one certification between them start the throttle by the rule of 5 s: 468 of 2,692 orders were rejected, and 469 before either fix. The mirrors would have to report a pending `fsync` in their probes' responses.

**Tests.** `TestLinkSaturationExcludesProbesAndStalls`, `TestRepliesReportTheLastOutageOfTheMirrors`, `TestKnownIssueSuddenOverloadWithIdleLinksIsThrottledAfterTwoRounds`, `TestKnownIssueRepeatedDiskStallsStartTheThrottle`.
