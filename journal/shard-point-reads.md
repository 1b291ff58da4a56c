# Point reads of a shard without Pebble's cache

## Problem

A shard's leader on a machine of its own, at 2,550 renewals/s from 1.5 million certificates, took 460 µs per renewal. Three lookups (the replaced issuance record, the account, and the key's claim)
were 96 µs of that, and the collector 26. Of the 96, the system call was 10. The rest built iterators for each level, read index blocks, and put the data block into a cache of 128 MiB from which it was evicted unread.
Without cgo, that cache is on the Go heap, so a lookup also allocated 8 KB, and the cache counted twice in the process's memory.

**Roofline.** One `pread` of 2 to 4 KB from the page cache, its checksum, its decompression and a binary search: about 5 µs.

## Options

| Option | Outcome |
|---|---|
| The [append-only store](shard-store.md) | 3 µs a read, but another stored format, 1.8 times the disk, and memory for every key. It lost for those reasons before. |
| A larger cache | The keys are random, and 20 million renewals read 15 GB. |
| `sstable.Reader` with a buffer pool, which bypasses the cache | It would read and decompress two index blocks for each lookup instead. Rejected on paper. |
| **An own index of Pebble's files** | 12 bytes per block: the offset, and 8 bytes of the separator after the file's common prefix. Pebble's public decoders read the block. No format changes. |

The write buffer makes the last option simple. Only its flush changes the database, so a list of files from any instant since the last flush is complete, whatever compactions do meanwhile. And the index is
only a shortcut: a deleted range, a replaced file, equal separators, a full budget or any error sends the lookup to Pebble, which also reports corruption as before.

An index is loaded by the first lookup in its file. A full budget evicts only those that no lookup has used since the last flush. Evicting the oldest would load a whole index for most lookups once the working set exceeds the budget.

## Results

`BenchmarkLookup` without cgo, on a busy Xeon: 6.6, 6.7 and 7.0 µs with 0.9 KB allocated, against 15.5, 15.1 and 14.7 µs with 8 KB through Pebble. In a node, whose processor caches are colder, the lookups of a renewal fell from about 56 to 26 µs, in one profile each.

The storm of [raft-entry-cost.md](raft-entry-cost.md#results) took 396, 411 and 390 µs on three replicas without the index, and about 372 with it. The leader's peak memory fell from 447, 502 and 440 MiB to 255 to 271, with a cache of 48 MiB that only scans use.

**A wrong guess.** I expected 80 µs, from the first profile. That machine pays about twice as much for a cache miss as the benchmark's, and with 1.2 million certificates Pebble's index blocks still fit its cache. The gain should grow with the data, but no larger population was compared.

## Size

`BenchmarkStorm` with 4 million sites, one run each on 4 busy cores, not alternating:

| Version | CPU per renewal, µs | MiB before the storm | Peak MiB | Restart after the storm, s |
|---|---|---|---|---|
| [Before](shard-store.md#results) | 72 | 241 | 799 | 2.0 |
| Now, on a tmpfs | 58 | 211 | 493 | 1.7 |

From there to 20 million, the earlier runs grew by 630 MiB and 5 s, in the hash indexes and the counters, which have not changed. The indexes of blocks add about 100 MiB with real records, and twice that between collections.
So half of 40 million should peak near 1.3 GiB and restart in 7 s, and a twelfth at about 0.5 GiB. That size was not run again.

With the tables evicted from the page cache, two storms at 750/s on 200,000 certificates took 425 and 412 µs, which is 0.28 and 0.27 of the frontends' time, against 0.25 to 0.27 before them. Their p99 was 5.6 and 5.3 s, against 4.5 to 5.7.
That says little: the host may have cached the disk, and 160 MB are soon read again. By its structure, a cold leader makes one read of the disk for each of a renewal's three lookups, 16 at a time and off its loop.

## Smaller steps

| Step | Evidence |
|---|---|
| A compaction writes 128 KiB at a time | Pebble made a system call for each block: 10 of a compaction's 27 µs per renewal in the first profile. |
| An unfinished order stays four times as long in the order cache | The cache covers 65,536 names, which is 9 s at 4,000 renewals/s. In the first profile a follower spent 3 µs per renewal on its loop to read evicted orders for a validation or a finalization. |
| Replies are encoded into reused buffers | They were a fifth of the 27 KB that the leader allocated per renewal. |

Without all three, that storm took 379, 372 and 410 µs, so their gain is **within its noise**. Its 16 s fill neither the cache nor a level of the database, and they were not timed separately.

The appended files of four tables are each overlapped by the end of the next flush, so compactions rewrite them once. Cutting off their ends would not help, because Pebble merges a range of files, with all that lie between.
