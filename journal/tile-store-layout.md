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
edge would shorten both proofs alike and so raise the ratio. That was a wrong guess for the right edge; see below.

Not tried: `mmap` would skip that chain, but its pages count as resident memory, an I/O error becomes a signal, and the
simulator's file system cannot provide it. Storing each leaf block's whole path would cut the read to 900 bytes and the
hashes to 11, for 24 more bytes per entry; it would speed up the small log as much as the large one.

## Closing the gap
`perf` on a busy machine, in ns per proof on the large log beyond the small one:

| Cause | ns | Change |
|---|---|---|
| Page cache tree and batch lookup | About 2,000 | None possible with `pread` |
| File table and inode | About 1,200 | None: one file per segment is what pruning, archiving and repair need |
| 14 more levels, each through two calls, with their cache misses in sequence | About 1,300 | One loop without calls |
| Three Go objects between the slot and the descriptor | About 800 | The slot holds the descriptor |
| 10 hashes of the right edge instead of 6 | About 700 | The hashes that the proofs of a peak share are cached |
| The copy | About 600 | None: it would need another layout |
| The access time check, on another line of the inode | About 500 | `O_NOATIME` |

The guess had been that the bytes copied were the cause. They are a twelfth of it, so the layout stayed. The cache also saves the second
read of a landmark proof. The four changes were measured only together, on an idle machine, alternating, in proofs per CPU second:

| Version | 1 million | 10 billion, newest million | 10 billion, 250 million | Ratio |
|---|---|---|---|---|
| Before | 107,392; 107,272; 107,089 | 101,585; 103,320; 99,706 | 61,577; 67,031; 67,031 | 1.74; 1.60; 1.60 |
| After | 128,927; 131,898; 124,860 | 128,335; 132,909; 142,891 | 92,218; 85,447; 108,880 | 1.40; 1.54; 1.15 |

The size of the tree now costs nothing. One run is still above 1.5. At load average 78, where other processes evict the shared CPU cache,
the ratios were 2.05, 1.70 and 1.54 (before: 2.00, 1.51, 1.88), with both sizes faster in each pair. What remains is in the kernel.

`cat segments/* > /dev/null` took 1.5 s on this machine and left nearly nothing in the page cache, so the first "warm" runs were cold.
The documented command now uses `cksum`.
