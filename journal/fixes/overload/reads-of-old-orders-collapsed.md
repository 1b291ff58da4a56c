# An overload of reads of old orders delivered a fifth of the capacity

**Found by** [a storm](../../storm-table-3.md#what-it-shows), after which 50,000 clients read their orders again, and some got 503 for 30 s.

**Reproduction.** Real processes with two shards, on 5 shared CPUs. In place of a slow disk, a test build sleeps for 32 ms in each read of an old order at one shard. The clients read in a closed loop, and pause for 2 to 5 s after a 503.
50 orders/s run beside them. Each row is one run, without its first 5 s.

| Version | Clients | Reads/s | A failure takes up to | Orders within 10 s |
|---|---|---|---|---|
| Before | 500 | 462 | None failed | 100% |
| Before | 8,000 | **81** | 6.1 s | 100% |
| After | 8,000 | **439** | 2.7 s | 100% |

The other shard's reads never failed. That the storm had this cause is likely, but was not measured.

**Cause.** The queue of these reads had a limit of 16,384, and dropped a read only at its call's timeout of 3 s. Once the wait reached that, each read started just before its timeout, and its reply, which waits for the
rest of its batch, came too late. The frontend then sent it again. [New orders had the same bug](../../shard-overload.md), and only their queue had got the fix.

**Fix.** A read that has not started after 1.5 s is rejected as an overload, which the frontend does not repeat. An operator's searches are exempt: one rejection would end them.
My first version exempted only that of an incident, and an independent test (model-labelled) saw 3 of 10 calls of `mtca admin block` fail in their search of the backlog.

**Cost.** A stall of the disk for 1.5 to 3 s now rejects the reads that are queued behind the 16 running batches. Those used to succeed late.

**Test.** `TestReadsOfOlderOrdersKeepTheirThroughputInAnOverload`, in virtual time. Without the fix, 17 and 14% of the capacity arrive at 2 and 5 times the load.

## What remains

With the three replicas of a shard on one CPU beside 20 busy processes, 8,000 clients got about 1,600 reads/s, before and after the fix. So the reads do not collapse there. But only 43 and 37% of the orders
took at most 10 s, against all of them beside 300 clients. The reads then queue in the connection and the event loop, where the shard cannot tell them from the steps of orders without paying for them.

A window for reads at each frontend would remove that. I did not add one. The frontend would have to tell these reads from the steps of admitted orders, and an order's age does not: the storm's orders were a few minutes old,
and so are those that wait for the end of an outage. A wrong choice would reject the downloads after every long outage.
