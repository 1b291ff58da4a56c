# What the frontend's sockets, TLS and runtime can still give

**Problem.** Frontends took 3.8 of a renewal's 5.4 ms in [the storm](storm-table-1.md), and peaked at 2,105 MiB. On one machine they take 1,500 of 2,150 µs, and the target for the sum is 1,450.

**Method.** Five frontends of one cluster each differed in one switch, as in [frontend-switches.md](frontend-switches.md), on an idle 32-core EPYC without IFMA. A figure is the CPU time for each request
in 23 s, relative to the unchanged frontend. The variants changed places between runs. The first three runs had 1,300 renewals/s for each frontend. The others had 1,000, with sites that take 500 ms and name servers that take 60.

| Variant | Storm mix | Slow sites | Resident MiB | Decision |
|---|---|---|---|---|
| Without [DNS over TCP](dns-stream.md) | 1.030, 1.059, 1.040 | 1.037, 1.077, 1.085 | The same | DNS over TCP stays. |
| With `Connection: close` in [validations](frontend-packets.md#the-sites-fins) | 0.992, 0.991, 1.000 | 0.983, 1.018, 1.000 | The same | Omitting the field saves 3 packets, and gains nothing on loopback. It was [undone](fixes/validation/response-without-a-length-waited.md). |
| `gc_headroom_mib = 768`, which halves the collections | 1.018, 0.979, 0.986 | 0.959, 1.008, 1.007 | +490 | Not the default |
| `GODEBUG=gcshrinkstackoff=1` | 0.999, 1.005, 0.998 | 0.974, 0.995, 0.996 | +55 | Not kept |

**An HTTP/2 handler that writes its own response,** without a second goroutine and without yielding on a connection with under 8 streams, cost 1.018, 1.030 and 1.021 on 4 saturated cores. I had expected 0.99.
The yield probably puts several responses into one write even there. It was not kept.

## Threads and ticks

Some frontends of those runs had 6 to 8 threads for 2 cores of work, so I suspected that each collection makes the governor double them. Four frontends, measured for 16 s, with 1,750 renewals/s or 2,250 pooled orders/s each:

| Variant | Storm mix | Pooled |
|---|---|---|
| No cooldown after the governor has raised its limit | 0.984, 1.005, 0.996 | 0.990, 1.012, 1.001 |
| A fixed number of threads: 4, or 3 for pooled orders | 0.973, 1.002, 0.997 | 1.000, 1.010, 0.994 |
| Ticks of at most 5 ms | 0.973, 1.012, 1.015 | 0.986, 0.940, 0.999 |

The guess was wrong: the limit rose far only in the first run, in which the host withheld CPU time. There the fixed threads saved 3%, and their requests took 216 instead of 143 ms. The run with 0.940 had 2 threads instead of 3. Nothing was changed.

## Go's profiles are biased here

`pprof` gave 4.3% to the function that encodes DNS queries, and `perf record -g -F 1777` gave it 0.07%. The likely cause is that Go's samples fall on the kernel's timer tick, while the socket loop, the DNS flush
and the frames are aligned to the same clock. Use `perf` with an odd frequency for anything that runs at the start of a tick.

## What stands in the way

A `perf` profile of a frontend at 500 renewals/s with IFMA, before DNS over TCP:

| Work | Share | What would lower it |
|---|---|---|
| Kernel | 28%: writes 8.6, closing 2.9, connecting 2.3, DNS 2.2, reads 2.0 | Fewer requests. A response is one write, and a validation needs its own socket. |
| Signatures | 12%, and 16% without IFMA | [Nothing above 1.2%](signatures-without-ifma.md#costed-and-not-built) |
| Handshakes | 10% | Another TLS library |
| Allocation and collection | 9%; 15% with 7,000 goroutines | No caller allocates over 4% of the 75 KB. |
| The scheduler | 4% | Fewer threads, which cost latency |
| The rest | 37% | No function of this project has over 2.3%, with its libraries. |

So these layers have given about 5% of a frontend's process, and 12 of its 51 packets. They cannot give the 30% of the target.

## Memory

A request that waits has a stack of 14 KB on average, and the collector lets the heap grow by its live size plus the headroom. So a backlog raised the peak by twice what it held. A frontend now sets the runtime's memory limit
after each collection: to 1,792 MiB, or to 1.25 times its used memory if that is more. A fixed limit would make the collector run continuously in a frontend that has more descriptors and really needs more.

This machine cannot fill 2 GiB, so a build with a target of 640 MiB ran at 5 times its capacity, alternating with the unchanged one. It peaked at 622, 640 and 643 MiB, against 850, 782 and 831. The machine was too busy to compare their rates.
Putting the heap's first 2 GiB on huge pages, instead of 1, was never measured, and [was undone](fixes/overload/huge-pages-exceeded-a-data-limit.md).

## Overload at 5 times the capacity

It is not fixed. Single runs on busy cores:

| Clients | Servers' cores | Delivered | Where the rest goes |
|---|---|---|---|
| Pooled (`overload`) | 2 | 68% of 1,185/s | A rejection takes about 42 µs: the write 17, TLS and HTTP 9, the read and `epoll` 5, the JWS 4. That is 11% of the cores. Another 11% were idle or withheld. The admitted orders probably cost more too, among thousands of cold connections. |
| A connection for each order | 1 | 293/s and 363/s, of about 450 | A reset takes 22 µs, of which 19 are the kernel's `accept4` and `close`, and each missed order makes four. The generator was at its limit too. |

A rejection without parsing the JWS would gain 1%. To refuse connections before `accept4`, the listener would have to close for all networks, and a load balancer would take the frontend for dead. Neither was built.
