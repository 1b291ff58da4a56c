# DNS queries on one TCP connection

**Problem.** A renewal sent 5.5 DNS queries, each in its own datagram. With the responses those were 11 of its 50 packets, and [a packet costs a frontend's machine 16 µs](storm-table-1.md). Each batch also took
a socket for every resolver that it asked, for up to 10 s, so lookups failed when a frontend was out of descriptors.

[Two](validation-cost.md) [earlier](frontend-loop.md) entries had rejected TCP, because many resolvers answer a connection's queries in turn. Nobody had tried it.

## What real resolvers do

One connection, 40 new names every 10 ms, and a name server that takes 200 ms. Three runs each:

| Resolver | Queries in progress | Median latency, s | Segments for each response |
|---|---|---|---|
| Unbound 1.17.1 | 800, 840, 799: all that were sent | 0.21, 0.22, 0.21 | 0.08, 0.09, 0.11 |
| BIND 9.18.49 | 22, 22, 22 | 1.0, 1.0, 1.0 for only 200 names | 0.62, 0.66, 0.63 |

I had expected a limit of 32 in Unbound. It showed none, and its responses share segments. So the design must use a deep pipeline where it works, and notice where it does not.

## Design

- **The connection delivers only complete answers.** A lookup that has another response, or none after 0.5 s, goes to a batch over UDP. So the rules that decide whose fault a failure is, which took a dozen
  [fixes](fixes/validation), are unchanged. The leftovers of 100 ms share their batches, so a silent domain in every flush costs a tenth of the sockets.
- **A marker ends each write:** a query for `localhost`, which no subscriber can delay. If it has no response after three sweeps of 100 ms, the connection closes, and all its lookups fall back. That one test
  covers a paused resolver, an overloaded one and a shallow pipeline. The delay before the next connection doubles up to a minute.
- **One connection at a time.** With one to each of 8 resolvers, few responses would share a segment. It is replaced every 5 s, which spreads the frontends over the resolvers and their threads. If that fails for
  lack of a descriptor, the old one stays.
- **Only under load,** from 8 lookups in a flush. Unbound accepts 10 connections for each thread by default, and idle nodes must not occupy them.
- **Resolvers are ordered by the latency of that same query** in their probes. The latency of real lookups would mostly measure the domains.

| Not built | Why |
|---|---|
| Several connections with 22 queries each, for BIND | At 9,000 queries a second that is 40 connections, and nearly a segment for each response. |
| A cache for the CAA records of parents | A flush asks each question once, so `test` costs 100 queries a second. A cache would also allow an answer from before the order. |
| A limit on the sockets for UDP | Silent domains would use it up, and healthy lookups would then fail earlier than at the process's limit. |

## Results

The storm mix at 500 renewals/s, from a capture. DNS had 10.9 packets for each renewal, and now has 1.4 with the test resolver, which writes every 2 ms. That is about 700 a second at any higher rate too.

The frontend's CPU time for each request, beside an unchanged one [in the same cluster](frontend-switches.md), at 300 renewals/s each on 4 busy cores: **0.946, 0.939, 0.962.** On an idle machine the frontend without it took [3 to 8% more](frontend-lower-layers.md). That is on loopback, without the estimated 150 µs of the packets.

Real resolvers with name servers 300 ms away, and CAA checks of new domains. Unbound has `deploy/unbound.conf`. One run each:

| Load | Before: passed; p50, p99 | Now | TCP segments |
|---|---|---|---|
| Unbound, 2,000 checks/s | All; 0.32, 0.66 s | All; 0.32, 0.37 s | 2,582 for 41,000 queries |
| Of which 250/s have silent name servers | All healthy ones; 0.32, 0.71 s | All; **0.37, 1.17 s** | |
| 500 healthy and 500 silent | All; 0.33, 5.3 s | All; 0.41, 2.5 s | |
| 1,000 and 1,000 | 71%, and none blamed | 71%, and none blamed | |
| BIND, 400 checks/s | All; 0.31, 1.5 s | All; 0.31, 1.5 s | 73 |

The second row is probably slower because one of Unbound's threads gets all first queries.

## What remains

While every resolver is slow or has a shallow pipeline, all lookups use UDP, and a batch with a silent domain keeps a socket for each resolver for 10 s. The probes need new sockets too, so a process without descriptors
reports its resolvers as unresponsive. Only the DNSSEC check then uses the connection, because its failure would stop all lookups.

Tests: `internal/validation/stream_test.go`.
