# A shard's short slowdown rejected orders that could have waited

## How it showed
In a storm of 50,000 renewals/s on separate machines (5ebf54c0), 230,476 of 232,670 rejections were "the shard for these names is overloaded". Most episodes lasted 5 to 15 s, and some rejected orders at a mean wait of 0.2 s, although an order may wait for 4.5 s.

## Cause
The window's queue served its newest orders first once one had waited for 2 s, and its turns put the wait on the largest clients. So a few orders timed out long before the backlog was 4.5 s long. One timeout counts as an overload, which
shortens the queue to two windows, and each further rejection prolongs that.

## Fix
The queue never serves the newest first, and an order that has waited for 3 s goes ahead of the turns. In an overload such orders are rejected, and the queue has four windows. The test is `TestWindowAbsorbsAShortSlowdownAtPeakLoad`.
These are the rejected orders in its model, at 160 orders/s from 35 networks and a capacity of 200/s:

| The backend loses | 50% for 8 s | For 12 s | For 20 s | 70% for 6 s | For 10 s | 30% for 60 s |
|---|---|---|---|---|---|---|
| Before | 43 | 474 | 987 | 197 | 832 | 896 |
| Now | 0 | 0 | 901 | 0 | 864 | 796 |

Without the rejection at 3 s, an overload of twice the capacity first served its old backlog, and `TestWindowKeepsTheCapacityOfAnOverloadedBackend` failed.

On real processes at 600/s, signals slowed all replicas of a shard for 9 s. The severity varied more between runs than the versions did, so these runs are only consistent with a gain. The *deficit* is the certificates that were missing in the first 10 s.

| Version | Deficit: rejected orders |
|---|---|
| Before | 590: 0; 1,340: 176; 2,320: 1,577; 3,930: 3,432 |
| Now | 2,960: 0; 3,380: 1,948; 4,070: 3,949 |

## What remains
A backlog of over 4.5 s is still rejected almost whole, and a shard that stays too slow rejects as many orders as before. One such shard had two thirds of the storm's rejections. In a lasting overload an order waits about 0.8 s longer.
