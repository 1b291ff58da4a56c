# CPU cost of validation and CAA

**Problem.** The first version used a socket and a goroutine for each DNS query, `net.Dialer` and `http.Request.Write`.
One http-01 validation and one CAA check took about 6 verify units, half of the whole budget.

`BenchmarkChecks` offers 3,000 checks/s to a validator on 2 cores, with the responders in another process, and reports
process CPU time. About 36 µs of each figure is the load generator's timer. On loopback the kernel charges the
receiver's packet processing to the sender. The machine was shared and busy.

## DNS

| CAA check of `www.site.test` | CPU | Allocations |
|---|---|---|
| A socket for each query | 226 µs | 99 |
| A socket for each batch | 95 µs | 16 |

A batch holds up to 64 queries, and uses one `sendmmsg` call and few `recvmmsg` calls. An idle client sends at once.
The tables here were measured with 5 ms between batches. The interval is now 10 ms, which adds 5 ms to an average order:

| Interval | CAA, 3 runs | http-01, 3 runs |
|---|---|---|
| 5 ms | 82, 79, 86 µs | 186, 188, 192 µs |
| 10 ms | 74, 76, 69 µs | 176, 179, 176 µs |

Options that were considered and not built:

- **Long-lived shared sockets** would save the socket's setup, about 7 µs a check in the profile. They need a table of
  pending IDs and a timer wheel, fix the source port, and land on one thread of a resolver that uses `SO_REUSEPORT`.
- **A cache** would help only for top-level domains and shared parents. A batch already asks each question once, which
  removes nearly all of those queries with no staleness. A lookup never joins a query that was already sent.
- **Pipelining over TCP** batches better, but many resolvers answer one connection's queries in turn.

**UDP segmentation offload** was tried and dropped. Sorting a batch by name length and sending each group with
`UDP_SEGMENT` took a CAA check from 74, 72 and 75 µs to 58, 63 and 59, and left http-01 unchanged (167, 168, 155 against
158, 170, 170). That is its best case, because the benchmark's names have nearly one length, and it would need a fallback
for kernels and devices without the feature.

## http-01

Three alternating runs of each step, in µs; each row includes those above it.

| Step | Runs | Allocations |
|---|---|---|
| First version | 405, 454, 336 | 133 |
| Batched DNS | 276, 242, 223 | 80 |
| A formatted request and a pooled reader | 260, 241, 236 | 69 (5 KB instead of 14) |
| `TCP_QUICKACK` off, so that the request carries the handshake's last acknowledgement | 266, 238, 227 | 76 |
| Own `socket` and `connect` calls instead of `net.Dialer` | 243, 213, 188 | 49 |

The third and fourth steps are within the noise; they stay because they remove 9 KB of garbage and a packet. I expected
more from them. `net.Dialer` always waits for the poller, even when `connect` has finished, and then reads the error
state and both addresses and sets `TCP_NODELAY`. On a real network the wait remains, so the last step gains less there.

In the profile of the second row, about 85 µs is the kernel's: `connect` 35, `sendmmsg` 17, `close` 12, `socket` 10,
`write` 10. That is the floor for a protocol that needs a new connection for each name.

## The test DNS server

It builds a response in 111 ns without allocating. With 4 sockets and `recvmmsg`/`sendmmsg` it answered 318,000 and
246,000 queries/s in two runs on the busy machine, at 7.8 µs of CPU each, nearly all of it in the kernel. So a storm's
250,000 queries/s take about 2 cores.

## In the renewal storm

Two profiles of frontends after the socket loop, with all samples below package `validation`. Each is one run on a machine with IFMA, without perspectives.

| µs per renewal | 2,550/s on separate machines (one of two frontends) | 440/s on 3 shared cores |
|---|---|---|
| All validation and CAA checks | 249 | 270 |
| Of that, system calls | 131 | 135 |
| Opening and closing connections | 106 | 85 |
| DNS batches: sending, receiving and parsing | 55 | 56 |
| Waiting for lookups (`select` and timers) | 15 | 16 |
| `http.ReadResponse`, without its reads | 14 | 14 |

The system calls are those of a new connection for each name, and of the DNS batches. The rest is flat: no function that could go has 20 µs, which is about 1% of a frontend. So nothing was changed.
A second HTTP parser for the usual response would save under 14 µs, in the code that decides who controls a name.
