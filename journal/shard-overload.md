# A shard that fell behind once never caught up

**Problem.** In the first [storm on 200 cores](renewal-storm.md), at 25,000 renewals/s, single shards stopped serving after a change of leader or a stall of a second, and stayed so until the load ended. Their memory rose by
400 MiB, which is a full queue of 65,536 requests. From the third minute on, 12 to 29% of the orders got 503. No run on one machine had shown it: none had a provider with thousands of failing names, and none had a slow event loop.

**Four causes, each of which grows with the delay that it causes.** The queue lengths are from a build that logged them, and the shares from 6 s of profiles of 15 replicas during a collapse.

| Cause | Evidence | Fix |
|---|---|---|
| Once the 2 s lease on an account had expired, each of its requests read the account. A large provider's record has up to 40 KB of [failing names](paused-names.md). | Point reads rose from 5,000 to 17,000/s. Replies with accounts took 1.0 to 1.8 s of a leader's 2.2 to 3.3 s on its loop. | A frontend's requests share a read whose lease would cover them. |
| Each read before the time command of its second proposed another, and each of those swept the rate limits' counters. | 46% of all loops, against 3% on one machine | Only a later time sweeps. |
| 16 batches of at most 32 reads ran at once, and the next started on the loop. So a loop delay of 100 ms allowed 5,120 reads/s, whatever the disk could do. | 31,000 queued reads while each took 0.19 ms | A batch takes a sixteenth of the queue. |
| The queue held more than the 3 s of an attempt, so the shard worked only for callers that had left, and their repetitions kept it full. | In virtual time, at twice the disk's capacity, no order at all succeeded. | New orders have their own queue, and are rejected after 1.5 s. |

The fixes were not measured apart on the cluster. Each has a test that fails without it. In virtual time, with 8,000 reads/s for 10 s, a loop delay of 200 ms let 5,136 succeed with fixed batches, and all 80,000 now.

**Wrong guesses.** I first blamed the disks, because these machines keep little page cache and one took 3.7 ms for a read. They give 7,000 to 24,000 reads/s at any depth from 16, which is tight but was not the cause: the collapse
came with a warmed cache too. Acting on that guess, I cut the batches to 8 reads, for their latency. That quartered the window above, and the queues then grew within 20 s, which is how I found it. I also expected the new orders' reads to
be the ones that queue. They were a tenth of them.

My first version shared only successes. A model-labelled test then found that the requests for an account on a dead shard failed one after the other, for up to 5.5 s instead of 0.9. They now share a failure too, unless
the read had used half of its own timeout.

**Not changed.** Each newly failing name still rewrites its account's record, until that has 10,000. A record of its own for the hashes would be a change of format.
