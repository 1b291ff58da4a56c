# Compressed runs in the sequencer's Raft log

**Problem.** With the WAL archive, the log alone took 453,000 entries/s, and the target is 500,000. [The bytes on the disk](wal-archive-cost.md#compression) were the limit: an entry of 241 bytes is 320 in a run,
which three replicas write, the leader copies into two messages, and the archive compresses.

| Option | Outcome |
|---|---|
| Compress every Raft entry in `raftgroup` | It would run on the leader's loop, and cost the shards CPU time for commands that are small. Rejected on paper. |
| The shard compresses its run | The leader must change each deadline, so it would decompress and compress again. |
| **The leader compresses a run with S2 on the goroutine that received it** | Chosen. A replica decompresses it on its loop, into a buffer that it reuses. |

`mtca-sim log-bench --rate 600000 --duration 5s` on an idle 32-core AMD EPYC, alternating, with one binary and a temporary switch:

| Runs | Entries/s | CPU time of the 3 replicas, µs per entry |
|---|---|---|
| Plain | 393,349, 475,026, 510,803 | 16.5, 13.2, 11.8 |
| **Compressed** | 512,433, 524,408, 505,919 | 11.0, 11.0, 10.7 |

The target is met in 3 of 3 runs, by 1 to 5%. The medians differ by 8%, but the plain runs rose from one to the next, and the last equals the compressed ones. Each plain run came first on its turn, so
the first may have paid for memory that the virtual machine had not used yet. The gain in CPU time is at least 9%. The generator leaves the account key's hash zero, so real runs compress less.

## The sequencer's disk

It is not the Raft log, which is bounded. At 70 orders/s, batch records are 310 bytes for each certificate, and the entry with its hashes about 90. A record is four signatures, which do not compress, so only
[fewer rounds](batch-record-size.md) would shrink it, at the price of latency. That is unchanged.
