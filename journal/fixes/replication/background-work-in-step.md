# All replicas did their background work at once

**Found by** an independent test of overload (model-labelled): a healthy cluster on 2 cores, at 80% of its capacity, issued 98.0% within 10 s.

**Cause.** The replicas of a shard apply the same commands, so they reach Pebble's thresholds in the same second and compact at full speed. In a trace the
shards went from 0.3 to 0.9 cores for 2 s, once per 50,000 orders, and each time a backlog began. All ten copies of the log also scrubbed in the same second,
because each waited for the first sealed segment and then for exactly a minute.

**Fix.** A compaction pauses after each 128 KiB. The pause halves at each flush during a compaction and doubles at any other, so it needs no setting for the
rate of writes. Each copy of the log scrubs at a random second of the minute.

| Not built | Reason |
|---|---|
| A threshold for each replica | Each burst remains, and they coincide from time to time. |
| A fixed pace | A shard at 30,000 orders/s would fall behind. |
| A thread of low priority | While the kernel starves it, it can hold Pebble's mutex or delay a collection. |

The first version used `AddEventListener`. That gives the added listener Pebble's default for corruption, which ends the process; reading its source showed it.

**Cost.** Level 0 has a few more sublevels while a compaction runs, and its input stays on the disk for longer. Flushes still coincide, at about 0.15 s of CPU
time each. The two changes were not measured separately.

**Tests.** `TestCompactionsAreSpreadOverTimeAndKeepUp`, `TestNodesThatStartTogetherScrubAtDifferentTimes`.
