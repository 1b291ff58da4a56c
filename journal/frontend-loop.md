> This entry describes the work that ended at 6414bd3 (recorded as ea7c5f9). The product has the socket loop in a later form ([frontend-roofline.md](frontend-roofline.md)).

# An event loop for the frontend

**Problem.** A frontend takes three quarters of a cluster's CPU time. A profile of pooled orders had 28% in system calls,
21% in [signatures](signature-verification.md), 7% in allocation and 5% in the scheduler. The rest was flat.

**Method.** On the 8-core virtual machine one build took between 520 and 1,500 µs per certificate, depending on the other
machines of its host. So the two frontends of one cluster ran different builds at the same time, for 10 s, and each figure
is the ratio of their CPU times in one run. Equal builds gave 0.997, 1.011, 0.999 and 0.998. Unless noted, a frontend had
1,000 pooled orders/s, or 300 to 450 of the storm mix.

These ratios are not divided by each frontend's certificates, and the slower one got fewer. They therefore overstate the gains that add
latency; [frontend-counts.md](frontend-counts.md) has the correction and the later changes.

## What each change gains

| Change | Pooled | Storm mix | Cost | Kept |
|---|---|---|---|---|
| `internal/socketloop`: input in ticks of 4 ms, output in batches | 0.926 | 0.923, 0.914, with output in the ticks | an estimated 20 ms per order under load; up to 20 MiB | yes |
| DNS responses in the same ticks | 0.999 | 0.937 | two more waits for a tick | yes |
| Events inside results instead of channels; no context for a first http-01 request | 0.992 | | | yes |
| Known keys verified in batches, after at most 1 ms | 0.976, 0.964; reused authorizations 0.962 | 1.016 | | yes |
| HTTP/2 fields as literals; URLs, tokens and nonces with fewer allocations | 1.002, 0.983 | 1.002, 1.007, 0.967 | headers as large as in HTTP/1.1 | yes |
| The same, with pooled buffers for certificates over HTTP/2 | over HTTP/2 0.936 | 0.976, 0.994 | | yes |
| No spare thread, and threads 85% busy | 0.888, 0.958, 0.939; at 1,500/s 0.863, 0.895 | | 0.1 s per order | on a full machine |
| The same, only while the machine is 80% busy | at 1,300/s 0.941, 0.982 | 1.012 | | yes |
| Coroutines on event loops | 0.881, 0.868 | 0.908 | 0.08 to 0.16 s per order | `experiments/coroutines` |
| Calls to other nodes in the ticks | 0.969, 0.962 | 0.970 | five more waits for a tick | no |
| `GOGC=25` | 1.007, with 228 instead of 365 MiB | | | no |

## The socket loop

The runtime's poller wakes a thread for nearly every packet, and each goroutine reads once more for `EAGAIN`. The loop has
its own epoll instance, reads into the buffers of the waiting goroutines, and then resumes them together. It is a
`net.Conn`, so `crypto/tls`, both HTTP versions, admission and validation are unchanged, and a slow handler delays nobody.

- **The tick.** Ticks of 2, 5 and 10 ms gave 0.930, 0.902 and 0.812. On a single thread, 20 ms gave 0.875 of 5 ms. An order
  waits for input about 7 times, so each millisecond of the tick adds 3.5 ms to it.
- **Output** first waited for the tick too. It now leaves when the runnable goroutines have run, which costs 1 to 2% and
  removes half of the waits.
- **The first version always ticked.** A single client then took two ticks per request, and a test with thousands of
  requests in a row timed out. It now ticks from 1,500 events/s, and a connection counts only once in 10 ms.
- **The epoll instance is in the runtime's poller only while the loop does not tick.** A blocking `epoll_wait` would keep
  a thread's processor until the monitor takes it back, and a permanent registration would wake a thread for each packet.

## Coroutines against goroutines

`experiments/coroutines` runs the same handlers as pooled `iter.Pull` coroutines, which suspend for sockets, calls, lookups,
signatures and jobs. One loop runs them all, and another starts when a coroutine has waited for 5 ms.

I expected the gain from cheaper switches. There is none: the cost is in the number of threads.

| Comparison | Ratio |
|---|---|
| Coroutines to goroutines, both with `GOMAXPROCS=1` | 0.997 |
| Goroutines with `GOMAXPROCS=1` to those with the adaptive limit, at 750/s | 0.764 |
| Goroutines with 2 threads to those with 3, at 1,300/s | 0.934 |
| Coroutines to goroutines without a spare thread | 0.983; storm mix 1.051 |

A burst of requests spreads over all threads. Each must be woken, and then loads the same code into another core's cache.
In the profile every function gets cheaper with fewer threads, not just the scheduler. Both ways to use fewer pay in
queueing. With both frontends alike, before rounds were shortened:

| p50 / p99 in seconds | 700/s each | 1,000/s each |
|---|---|---|
| Goroutines | 0.40 / 0.57 | 0.47 / 0.70 |
| Goroutines without a spare thread | 0.50 / 0.77 | 0.54 / 0.83 |
| The same, with a thread more from 5 instead of 15 ms of mean delay | 0.51 / 0.70 | 0.57 / 0.83 |
| Coroutines | 0.49 / 0.68 | 0.63 / 1.00 |

Goroutines stay, because they are as cheap at the same latency and cannot be stalled. The first coroutine build had missed
two waits, at the gate and for another request's load of a subtree, and a fifth of all orders timed out. Any later wait on a
channel would do that again. A frontend gives up its spare thread only while the whole machine is over 80% busy, where that
thread would wait for a core anyway.

Explicit state machines were not built. Beyond coroutines they save only the cold stacks, for a second form of each handler.

## Against the release

The frontend alone, beside one of 58bd425 in the same cluster, with the signature lanes and the new admission. The whole
cluster's targets were 0.5, 0.6, 0.7 and 0.5, so the frontend misses each.

| Workload | Orders/s each | Ratio in 3 runs | Peak memory, against the release |
|---|---|---|---|
| Pooled | 1,200 | 0.78, 0.74, 0.82 | +5 to +8% |
| Storm mix | 400 | 0.81, 0.83, 0.83 | 0 to +5% |
| A connection per order | 550 | 0.81, 0.87, 0.85 | +1 to +22% |
| Reused authorization | 1,800 | 0.77, 0.77, 0.78 | +9 to +13% |

Shortly before the last steps a pooled order had 25% in system calls, 13% in signatures, 10% in allocation and collection,
and 10% in the scheduler and timers. No other part had more than 8%.

`greedy-all` is near its limit of 99% with and without the loop, and perhaps worse with it. These are the orders within 10 s,
with the measured capacity, of which 60% was offered. I did not find the cause of the first run, which had an earlier build.

| Subscribers' connections | Runs |
|---|---|
| In the loop | 45.7% (1,750/s), 99.0% (2,860/s), 98.8% (2,404/s), 96.2% (1,316/s) |
| In the runtime's poller | 99.1% (1,663/s), 99.6% (1,216/s), 97.3% (2,546/s) |

## Not built

- **DNS over TCP.** Many resolvers answer one connection's queries in turn, so one slow domain would delay all.
- **Accepting in the loop.** Moving a socket from package `net` takes 4 system calls, about 1.5% of an order with its own
  connection. The PROXY protocol would need a second path.
- **Cheaper handshakes.** Two thirds of one are X25519, ML-KEM and the signature, inside `crypto/tls`.
