# Overload by clients with a connection for each order

The runs are single ones on pinned cores of a busy machine, unless a line says otherwise.

## Problem

At 5 times the capacity such clients got no answer: a 503 needs a handshake, which costs a third of an order, so four refusals cost more than one certificate. A reset costs 16 µs,
of which 12 are `accept4`, `setsockopt` and `close`.

## Steps

5,000 orders/s, on 2 cores that carried 992/s. The generator's 3 cores were 85% busy, and its delay acted like a long round trip.

| Version | Certificates/s | 503 after a handshake |
|---|---|---|
| A reset after 5 s, or when half of the listener's connections wait | 278 | 91,618 in 60 s |
| A handshake that waits also pays for its order; the generator does not reconnect at once after a reset; batched sockets | 877 | 2,183 in 16 s |
| Also, the rate of handshakes stays within 1.2 times its mean | 812 | 0 |

I expected the existing rule, one handshake for each order while requests wait, to be enough. But while no request waited, handshakes took the whole budget, and their orders came a second later: 2,500
handshakes a second for 400 orders. Admitting handshakes only while few orders wait has the same dead time, and a window of outstanding connections can be filled by silent ones; neither was built.

The generator's client repeated a request three times at once after any lost connection, which is meant for an idle one that the server has closed. With resets that made 11 connections for each certificate.
I made it stop after a reset in the handshake, and the figures on this page are of that generator. That flattered them, and was [reverted](generator-and-real-clients.md).

A short queue of handshakes, with resets at once, was tried in the model and dropped: a client that retries then costs a reset every 250 ms, whereas one that waits costs nothing.

## Pacing

| Controller | In virtual time, with 1 s from handshake to order | On a cluster |
|---|---|---|
| 1.2 times the mean rate | 80% | 102% of 449/s on one core |
| A rate that moves by 10% a second toward a CPU delay of 40 ms | 83% | |
| The same toward 20, 13 and 10 ms | 89, 87, 85% | 20 ms, on an otherwise idle machine: 72, 86, 83%, with 5% of the cores idle |
| **Toward 40 ms, while the CPU budget aims at 80** | over 85% | 0 to 3% idle |

Pacing beside other waiting work starved the handshakes, since that work keeps the delay at its target. It therefore applies only while nothing else waits.

## Pools

Prepayment was wrong for pooled HTTP/1.1 clients. Their pool stops growing only when enough connections carry refusals, and each handshake now cost four times as much of the budget. After a stall of the
shard in a flood, the steps of admitted orders left 6 handshakes a second.

| A flood of 7 times the capacity, with a stall of 5 s | Resets | Other accounts within 10 s |
|---|---|---|
| Every handshake prepays | 8,184 | 87.1% |
| At 16% less load: none of a network that reuses connections does, and those get 256 a second in any case | 800 | 89.5% |

At first a single reused connection marked a network for 30 s. One of three runs then had 8,203 refusals after a handshake, probably for that reason, so it is now a score.

The limit on an account's newOrder requests in progress kept the flood from starting orders during the stall. The others still miss their 99%: the flood's new connections come from their address, and
the account is unknown before the handshake.

## Networks that complete no order

Each of 24 greedy addresses had a share. They now have one together, once they have sent 100 ms of work that had to wait. A table without tags would have put 24 in 16,384 ordinary addresses into that share,
so it stores the network. In virtual time, on a machine 1.5 times slower, the admitted orders rose from between 92 and 97% to over 99%.

`greedy-all` on the renewal storm then gave 98.4% twice, on an otherwise idle machine. 0.5 points were hanging sites, whose verdict takes 17 s while the generator waited for 15. The rest were mostly late orders, probably
those that validate 10 names in turn: each of their 40 requests waits for the CPU several times, and the greedy clients kept that wait at 40 ms. With a target of 8 ms beside them, the p50 was 1.2 s instead of 2.2 s, and the p99 6.4 s instead
of 10.5 s, but on a faster machine at about the same rate.

## Refusals of pooled clients

A refusal takes about 20 µs over HTTP/1.1: 8 to write, 5 to read, 4 for the JWS. Skipping the JWS would gain 2% of the capacity at 5 times the load, and would lose the account, by which a flood is told from the others. Not built.

## Clients that reconnect

With the generator's [three reconnections](generator-and-real-clients.md) back, one run on a quiet machine delivered 58% of 1,110/s, and only 29% of the other orders had a reset within 6 s. Each attempt waited for 5 s,
so the orders in progress reached the generator's limit, and it dropped the rest. I had rejected a short queue because waiting clients cost nothing. But a queue that is always full admits no more than a short one.
While paced handshakes are being refused, it now has the length for one second (`TestClientThatReconnectsInAnOverloadHasItsResultWithinSixSeconds`).

A reset takes 15 µs in a profile, nearly all in the kernel's `accept4` and `close`. At 5 times the capacity, four attempts make 16 resets for each certificate of the capacity, or 240 µs beside its 1,750. So at most 86% can
remain, and the gate's model delivers 78%. A socket filter can drop a SYN for less, but then the client gets a timeout instead of a reset.

## The order of waiting handshakes

The expected-failure tests of `frontendModel` had been deleted. They are back, with fixed hash functions, so each run gives the same figures. That made single constants comparable. Orders within 10 s, at 80% load:

| Variant | After 10 s without a shard | 2.5 s of each 10 s without one | Beside a flood, after a stall of 5 s |
|---|---|---|---|
| The newest first from a wait of 4 s | 76.4% | 93.3% | 90.6% |
| From 2 s | 79.3% | 95.2% | 90.7% |
| **In order until the reset at 5 s** | 82.7% | 93.3% | 90.7% |
| That, and no burst of 2,048 handshakes for each CPU | 82.7% | 95.1% | 96.3% |

The first row was a regression from the second release's 83%, which the deleted test would have shown. The last row won in the model and lost on a cluster: at the start of `overload` and `flood` the pools grew to
the connection limit, with thousands of resets, where the burst had stopped them at 10,000 connections without any.
