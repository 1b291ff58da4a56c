# A backlog and a restore never crossed a slow link

**Found by** a review of every call's timeout after [a similar bug](account-batch-on-slow-link.md) (model-labelled), and reproduced with the programs behind proxies.

| Case | Before | Now |
|---|---|---|
| 240 entries of 20 KB wait out an outage of a shard's link of 1 Mbit/s | Unfinished after 130 s and 64 MB; `mtca status` exits with 0 | 79 s, 14 MB |
| `restore-log` of 9 MB on a follower that has 10 Mbit/s to its leader | Fails after 60 s | 19 s |

**Cause.** A run of 1 MiB and a step of 4 MiB had 3 s for each attempt. Each repetition queued behind the previous one, and so did the call for the outcomes.

**Fix.** An attempt gets one more second for each 128 KiB of its request, within the call's timeout. After a run has timed out the next one has 16 KiB, and each reply quadruples that.

**Rejected.** A longer timeout for a whole run: a shard with a backlog would stay that long with a stalled leader, and a slower link would stall as before.

**Cost.** A full run stays with a stalled leader for 5 s instead of 3, and a restore fails after 30 s with one instead of changing to its successor. After an outage, three small runs precede the first full one.

**Left as it is.** Large replies [suspend their timeouts](slow-transfers.md). Raft's messages have none: a replica caught up on 6 MB over 2 Mbit/s in 33 s. A step of a restore must still be sent and replicated within 30 s,
which takes about 2.5 Mbit/s. With 1 s for each fsync of the shards, 10 of 10 finalizations got 503, against 7 in the first release, and the first retry of each got the valid order.

**Tests.** `TestBacklogCrossesASlowLink`, `TestAttemptOutlastsTheTransferOfALargeRequest`.
