# Layout of the tile store

## Problem
A proof must cost the same at 10 billion leaves as at a million, with at most 2 disk reads when cold. `Sync` runs several
times a second and should be one fsync. A file per tile would be 78 million files, and a reader that rebuilds paths from
8 KB tiles hashes about 255 nodes per tile level: `tlog.TileHashReader` gives 2,000 to 3,600 proofs/s here.

## Options for a sealed segment
These were compared on paper; the last was built.

| Layout | Reads per cold proof | Hashes | Other cost |
|---|---|---|---|
| Tiles as served | 2 | About 500 | |
| Every tree node stored | 2 or more | 0 | 64 bytes per entry instead of 32 |
| 16 mid-level hashes per tile, upper tiles cached expanded | 2 | 22 | 16 KB of cache per segment, and a miss costs 255 hashes |
| Mid-level hashes and the tile's path to the segment root, at a computed offset | 1 | 22 | 3.3 bytes per entry; no cache |

Storing each tile's 8 upper siblings beside its mid-level hashes removes the cache that the third layout needs. The index
block sits in the middle of the tile's 16 leaf blocks, so one read of at most 4.9 KB spans both blocks of a proof. The
same property makes a proof from object storage one request.

## Writing
A fixed layout cannot be appended to with one fsync, so the last segment lives in memory with a separate tail file, and
is written once more when it is complete. That doubles the bytes written for entries that are synchronized before their
segment ends. It makes segment files immutable, which hard links, archiving and repair all rely on.

The first `Sync` after `Open` rewrites the tail file. Without that, entries that a killed process wrote and never
synchronized would be read from the page cache and counted as durable. The same path serves as `Recover` after a failed
fsync. The crash tests cut power before every file operation. Removing the fsync of the tail file, of its directory, of
replaced files, of the segment directory, of the roots file or of the manifest's directory makes at least one of them fail.

## Proof speed
One pinned core of a shared machine at load average 8 to 12, elapsed time, alternating runs:

| Version | 1 million leaves | 10 billion, indexes over 250 million |
|---|---|---|
| A read lock for each node | 126,000; 128,000 /s | 46,700; 46,100 /s |
| One copy of the upper levels' slice headers per proof | 122,000; 116,000 /s | 56,700; 55,200 /s |

The first version ranged from 36,000 to 71,000 /s on the large log in other runs.

The guess was that a proof would cost nearly the same on both logs, because it does the same read and 22 hashes. It does
when the indexes are limited to the newest million (1.1 to 1.2 times). Over 22.6 GB the `pread` took 4.8 us instead of 1.6:
`perf` spreads the difference over the copy, the page cache's tree, the file table and the inode, a chain of dependent
cache misses. The target of 1.5 times is missed there: 1.5 to 2.7 on a starved machine, and 1.43 to 1.83 in four
runs on a pinned core with raised priority. In a profile of the latter, the kernel's copy, page cache lookup, file table and
inode take 22% of the time, and the three Go objects on the way to the descriptor 5%. Faster hashing or a cache of the right
edge would shorten both proofs alike and so raise the ratio. No change was made.

Not tried: `mmap` would skip that chain, but its pages count as resident memory, an I/O error becomes a signal, and the
simulator's file system cannot provide it. Storing each leaf block's whole path would cut the read to 900 bytes and the
hashes to 11, for 24 more bytes per entry; it would speed up the small log as much as the large one.
