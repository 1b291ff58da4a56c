# Calls that waited for a second batch period

## Problem

In [the storm](storm-table-1.md) a linearizable read took 42 ms in its handler and a commit 65, of which only 16 were writes. A leader proposed one entry 2 ms after each multiple of the
[batch period](batch-period.md), and whatever reached its queue later waited for the next: up to 38 ms. On loaded machines frames arrive later than that, and a new order first reads indexes off the loop.

## Changes

| | Change |
|---|---|
| A | Late requests get an entry of their own, after 3 ms, if that saves them a second in sum. An entry costs about 2 ms of CPU time, so a small or overloaded shard keeps one entry a period. |
| B | The period's entry waits up to 3 ms for the reads of new orders. |
| C | A follower learns of a release with the next entry. It applied the released one at once, so the acknowledgment of the next waited for the loop. It now applies after that write, unless it has a backlog. A loop with one thread yields between two passes, or its writes would not even start. |
| D | With a period of 20 or 40 ms, replies leave four times in a period instead of eight. |

No read or commit has fewer confirmations than before.

## Results

One program had a switch for each. Three clusters ran side by side on 10 cores each of a quiet 32-core AMD EPYC, with their generators, and changed cores between three rounds of 12 s. Each had one shard, 4 frontends with a forced
period of 40 ms, and 2,000 renewals/s without hanging sites. The first three rows ran together, and so did the others. Times are mean ms.

| Variant | Handler of a read | Of a commit | Of a new order | Entries/s | Shard, µs | Order p99, s |
|---|---|---|---|---|---|---|
| None | 15.7, 10.6, 10.3 | 26.2, 19.6, 18.5 | 40.5, 36.0, 34.0 | 25, 26, 25 | 410, 350, 334 | 4.76, 4.53, 4.53 |
| A | 6.9, 5.3, 5.1 | 16.8, 14.2, 13.3 | 20.1, 17.6, 16.7 | 47, 46, 44 | 436, 366, 351 | 4.44, 4.31, 4.31 |
| A, B | 7.6, 5.5, 5.1 | 17.9, 14.7, 13.4 | 18.5, 15.1, 13.9 | 35, 31, 29 | 447, 359, 329 | 4.40, 4.31, 4.27 |
| A to C | 4.3, 4.4, 4.4 | 14.1, 13.9, 14.0 | 14.4, 14.3, 14.4 | 30, 31, 31 | 341, 349, 345 | 4.31, 4.27, 4.31 |
| **A to D** | 4.6, 4.5, 4.4 | 12.7, 12.7, 12.0 | 13.2, 13.3, 12.4 | 33, 31, 31 | 350, 345, 342 | 4.31, 4.31, 4.31 |
| A to D, and two more spare threads | 4.1, 4.1, 3.9 | 11.8, 12.5, 12.1 | 12.3, 13.1, 12.4 | 29, 30, 30 | 356, 370, 348 | 4.31, 4.35, 4.35 |

A halves a read and a new order even on a quiet machine, for about 20 µs. B takes back three quarters of A's entries. C gains a read about 0.8 ms, between rounds that did not run together.
More threads for the leader gain 0.4 ms and cost about 10 µs, so the governor stays.

**D is the doubtful one.** For the caller a read took 25.7 instead of 24.1 ms, a commit the same, and a new order 48 instead of 51. In three noisy pairs at 500/s, the replicas sent 716, 800 and 685 segments with data a second instead of 797, 834 and 783.
It halves the bound on reply frames, which a shard with 30 frontends should reach and one with 4 does not. That was not measured.

Pooled orders at 5,000/s have a period of 10 ms, at which A never applies. Two clusters ran side by side on 16 cores each:

| Variant | Handler of a read | Of a new order | All servers, µs | p50, s | p99, s |
|---|---|---|---|---|---|
| None | 6.3, 6.1, 5.9 | 7.2, 7.0, 6.9 | 1,365, 1,387, 1,309 | 0.308, 0.305, 0.302 | 0.392, 0.388, 0.380 |
| B | 5.9, 6.0, 5.9 | 6.2, 6.2, 6.2 | 1,371, 1,394, 1,316 | 0.305, 0.302, 0.299 | 0.392, 0.384, 0.384 |
| **B, C** | 5.7, 5.6, 5.4 | 6.2, 6.3, 5.8 | 1,381, 1,369, 1,323 | 0.302, 0.302, 0.296 | 0.388, 0.388, 0.373 |

## On separate machines

With all four, three shards at 3,250 renewals/s each and 5 frontends, a read's handler took 22 ms and a commit's 31. That cluster was less loaded than the storm's, so the figures do not isolate these changes.

## What is left

**The archive's one call at a time is next.** In that run, a read took about twice as long as an append to the archive, in each 5 s: 9 ms at appends of 3, and 28 at 13. A read needs a call that started after it, so it first waits for the
append in progress, and a commit waits for the reads' check. A check beside an append would have to accept the head that this append may be writing. That changes the fencing, and was not built.

The caller now waits mostly for its own frame: 20 of a read's 25 ms at a period of 40. A pooled commit takes 10 ms in its handler, for the margin, a follower's write, the archive's write and applying, one after the other. So the call after it misses
the next frame of 10 ms. **These changes do not bring the pooled p99 to 0.3 s.** Only fewer calls or a shorter round of the log can.

Not built: a shorter period for calls to readers. It would save a renewal about 45 ms, but none of the 52 calls of the slowest orders, for 9,000 more frames a second on three readers.
Starting a read before the rest of its frame is handled would save one pass of the loop, but a prefetch that starts within an entry could miss that entry's writes.
