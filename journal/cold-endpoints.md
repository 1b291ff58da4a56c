# Downloads and revocation of old certificates

## Problem

With 10 million certificates and 200 requests a second, a standalone download cost 4,374 µs over all nodes, and a revocation 5,836. Reading an order cost 2,250. Most of that is
the wake-ups of two linearizable reads that nothing batches at this rate, so it is the floor for these endpoints.

| Endpoint | Cost in the profiles | Change |
|---|---|---|
| Download | The first read of a batch file scans its 1,024 headers: 980 µs, and 38 ms with a cold page cache, on a worker that new certificates need | A tile's [summary](renewal-summaries.md) has the offset of its first record: 42 µs, and 0.48 ms cold |
| Download | The batch record is fetched after the proof | Both calls are concurrent. That also saves a batch period for all downloads of a new round. |
| Download | 230 µs to verify the CA's cosignature, 60 µs for the PEM encoder | None. It is the last check before a certificate leaves the CA. |
| Revocation | The reader and the sequencer each decompress a bundle, 300 µs each | Both compare the leaf hash of the entry in the request. |
| Revocation | A Raft entry, a signed revocation list and three synchronized writes on each reader | The leader batches revocations. |

I first profiled a population of 300,000, whose 15 batch files were all indexed after a few requests, and did not see the scan. The 10 million had 490 files for 400 samples.

## Locating a batch record

| Option | Outcome |
|---|---|
| Scan all files after a start | It reads 20 GB or more from a cold disk. |
| An index file beside each batch file | A repair or a restore can replace records, so every writer would have to keep it correct. |
| **An offset for each tile, as a hint** | Chosen. It takes 4 bytes. A header has its own checksum and interval, so a wrong offset only falls back to the scan. |

## Batching revocations

[Pipelined rounds](pipelined-rounds.md) cut the sequencer's Raft linger to 2 ms. Each revocation then became its own entry, which doubled its cost. A fixed interval of 50 ms cost about the same as the
chosen rule, but would limit a client that revokes one certificate at a time to 20 a second. So the wait is 10 ms for each revocation of the previous batch, up to 50 ms.

## Results

CPU time of all nodes above their idle cost, in µs, at 200 requests a second on 3 cores of a busy Xeon. Single runs differ by up to 800 µs, and the order's row shows that noise.

| Version, population | Standalone download | Revocation | Its p50, ms | Order |
|---|---|---|---|---|
| aeca991, 200,000 in memory | 2,376, 1,876, 2,201 | 3,427, 2,691, 3,496 | 78 | 1,227, 1,027, 1,302 |
| 7d38d4f, with all changes but the batches, alternating with it | 2,325, 2,201, 2,150 | 2,777, 2,800, 2,752 | 77 | 1,901, 1,302, 1,277 |
| 9b9c730, with the short linger, 700,000 on a disk with a cold page cache | 2,426, 2,401, 2,351 | 5,621, 5,814, 6,090 | 23 | 1,551, 926, 1,526 |
| With batches, the same population, warm, not alternating | | 2,960, 3,618, 3,371 | 40 | |

The small population shows no gain for downloads, since it has few files to scan. The comparison on an idle machine failed, because two clusters used the same ports.

A reader replaces its `head` file for each round and each list of events. Appending would save a rename and one of two `fsync` calls, but a corrupt last record would then
look like an interrupted write, to `check-storage` too. It was not built.
