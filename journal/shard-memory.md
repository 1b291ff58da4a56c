# What a shard's memory and background work follow

## Problem

In the full storm each replica grew by 200 to 330 MiB over 2.2 million renewals, and hardly at all in the last 150 s. [An earlier entry](base-level.md#memory) blamed the indexes of the database's blocks, and could not reproduce it.
A shard also keeps over 200 GB, and nothing had been measured at that size.

## What grows with renewals

**Local clusters hide the counters.** `mtca dev` has limits of 10^12 an hour, so each counter expires at once. The storm has the default limit for name sets, whose counter lasts 4.8 hours.

Heap profiles of real processes at 700 to 800 renewals/s, for 210 to 330 s:

| Part | Measured | Bound |
|---|---|---|
| Counters, with the default limits | 1 to 2 MB for 82,000 renewals of a shard, so about one slot each. No receipts accumulated. | 15 to 21 bytes for each renewal of the last 4.8 hours |
| Hash indexes | Outside the heap; by calculation 19 bytes a renewal, in steps of up to 21 MB | Those of the last 10 days, or 8 hours for validations |
| Indexes of blocks | 2.5 MB with 600,000 certificates, 7.4 MB with 3 million | 192 MiB |
| Pebble's cache | 20 and 31 MB | 48 MiB |
| Write buffer, order cache, recent Raft entries, the audit index | Up to 27, 22, 22 and 7 MB | Fixed sizes |

So the indexes of blocks were a wrong guess. About 40 bytes a renewal are state that must stay until it expires, or 85 MiB in that storm. Everything on the heap counts twice between collections, and the counters were there until they
reached 64 MiB. The rest of the storm's growth is presumably the bounded parts and the metadata of new files; [the storm's heap profiles](fixes/overload/receipts-filled-the-heap.md) later showed receipts as the largest part.

**Change.** An array has its own mapping from 16 KiB instead of 256. `BenchmarkStorm` with 2.1 million sites and 1.8 lasting counters for each renewal, one pair side by side:

| Threshold | Resident MiB, first and last sample of the storm | Live heap | Peak | µs per renewal |
|---|---|---|---|---|
| 256 KiB | 202, 423 | 63, 142 | 455 | 81 |
| **16 KiB** | 200, 349 | 69, 94 | 402 | 85 |

With one counter the gain is about half of that. Memory without any growth needs the counters and indexes on disk, and with them [reads on every replica's loop](shard-store.md#which-reads-are-needed-at-all). That was not built.

## What grows with the stored size

Two shards of 0.5 and 2.7 GB at 800 renewals/s started in 4.1 and 3.4 s, and their leaders had 437 and 456 MiB after 210 s. Other work overloaded the first run, so their CPU times do not compare.

Beyond that, the costs follow the number of files, of which a shard has about 700 for each GB. `BenchmarkAgedDatabase` has one record in each. One run each, on busy cores, in ms of CPU time:

| Files | Like | Heap, MiB | Opening | Pebble's statistics after a start | A flush | The search for missing files, before | **After** |
|---|---|---|---|---|---|---|---|
| 1,400 | 2 GB | 5 | 45 | 102 | 6 | 5 | |
| 14,000 | 20 GB | 32 | 306 | 947 | 26 | 178 | 22 |
| 70,000 | 100 GB | 87 | 1,238 | 8,160 | 263 | **8,367** | 153 |
| 140,000 | 200 GB | 150 | 2,619 | 22,752 | 411 | Not run | 303 |

- The search was quadratic, and ran every 10 s. It is now linear, and waits for 2 ms for each file, so a shard of 200 GB finds a deleted table within 5 minutes.
- The scrub read one table in 10 s, which would take 16 days at that size instead of the documented 2 MiB/s. It now shortens that pause so that a pass takes a day, or what that rate allows.
- The heap's 1 KB for each file is Pebble's metadata and the list of files. Fewer files would need compactions that rewrite every record.

[A later entry](shard-age.md) has snapshots and the catch-up of an empty follower, at smaller sizes.

## The sequencer's leader

In the storm it grew from 365 to 950 MiB when its snapshot for the archive began, while the followers stayed under 380. With 3 million certificates, that export's buffers took 110 MB of the heap for a few seconds, and the index of
the batch records 4 MB, which stays. I expected most of the rest to be Pebble's cache of 256 MiB, which a scan fills. With a cache of 64 MiB, a leader had 261 instead of 281 MiB after 7 million entries. That shows too little, so the size is unchanged.
