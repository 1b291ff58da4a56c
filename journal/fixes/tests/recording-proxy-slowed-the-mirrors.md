# The recording proxy slowed the storm's mirrors

**Found by** the full storm, whose uploads took 454 ms on average, and over 1.2 s at times, against 140 ms at a fifth of the size.

**Cause.** A mirror's machine of one core was 22% busy at 50,000 entries/s, except while the monitor read from it. Then it was saturated, and `mtca-sim record-mirror` took half of it, nearly all in the kernel.
The monitor sends up to 128 requests at once, and the proxy kept 16 connections to its mirror. So most requests opened one. Linux reuses ports in `TIME_WAIT` only for loopback addresses, and searched ever longer for a free one.

The mirror with 10 Mbit/s carries 19,000 entries/s, so a quorum needed three of the other four, and a round was slow whenever the monitor read from two. With at most one, uploads took 155 to 300 ms.

**Fix.** The proxy keeps 1,024 connections. Bursts of 128 requests for 55 s, side by side:

| Mirror's address | System time for a request before, µs | After |
|---|---|---|
| 127.0.0.1, for 40 s | 149 | 95 |
| Another local address | 1,187 | 102 |

The first row is why no run on one machine had shown it.

**Test.** `TestProxyKeepsTheConnectionsOfAMonitor`.
