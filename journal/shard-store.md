# A shard's store for an aged population

## Problem

With 10 million stored orders a renewal cost the shards 1,017 µs over all replicas, and 669 with 100,000 ([aged-population.md](aged-population.md)). The aim was 350 at any age,
under 2 GiB with 40 million on two shards, and a restart within 10 s. A profile with a million, at 600/s on 4 busy cores, had these shares:

| Part | Share | Cause |
|---|---|---|
| Point reads and order reads | 36% | Each replica read the replaced order and the last validation of each name on its loop. The leader read the same again, and the issuance record, the name set, the account and the key. |
| Commits to the memtable | 10% | A skiplist insertion for each key, after one in the batch |
| Compaction | outside that window | The mark in the replaced order made every flush overlap all earlier orders. |

Two costs were still to come. The index had a Bloom filter for each 135,000 records that passed 0.4% of other hashes, so with 20 million orders a lookup would read more than one
wrong generation. And the counters of 20 million name sets would take 900 MB in maps, twice that between collections.

**Roofline.** A renewal writes 1.5 KB in 12 keys, and the leader must read the predecessor and the account. Appending and 2.5 system calls would take about 40 µs for three replicas.
Decoding and applying the commands adds about 50. The rest of a shard's time is calls, Raft entries and fsync, which no store changes.

## The two designs

(a) appends checksummed records to files that expire whole, and finds them through hash tables in memory. (b) keeps Pebble's files, and replaces its memtable by the
write buffer of [shard-storage.md](shard-storage.md), whose flushes overlap nothing and so are never compacted. `experiments/shardstore` has (a), and gives both the same keys and sizes.
`BenchmarkStores`, a million orders on one replica, in three alternating runs on a busy Xeon with the files in memory:

| Store | Write, µs per order | Read of an issuance record | Of an account | Disk, bytes per order | Memory for 20 million orders |
|---|---|---|---|---|---|
| Pebble's memtable | 44, 41, 40 | 36, 39, 36 | 8.9, 9.9, 10.8 | 1,083 | |
| (b) Write buffer | 29, 29, 30 | 21, 22, 16 | 9.0, 9.0, 9.7 | 1,038 | 0.5 GB, for the indexes below |
| (a) Append-only | 10, 10, 11 | 3.1, 3.3, 3.5 | 3.3, 3.4, 3.5 | 1,836 | 2.4 GB at 10 bytes a key, calculated |

**(a) is faster, by about 80 µs a renewal, and I kept (b).** That gain is a fifth of the shards' time and 4% of a renewal's. Against it:

- Single records are not compressed, so (a) takes 1.8 times the disk, and the issuance records stay for months. Compressed blocks would give back a part of the faster read.
- Its memory follows every stored key. One record per finished order would halve that, but accounts and issuance records outlive the orders, and would still grow without a bound.
- It has no order of keys. The snapshots for replicas and for the archive, the backlog and the lists of orders are scans, and the archive finds unchanged parts by their keys.
- Accounts never expire, so they need a compaction after all. The scrub, `check-storage` and the detection of deleted files would each need a second implementation.

What (b) takes from (a) is the compact index. Writing an open order only once, at its end, was not built: its three further keys cost the buffer an estimated 1 µs each.

## Which reads are needed at all

| Read | Now |
|---|---|
| The replaced order, on every replica | None. The mark is a record of an index, and a lookup of a missing record reads nothing. |
| The last validation of each name, on every replica | None. It only mattered for 8 hours, so those records now expire then, and a renewal finds none. |
| The key and the account of a registration, on every replica | The leader reads them off the loop, and says in the command that the claim succeeds, unless it had two requests for that key at once. |
| An older order that a command needs | The leader caches it off the loop first. A follower starts reading the source of a reused authorization when the order is created. |
| 500 orders for a page of a list | Only the open ones. A finalization writes its outcome into the list's key. |

**The index.** Records are appended in generations of 4,096, and hash tables that never grow map a 22-bit fingerprint to a generation, in 5 bytes a record. Options that lost on paper:

| Option | Why not |
|---|---|
| Interleaving the Bloom filters | It saves the cache misses, but not the wrong reads. |
| The leader's result in each command | Each lookup needs a rule for when it is stale. With 3 false matches in a million per table, followers can look for themselves. |
| A table that names the record's offset | 6 to 8 bytes a record, and Pebble has no read by offset. |
| Rebuilding the tables from the keys at a start | 96 million keys. A closed generation stores 6 bytes of each hash instead. |

A mark now lasts 10 days from its own order, instead of as long as the issuance record. It [never counted](fixes/acme/old-certificate-replaced-repeatedly.md) after that order's deletion.

**Counters** are 12-byte slots outside the heap: 7 bytes of the key, the number of the interval, and the second of the expiry. The fraction of that second follows from the interval, so
nothing is rounded, and a record that does not fit goes to a map. That is 15 to 21 bytes each instead of 45, or 90 between collections. Putting them into the index would take 5, but then a repeated
name set would read the disk on every loop.

**The upgrade converts nothing.** Replicas stop at different positions, so an old command must write the same keys as before. The first time command of this version switches the layout, and lookups fall
back to the old keys until they expire. Converting 46 million records in a command would stop the group for an estimated minute. 24,000 random steps before the switch left the same keys under the code before and after this change.

## Results

The renewal storm at 4,000/s on 2 million certificates, in three alternating runs of 17 s on a 32-core EPYC. All three programs still had gRPC and a separate call for the predecessor.

| Version | Shards, µs per renewal | Peak MiB | p99, s | MB per replica |
|---|---|---|---|---|
| Before (0dcbb2c) | 859, 853, 894 | 904, 900, 902 | 5.7, 5.6, 5.8 | 865 |
| The write buffer alone (341cfc8) | 846, 730, 797 | 626, 644, 658 | 6.3, 5.5, 5.7 | 838 |
| With the indexes, reads off the loop and packed counters | 500, 430, 445 | 586, 590, 580 | 5.6, 5.3, 5.3 | 785 |

The first run of the last two rows waited for the host's processors. Of the 394 µs in a profile of the last row, the leader's reads took 95, applying 78, flushes 31, compactions 20 and the collector 17.

| Smaller step | Gain by itself, in one run on the busy machine |
|---|---|
| Outcomes in the lists, a million certificates | A provider's page: 8,451 to 2,309 µs of all nodes, and a median of 266 to 4.4 ms at 200/s. Other changes took 600 µs off a site's page in the same time. |
| Blocks of 2 KiB for small records | A name set 16.5 to 10.5 µs, an account 16.8 to 11.4, a key 9.7 to 6.7, for 5 to 15% more disk in those tables |
| Filling an index in stripes at a start | 1.85 to 1.03 s for 40 million records |
| Loading counters in parallel, then as lists | 20 s with other work on its cores, 5.3 s, 2.8 s for 20 million |
| Not adopted: no compression | An issuance record 20.5 to 14.9 µs, at twice the size |
| Not adopted: zstd with blocks of 16 KiB | 373 instead of 480 bytes, but 67 µs a read |
| Not adopted: row blocks | Writes 11 instead of 16 µs an order, but that table format has no checksum of its footer |

`BenchmarkStorm` gives one replica its orders over 6 days and renews all of them, with two of the leader's reads. Its records have no keys and no evidence. One run each, on 4 busy cores:

| Sites | CPU per renewal, µs | MiB before the storm | Peak MiB | Restart after the storm, s |
|---|---|---|---|---|
| 500,000 | 52 | 144 | 442 | 0.9 |
| 4 million | 72 | 241 | 799 | 2.0 |
| 20 million, before the faster loading | 91 | 455 | 1,377 | 18.2, with a cluster on the same cores |
| 20 million | 97 | 464 | 1,427 | 7.1 |

So half of 40 million fits, but **the cost is not independent of the size.** The two reads grow from 11 to 38 µs as their blocks and index blocks leave the cache, and probing the index's tables from 3 to 9.
That suggests 40 to 60 µs more for three replicas at 40 million: about 1.15 times a shard's time, and 1.03 times a renewal's. No cluster of that size was measured.

A cold page cache changed nothing measurable with a million certificates at 800/s: 504 and 527 µs against 453 and 550, and a p99 of 5.3 and 5.2 s against 6.4 and 5.5. The host may have cached that disk.

## Failures and wrong guesses

- I expected the write buffer to be most of the gain, as it was for new orders. It gave 7%; the reads gave the rest.
- I planned with 10 µs for a read of Pebble. In a node it takes 25, nearly all of it in cache misses on the way through its iterators.
- A review (model-labelled) found that a false match of an earlier generation could hide the latest record, so that a restarted replica disagreed with the others about once in a million lookups.
  My model test gave each pair of hashes one tag, and so never made different start slots collide. `TestFalseMatchOfAnEarlierGenerationHidesNoRecord` does.
- Expired validations still took 45 bytes an order. Pebble drops a file only if one deletion covers it, and each of mine started where the last had ended.
- I wanted much less disk, and got 9%. Most of an order is keys, hashes and names, and the issuance record alone has 480 bytes.

## What is left

A follower still reads on its loop for an account update, a second replacement, a validation of a name that was validated within 8 hours, and a command for an order that has left the cache of 65,536 names. It must
apply in order, so only reading ahead in the log would avoid that. The leader reads the backlog on its loop, sequentially. A site's list of orders takes a seek for each day and each 262,144 orders.
