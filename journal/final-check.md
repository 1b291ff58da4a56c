# The final check of the promises

A model-labelled check, by a model that wrote none of the code. It reviewed the day's changes to tests and to the load generator, listed
the promises of the manual in [guarantees.md](../docs/concepts/guarantees.md), and recorded histories under faults with new seeds. The figures are in
[earlier-figures.md](earlier-figures.md#faults-under-load). The runs on one machine used aa9c376; the separate machines and the simulation
used 046dc96, which adds one read path to the shard.

## Changes to tests

| Change | Judgement | Action |
|---|---|---|
| `TestOverloadScenarios` on one CPU with `--max-in-flight=4000` | The CPU limit is sound. But the generator's bound could have kept the overload from the server, and no assertion would have noticed. | It requires refusals, each with `Retry-After`. |
| The rewritten admission tests | They lost the assertion that a congested shard leaves the CPU to handshakes. The time to grow the budget went from 1 to 1.5 s with the new controller. | The assertion is back. |
| The generator drops subscribers without a connection, uses odd ports, and finishes answered handshakes first | Real faults of the generator. Latency still counts from the scheduled arrival. It opens fewer connections, so earlier overload figures are not comparable. | One run has 10% `--clients new`. |
| `--capacity-fraction` | Stricter: retries stay on, and `latency` applies. But it silently removed the flood from *flood*. | Refused for scenarios with their own load. |
| Parallel end-to-end tests | No assertion changed. | |
| An order without a certificate is no renewal; `MAILTO:` in upper case; a bare suffix is refused | The earlier assertions were wrong. | |
| An omitted revoked range is kept only up to the tree size | Weaker on purpose: the list is unsigned, and a forged one must not last. Documented. | |
| Account key in a CSR, silent peer, probe, unreadable requests, rate limit subjects | Moved, with the same or more cases. | |

## The HTTP/1.1 loop, the gate and the listener

51 malformed or ambiguous requests went through the server's own listener. None hung it, and none that conflicted in its framing let a
second request through, with the exception below.

- **Fixed:** fasthttp allocates an announced body at once. A header of 60 bytes held 140 KB, or 270 KB if chunked, on each of up to 100,000
  connections. A body now grows as it arrives, which leaves 15 KB. My first fix used net/http's chunked reader, which waits for an oversized
  chunk instead of refusing it; an end-to-end test caught that, and the server now reads chunks itself.
- Left: `Transfer-Encoding: identity` without a length counts as no body, where RFC 9112 requires 400. fasthttp does not keep that field.
- Fixed afterwards: an empty line after a body started the 5 s read timeout, so an otherwise idle connection ended with 408.
- Left: a client that sends a request every 2 s is never evicted, and there is no limit of connections per address.

## Fault runs

No safety check failed in any run. `make test-mutations` detected all 17 mutations. Simulation seeds 7,200,001 to 7,300,000 had no failure.

| Run | Seed |
|---|---|
| `old-disks`, `sequencer-kills`, `whole-roles.txt`, `slow-mirror`, `spaced-leaders.txt` | 71101 to 71105 |
| `mirror-outage`, `random`, `leader-faults`, `empty-disks`, `bad-disks` | 71106 to 71110 |
| `overload`, with HTTP/2, `flood`, `overload-delayed-mirror` | 71201-3, 71211-3, 71221-3, 71231 |
| Separate machines | 73001 |

Three earlier trials failed too: `whole-roles.txt` (seed 9101) and a 75 s mirror outage (9102) on `latency`, and `overload` (9103) with 70%.

Most runs at 80% missed a latency target, and I changed neither the limits nor the workload. Two causes mix:

1. **The machine.** Five clusters ran side by side, and the rate fell in separate ones in the same seconds, twice while a compiler ran beside
   them. I expected a repetition of `slow-mirror` and `empty-disks` with fewer neighbours to pass. Both failed again, while capacities measured
   beside them ranged from 1,117 to 2,465/s. A third `slow-mirror` run (046dc96), alone on a 6-core virtual machine, issued 98.4% within 10 s
   but still missed its p99, so the neighbours are not the whole cause. Its servers used 91% of their CPU at 80% of the capacity. No run at 80%
   without a fault was made for comparison.
2. **The backlog.** It is real, because it shows on separate machines too. A stall of 10 s at 80% needs 40 s to drain at best. There the
   cluster delivered only 83% of its capacity while 40,000 clients retried and reconnected, 5% more than the valid arrivals. The backlog halved within a
   minute, partly through timeouts. The earlier collapse to half the capacity did not recur. I had spaced the faults for the ideal drain
   time, so the second part of that run never had an empty backlog.

Refusals are drawn among old and new orders alike, so a backlog also makes new orders late. Serving retries first, or new arrivals first,
would change that; neither was tried.

After 5 s without three mirrors, deliveries resumed only 4 s after the partition ended. That fits TCP's retransmission backoff between the
recording proxy and the mirrors, but was not traced.

## A control for the slow mirror
Three clusters ran for 10 minutes on an otherwise idle machine, each with 18 nodes on 2 cores. The p99 was 5.8 s with the slow mirror at
80% load, 5.9 s without any fault at 80%, and 2.3 s with the slow mirror at 60%. Most half minutes had a worst second of 0.6 to 2 s, and
some 5 s or more, at different times in each cluster. The servers used 1.7 to 1.8 of their 2 cores at either load. The cause is not known.
The next thing to test is background work, such as the compactions of six shard replicas that share those cores.
