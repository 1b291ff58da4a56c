# A growing heap stalled frontends on busy hosts

## How it showed
In [two runs on separate machines](../../storm-table-2.md#what-it-shows), single frontends delivered almost nothing for 10 to 15 s, and rejected steps of admitted orders. That was put down to
[withheld CPU time](../../severe-cpu-shortage.md), but it left their system time unexplained. A second reading of the samples (model-labelled) found that the withheld time alone did no harm:
with 45 to 55% of it, a frontend served 1,400 to 1,900 orders/s for minutes without a rejection.

These are all intervals of 5 s of the five frontends. *Excess* is the system time beyond 0.29 times the user time.

| The host withheld over 30% | Memory grew by over 20 MiB | Intervals | Mean excess, s | Largest |
|---|---|---|---|---|
| No | No | 384 | -0.65 | 0.45 |
| No | Yes | 56 | -0.54 | 0.28 |
| Yes | No | 63 | 0.13 | 8.57 |
| Yes | Yes | 17 | **3.70** | 12.86 |

In the longest stall the frontend gained 110, 118, 100 and 154 MiB in four intervals. The second had no user time at all, and 2.6 cores of system time. The other frontends gained up to 291 MiB in one interval, without any excess.
One stall, at the start of a run, gained only 15 and 29 MiB, and is not explained by growth.

## Cause
This is inferred; no kernel profile of a stall exists. The guests report free pages to their host, which must back each page again at its first use. On a busy host that took about 100 ms for a MiB, against under 2 ms on a calm one.
A backlog raises the live heap, and the collector's goal by twice as much. Once the free pages are used up, *every* allocation needs new memory until that goal is reached: 400 MiB at 22 MiB/s take 18 s. The stall adds to the backlog.

## Reproduction
A patched build registered the frontend's heap with `userfaultfd`, and a thread spent 400 µs of system time on each missing page, which is at most 10 MiB/s. That is harsher than a host, because it also applies to pages that the runtime has
just released. One frontend on 3 cores of a busy machine got 750 renewals/s without retries. The pages were slow for 30 s, and three mirrors were paused for 4 s at the start. Each row is one run of 42 s.

| Version | Within 10 s | Requests without a response for 8 s | Memory, MiB |
|---|---|---|---|
| 5619172e, which had the same user and system time as on separate machines | 38.8% | 4,981 | 496 to 720 |
| A memory limit at the present size | 49.4% | 1,624 | 502 to 373 |
| A lower `GOGC`, from the present size | 90.0% | 7 | 501 to 564 to 481 |
| **A lower `GOGC`, from the largest size since growth became slow** | **99.99%** | 0 | 500 to 392 |
| The same without slow pages, in a shorter run | 100% | 0 | 502 to 625 |

All rows but the first also have the [changes of admission](../../severe-cpu-shortage.md). Near a memory limit the runtime releases pages and then touches others, so that variant kept faulting while the process shrank.

## Fix
`tuning.PaceHeapGrowth` samples the process every 200 ms. If its memory has grown, and its system time exceeds both its user time and a quarter of a core, it sets the collector's percentage for 5 s so that the garbage fits
into the free memory. The heap may always grow by a quarter of the used memory. The test is `TestHeapGrowthPausesOnlyWhileNewMemoryIsSlow`.

## Cost
While growth is paused, the frontend collected up to 0.8 times a second instead of 0.3. In the run without slow pages it never paused, but it did in one later run on a busy machine. Not built: touching the whole heap at the start, which would give every idle frontend 1.8 GiB.
