# Frames on TLS, and one batch period

## Problem

The interval between frames followed the rate of the process, not of the link. With 16 frontends and 8 shards a frame carried one record, each arrived at its own
instant and woke its receiver, and the wide cluster cost about 1.9 times as much as 2 and 2. The target is 1.3. A call to a shard also waited for three unrelated timers:
the frontend's, the Raft linger and the reply's.

## gRPC

The package used one stream per connection and its own records, so of gRPC it needed only TLS and a length prefix. In return each frame passed through two more goroutines,
gRPC's writer and reader, and each 16 KiB was a system call. In a frontend's profile at 250 renewals/s, those two goroutines had 5.2%, with the kernel, and `SendMsg` and `RecvMsg` about 2%.

`BenchmarkCall` gives the CPU time of both ends in µs, for two alternating runs on 4 cores of a busy Xeon. A call alone includes the benchmark's own sleep and wake-up.

| Call | gRPC | Frames on TLS | Allocations |
|---|---|---|---|
| Alone, 200 bytes | 320, 309 | 197, 199 | 39 to 12 |
| One of 500 concurrent ones | 19, 20 | 13, 13 | 13 to 10 |
| Alone, 100 KiB | 1,860, 1,845 | 1,282, 1,328 | 53 to 24 |

That includes reused frame buffers, one `write` for each 128 KiB, and system calls that do not notify the scheduler ([wake-ups.md](wake-ups.md)). These were not timed separately.

| gRPC gave | Now |
|---|---|
| A version in the service name | A version in ALPN. A second, versionless protocol lets a later release state its reason after the handshake. Earlier releases offer only `h2`, and get a TLS alert. |
| A status code for a removed member | A last record |
| A ping each minute | A frame from the client every 30 s, and an idle timeout |
| A window of 16 MiB | TCP's. The receiver never stopped reading, so the bound was always the sender's queue of 64 MiB. |

One goroutine that writes to all connections was rejected on paper. It saves about 1 µs a frame, and `crypto/tls` cannot resume a write, so a full socket would need a second path.

## The period

Frontends send at the multiples of a period on the wall clock, and state it in each frame. Only they decide: a server aligns its replies with the period of each
connection, and a shard's leader its entries with the shortest that it has heard. In [timers.md](timers.md) each node had its own rule, so a leader could wait for frames that came
at another period.

One run each of 8 s, on a 32-core AMD EPYC (Zen 3) with fixed periods, before the other changes of this release. CPU time is in µs per certificate. The first wide runs had a noisy host.

| Renewal storm, 4,000/s | Frontends | Shards | Archive | Sequencer | All | p50, s |
|---|---|---|---|---|---|---|
| 2 x 2, gRPC | 2,129 | 606 | 87 | 92 | 3,603 | 1.00 |
| No period | 2,439 | 693 | 84 | 83 | 4,133 | 0.87 |
| 10 ms | 2,159 | 642 | 114 | 79 | 3,696 | 0.88 |
| 20 ms | 2,082 | 539 | 79 | 82 | 3,450 | 1.07 |
| 16 x 8, gRPC | 2,922 | 1,383 | 147 | 229 | 5,524 | 2.02 |
| No period | 2,824 | 1,134 | 180 | 143 | 5,096 | 1.40 |
| 10 ms | 2,737 | 1,358 | 202 | 168 | 5,289 | 1.58 |
| 20 ms, twice | 2,678, 2,618 | 1,094, 982 | 204, 183 | 150, 156 | 4,929, 4,635 | 1.67, 1.09 |
| 40 ms | 2,611 | 770 | 152 | 150 | 4,394 | 1.39 |

| Pooled new orders, 5,000/s, 2 x 2 | Frontends | Shards | Archive | All | p50, p99 in s |
|---|---|---|---|---|---|
| gRPC | 969 | 317 | 39 | 1,441 | 0.61, 0.83 |
| No period | 1,083 | 383 | 53 | 1,632 | 0.49, 0.67 |
| 5 ms | 1,030 | 465 | 123 | 1,725 | 0.41, 0.58 |
| 10 ms, replies at quarters | 987 | 353 | 89 | 1,538 | 0.49, 0.70 |
| 10 ms, replies at tenths | 955 | 345 | 87 | 1,492 | 0.47, 0.64 |
| 10 ms, with the old Raft linger | 927 | 294 | 65 | 1,394 | 0.58, 0.79 |
| 20 ms | 932 | 296 | 61 | 1,399 | 0.63, 0.85 |

I had expected frames to be the cost of a wide cluster. They are the smaller part: most of what a longer period saves is Raft entries, of which each costs its group and the
archive 3 to 5 ms. And each millisecond of the period adds about 14 ms to an order, because its calls follow each other.

So the period is short only where an entry has many requests to share its cost, and long only where there are many groups. The frontend sees both in the records per frame and in its
frames per second. A rule by the fill alone gave 40 ms to a small cluster at 500 orders/s, whose median rose from 0.86 to 1.25 s for no gain.

## Results

The same machine, after the other changes of this release, with 100,000 certificates and runs of 8 s. The two sizes alternated. Times are in µs per certificate, and orders had a timeout of 6 s.

| Renewal storm, 4,000/s | Frontends | Shards | Others | All | p50, s | p99, s | Mean ms of a read |
|---|---|---|---|---|---|---|---|
| 2 x 2 | 1,471, 1,478, 1,509 | 446, 399, 423 | 272, 232, 255 | 2,189, 2,109, 2,187 | 0.70, 0.68, 0.69 | 4.5, 4.5, 4.5 | 17 to 19 |
| 16 x 8 | 1,906, 1,748, 1,763 | 517, 434, 440 | 323, 261, 259 | 2,746, 2,443, 2,462 | 0.99, 0.96, 0.97 | 5.5, 5.4, 5.4 | 38 to 43 |

The ratios are 1.25, 1.16 and 1.13. The wide cluster pays with 0.3 s in the median and 0.9 s at p99. What remains is in the frontends, which at 250 orders/s each
wake for few requests: by `perf`, a third of their excess is the scheduler and the monitor thread, and the rest is spread over all code.

## Latency

A pooled order for a new name makes 10 calls to shards in sequence, of which half are reads, and one to a reader. One run each at 5,000/s:

| Period | Reads | Mean ms of a read, a write | p50, p99 in s | Shards and archive | All |
|---|---|---|---|---|---|
| 20 ms | with the entry | 23, 22 | 0.47, 0.65 | 241 | 1,150 |
| 10 ms | with the entry | 15, 15 | 0.35, 0.44 | 310 | 1,229 |
| **10 ms** | **own ReadIndex** | 10, 14 | 0.31, 0.39 | 327 | 1,203 |
| 5 ms | own ReadIndex | 8, 12 | 0.29, 0.37 | 513 | 1,494 |

A batch with 64 reads or more now confirms them separately, without the entry's fsyncs. Those runs separated the reads of every batch.

**The target of 0.3 s is missed by 0.09 s,** and no period reaches it: 5 ms gains 0.03 s for a quarter more CPU time. The log's round takes about 0.08 s, and each of the 5 requests also waits for a tick of the
frontend's sockets. What would close the gap is fewer calls in sequence. A new name costs three or four of them for its rate limits, and the challenge reads the authorization that the previous request has read.

## Fixed costs

Each frontend probes every replica twice a second, and each probe woke a follower and started a timer on its connection: 860 calls/s at 16 x 8. The probes of all nodes now leave
at the same instants. The checks of all connections and the stall check of a process share one timer phase. Raft's ticks keep their own phase, since replicas that
tick together split their votes more often.

The frontends' probes of their routes are reads, and on an idle shard each cost a ReadIndex round and a call to the archive. They now leave together too. An idle cluster of 16 x 8 on a busy Xeon, by `/proc/PID/task/*/schedstat`:

| Build | Cores | Context switches per second |
|---|---|---|
| gRPC | 0.66, 0.72, 0.69 | 16,500 |
| Frames on TLS, with aligned checks and probes of replicas | 0.52 | 10,100 |
| With aligned probes of routes, and other changes of this release | 0.34, 0.35 | 7,500 |

Probing a connection later while it carries only one-way messages would save about 3 µs per certificate, and leave a paused peer less time. It was not built.
