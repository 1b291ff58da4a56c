# A starved frontend kept one thread

## Problem

After 2.5 s on starved cores, frontends with the [socket loop](../../frontend-roofline.md#the-loops-latency) had delivered 3,716 and 1,697 of 20,031 orders, and those with the runtime's poller
4,146 and 5,058. One run of the renewal storm had also missed 12% of its orders while the host withheld CPU time. Both pointed at the loop.

All runs here are on 4 cores of a busy Xeon, without IFMA, and alternate. A patch moved the frontend's sockets back to package `net`.

## The earlier comparison was noise

It had 2,000 pooled orders/s, an order timeout of 2 s, and 24 busy processes for 2.5 s.

| Input | Delivered of 23,909 |
|---|---|
| Socket loop | 6,324, 5,262, 9,602 |
| The runtime's poller | 6,257, 8,963, 3,976 |

Neither recovers within the run. The gate queues for up to 5 s, so with a timeout of 2 s most admitted requests belong to clients that are about to leave, and each of those comes back with a handshake.
With 850 renewals/s and a timeout of 10 s, both recovered within 4 s and missed at most 11 of 12,007 orders. But during the starvation the loop delivered 787, 995 and 719 orders, and the poller 1,084, 1,437 and 1,333.

## The cause

The servers got 2 cores and 650 renewals/s, and shared those cores with 10 busy processes for 4 s. The generator had the other 2.

| Frontend | Delivered in those 4 s |
|---|---|
| Socket loop | 795, 824, 551 |
| The runtime's poller | 678, 603, 745 |
| A loop that stops ticking for 1 s when its ticks are 5 ms late | 570, 837, 707 |
| Socket loop, without the [limit on threads](../../parallelism.md) | 1,148, 1,272, 1,126 |

**Wrong guess.** I had expected that a thread which sleeps until its tick loses its turn on a contended core. The third row removes that sleep, and gains nothing.

The governor measured the wait for the CPU only in a process that used over 0.2 cores. One thread among six on a core uses less, so the process counted as idle and kept that one thread. The loop was involved
only because it is cheaper: at 850/s its frontends were below the 0.55 cores at which the second thread starts, and the poller's were above.

## Fix

The wait is measured from 0.02 cores, in every role. `TestStarvedProcessIsNotTakenForIdle` fails with the earlier threshold.

| Governor | Delivered in those 4 s | p50 of the whole run, s |
|---|---|---|
| Before | 751, 751, 752 | 3.50, 3.67, 3.46 |
| Now | 1,124, 1,005, 1,039 | 2.67, 2.87, 2.59 |

The run that missed 12% had frontends of 3 cores each. It was not reproduced, and this cause explains it only if the host withheld nearly all of their time.

**The loop stays.** Without it a frontend takes [13% more CPU time](../../frontend-switches.md), which matters most near saturation.

## The backlog with a timeout of 2 s

The lack of a recovery in the first comparison was not reproduced with the generator on cores of its own. The servers had 2 cores, which 12 busy processes shared for 2.5 s. At 1,100 and at 1,500 pooled orders/s,
with 73 and 86% of those cores in use, 3,035 and 6,369 orders timed out, and the full rate was back within 4 s of the starvation's end, in one run each. The gate's model also recovers within 5 s, up to 95% load
(`TestShortClientTimeoutsSustainNoBacklog` has 80%), and serving the newest first changed nothing there. In that comparison the generator shared the 4 cores, so its own handshakes may have sustained the deficit; that was not tested.
