# The state of a shard

**Problem.** Every order is written three times on three replicas, in a storm 6,000 times a second per shard, and the
sequencer must see each finalized entry exactly once. The choices below were reasoned from the costs of Pebble (24 µs per
order and replica with ordered keys, 49 µs with random ones), not measured against each other.

| Question | Options | Choice |
|---|---|---|
| One record per order, or one per part | One record is one read, but 100 names rewrite 15 KB a hundred times. | Parts, and a cache of decoded orders, so that an order in progress needs no read. |
| Is this order ID new? | A lookup per order on every replica. | IDs ascend with time, so an ID above the highest evicted one is either cached or new. |
| Reusable authorizations | In memory, lost at a restart; or a random-key index. | The index, in generations that expire by range (see below). Only the leader searches it. |
| "Validation started" | Always stored: 4 writes per order. | Stored after 500 ms. A faster check has no response to lose yet, so its client retries. |
| The outbox | A queue in memory, rebuilt at start. | The issuance records are keyed by sequence number, so they are the outbox and the evidence. |
| The serial number | A fourth write per order. | One span record per round. |
| When to shed | Backlog age alone refuses the second client while mirrors take 5 s per request. | Age above 5 s and at least 1,000 entries, or 100,000 entries. |
| Expiry | By the leader's clock: one forward step deletes live orders. | A stored clock that advances at most two hours per hourly command. |

**Wrong guesses.** The reuse index first had one table per day, which needs ten lookups to recognize a renewal. The expiry
timer first belonged to the leader, so a group that changed leaders hourly never deleted anything.

## The cost grew with the state

In the storm a leader bound at 6,400 orders/s, and the cluster collapsed after 10 minutes ([storm.md](storm.md)). All earlier
profiles had been of the first 30 s. `BenchmarkOrders`, extended to 2.5 million orders, showed the CPU time of three replicas
and the caller rising with each half million: 180, 206, 255, 308 and 328 µs per order. Compaction was 46% of the last. Each
compaction of level 0 rewrote the three tables with random keys in full, at about 0.9 µs per key. That the storm collapsed for
this reason is likely, since it had 2.5 million orders per shard by then, but it was not profiled.

The variants below ran with one replica on a shared machine at a load average of 40 to 80, once each. Their CPU times are too
noisy to rank small changes, so the table gives the bytes that compaction read for each byte flushed.

| Variant | Orders | Bytes compacted per byte flushed | Kept |
|---|---|---|---|
| Before any change, three replicas | 2.5 million | 3.5 | |
| Order list in partitions of 262,144 orders; reads off the loop | 3 million | 2.9, and 20 sublevels behind | yes |
| That, and a memtable of 64 MiB, level 0 threshold 8, base level of 64 MiB | 3 million | 1.3, but 38 sublevels: the index lookup took 27 µs | no |
| **One index in generations, with filters in memory** | 2 million | 1.7; the index lookup takes 3.4 µs | yes |
| Generations, and files split at each generation | 1.5 million | 1.2, with a quarter still in level 0 | no: it defers more than it saves |
| Generations, and level 0 threshold 8 | 1.5 million | 0.9, but 51 sublevels | no: likewise |
| Generations, and row blocks instead of columnar ones | 1 million | 1.7; 11.3 µs of compaction against 10.2 | no |
| Generations, and blocks of 16 KiB | 1 million | 1.6; 9.4 µs against 10.2 | no: larger point reads |

With generations the four half millions cost 95, 107, 97 and 106 µs for one replica and the caller.

**Generations.** Only the last generation receives keys, so compaction rewrites a key about twice, whatever the size of the
index. A lookup would need one read per generation; a Bloom filter of 2 bytes per record avoids that, and a new name costs no
read at all. A renewal costs two reads, which this benchmark does not make. The filters of 5 million orders take 19 MB on each
replica. A generation is full by its number of set bits, which a restart recomputes from the keys, so no counter is stored.

Rejected by reasoning: the whole index in memory, which needs gigabytes for 10 days and a long start; and buckets joined by
Pebble's merge operator, where a name that is finalized repeatedly makes its own lookups ever slower.

**Off the loop.** The index lookup was 14 of the loop's 57 µs. It now runs on the goroutine that received the request, which adds
no wake-up. Accounts must be read after the linearizable read, so one goroutine reads those of a whole Raft entry. The last span
is cached, which saves an iterator per order. These three were not timed separately.

All of it, on an idle 32-core machine, alternately, for the first 800,000 orders at 20,000/s:

| | Leader's loop, µs per order | Three replicas and the caller |
|---|---|---|
| Before | 39.6, 48.6, 46.3 | 187, 208, 201 |
| After | 29.9, 31.3, 30.5 | 181, 189, 179 |

A whole cluster with one new shard, at 14,000 certificates/s for 20 s on that machine, alternately. The later commit has other
changes too, among them huge pages:

| | Shard, µs per certificate | p99 |
|---|---|---|
| Before | 184, 173, 179 | arrivals dropped, 1.27 s with 0.7% dropped, 0.93 s |
| After | 172, 155, 152 | 0.80, 0.71, 0.69 s |

**Wrong guess.** I had estimated that a Bloom filter would save 2%. That counted the lookup, and not the compaction that the
filter makes avoidable.

**What is left.** The aim was half the CPU time. A new shard gains about 10%. One with millions of orders should gain over 40%, which
follows from the separate runs above and was not timed alternately.
On the loop, applying takes 10 µs, the memtable 7 and replies 13, much of it cache misses. Each replica spends 10 to 17 µs on
compaction, which still rewrites the time-ordered keys once. Not tried: writing a finished order as one key instead of three,
which needs an applied index that lags behind memory.

[shard-storage.md](shard-storage.md) continues from here.
