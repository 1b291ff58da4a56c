# Compression of entry bundles

## Problem
Ten nodes store every entry. The sequencer appends up to 500,000 entries/s on its event loop, and a mirror has 5 us of
CPU per entry for everything. tlog-tiles and tlog-mirror make gzip the only encoding that every peer accepts, so any
other stored form would be converted for each read and each upload.

## Options
`go test -bench . ./experiments/bundlecompression`: 256 generated bundles, 243 bytes per entry with its length prefix,
one thread, two runs, on a shared machine at load average 3.

| Option | Bytes per entry | ns per entry |
|---|---|---|
| gzip, stored blocks | 242.9 | 26, 26 |
| gzip, Huffman only | 191.5 | 463, 529 |
| klauspost gzip, stateless | 57.1 | 555, 567 |
| **klauspost gzip, level 1** | 56.2 | 598, 635 |
| klauspost gzip, level 2 | 55.6 | 530, 671 |
| klauspost gzip, level 3 | 55.3 | 617, 835 |
| klauspost gzip, level 5 | 53.9 | 1,155, 1,297 |
| klauspost gzip, level 6 | 53.4 | 1,369, 1,532 |
| klauspost gzip, level 9 | 52.7 | 4,097, 4,958 |
| standard library gzip, level 1 | 56.2 | 821, 955 |
| standard library gzip, level 6 | 53.4 | 1,706, 2,068 |
| zstd, fastest | 54.2 | 596, 606 |

32 bytes of each entry are a public key hash, so no option can gain much. Level 9 saves 4% of a store (hashes are 35
more bytes) for 7 times the CPU. Stateless and levels 1 to 3 are within the noise of each other. zstd is no faster.

## Choice
Level 1, and then compress as rarely as possible:

- `Append` only copies and hashes. `Sync` compresses, off the event loop and on several cores when there is a backlog.
  On one core, `BenchmarkAppend/entries` spent 474 ns per entry in `Append` of 1,947 ns in all, garbage collection and
  fsync included.
- `ReadBundle` returns the stored gzip member and `AppendBundle` stores one as it is, so uploads to mirrors and copies
  to readers compress nothing. `BenchmarkAppend/bundles` took 540 ns per entry in all: a gain of 1.4 us by itself.
- Entries of a partial tile go to the tail file uncompressed. They are compressed once, when the tile is full.
