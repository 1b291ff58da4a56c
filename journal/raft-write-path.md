# CPU per replicated command

A shard leader receives about 20,000 commands and as many reads per second, and every command costs CPU on three replicas.
All figures come from `BenchmarkCommands` in `internal/raftgroup`: three replicas in one process with real disks and TLS,
commands of 100 to 700 bytes, one sequential key each and two random-key indexes, CPU summed over the replicas. They were
taken on 8 cores of a shared 32-core AMD EPYC machine with a load average of 7 to 120, and identical runs differ by up to 17%.

## Roofline

Each replica must write the command to its log, insert 1.7 keys into a memtable, and write them to a table once. The first
version cost 50 us per command at 20,000/s. Its profile: system calls 31% (log writes and fsync 13%, table writes 7%,
sockets 5%), memtable insertion 23%, compaction 11%, flushes 8%. Raft itself and the encoding of messages do not show.

## Own log files

The Raft log is append-only segment files, not a second Pebble database, which would copy each entry into a memtable and a
table too. That alternative was not built. The state database has no write-ahead log, and the commit index is never
written, so an entry costs one write and one fdatasync per replica.

## Entries per second

An entry costs about 2 ms of CPU over the three replicas whatever its size (the row for 200/s, where almost every command
is its own entry), mostly in wake-ups and system calls. Microseconds per command, runs of 8 s:

| Rate | No linger | 10 ms | 20 ms | 20 ms, deferred commit notices | 40 ms, deferred |
|---|---|---|---|---|---|
| 200/s | 2,288, 1,857 | 2,646, 2,125 | 2,292, 2,120 | 1,972, 1,912 | 2,364, 1,855 |
| 2,000/s | 499, 384 | 193, 170 | 133, 112 | 103, 113 | 85, 84 |
| 20,000/s | 66, 67, 63 | 41, 42, 39 | 33, 35, 32 | 32, 33, 33 | 28, 28, 27 |
| p99 at 20,000/s, ms | 30, 14, 11 | 22, 20, 19 | 31, 34, 29 | 35, 31, 31 | 55, 53, 52 |

The default is 20 ms. 40 ms saves a further 5 us per command, but an order passes through its shard several times in a row.

Raft sends an empty append, and gets an answer, only to announce each commit. `DeferCommitNotices` drops those. The guess was
a clear gain; it is about 10% at low rates and within the noise at 20,000/s. It is off for the sequencer, whose leader waits
for a follower to apply before it seals.

Some runs of this series failed at their start and are left out; their error text was not kept. Other programs held 42,000
loopback connections then, so the likely cause is a lack of ephemeral ports. Later runs did not fail.

## Pebble settings

Each change alone, at 50,000/s for 20 s with a linger of 10 ms:

| Change | us per command | Kept |
|---|---|---|
| None | 45.1, 38.4 | |
| Sort each batch and drop overwritten keys | 38.5, 37.1 | yes |
| Split files at the first key byte | 34.5, 35.3 | yes |
| Buffer table writes in 256 KiB | 41.7, 41.6 | no |
| All three | 31.8, 31.1 | |
| Memtable of 8 MiB instead of 32 | 67.2 | no |
| Memtable of 128 MiB | 38.6 | no: memory |
| Blocks of 16 KiB | 39.0 | no: point reads |
| No compression | 40.1 | no: disk |
| L0 threshold 8 instead of 4 | 40.7 | no |

The guess that a small memtable would win through fewer cache misses was wrong. The split probably helps because files of
time-ordered keys no longer overlap the random-key indexes; rewritten bytes were not measured.

The sort later gave way to an iterator over the batch's own index. It had taken 2.6 µs per order and replica in a profile.

Not tried: reusing log files to avoid allocating page cache, and applying on followers in larger batches.

## What remains of an entry's cost

After gRPC was replaced and the archive node got its segments, `perf` of six shard replicas at 400 orders/s (0.27 cores, one run on a busy machine) gave these shares: the state machine 14%, the log's write and
fdatasync 13%, the checks for deleted files 2.5%, sockets and TLS about 25%, the scheduler 16%, Raft with its encoding about 5%, and the leader's side of an append to the archive 1.5%. A follower is woken by one message
for each entry, and makes one fdatasync. Checksums do not show. So `raftgroup` has little left of its own, and these were rejected on paper:

| Option | Estimated gain at 4,000 certificates/s on 2 shards | Cost |
|---|---|---|
| Send entries at once only to a quorum, and to the others with the heartbeat | 9 µs per certificate | One slow fsync of a follower delays the commit, and no second follower is ready to lead |
| Overwrite log files of zeros | 4 µs | Each byte is written twice |
