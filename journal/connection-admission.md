# Admitting connections under overload

## Problem

The frontend's gate limits new orders, but a TLS handshake comes before any request. While orders wait at the gate, an
open-loop arrival finds no idle connection and opens one. At 5 times capacity those handshakes took all of the CPU.

The test cluster had one frontend and one shard, all on 2 cores of a busy 32-core machine, and carried 600 orders/s. It
was offered 3,000/s for 20 s. Each row is one run, and other jobs took a varying part of the 2 cores.

| Option | Cores obtained | Certificates/s | Connections per certificate |
|---|---|---|---|
| No limit on handshakes | 0.97 | 10 | 70 |
| A second gate in `GetConfigForClient`, which fails the handshake after 2 s | 1.01 | 144 | 17 |
| The same, at a higher priority and with at most 10,000 orders in flight | 1.45 | 247 | 7.2 |
| A second gate in front of `Accept`, otherwise as the previous row | 1.93 | 451 | 0.96 |

Failing a handshake looked cheap, but clients reconnect at once, and each attempt costs an accept, a goroutine and a
ClientHello. At only 900/s that variant issued a fifth of the orders in time.

## Choice

`admission.Listener` paces `Accept` with its own gate, which follows only the CPU delay. A waiting connection stays in
the kernel's backlog at no cost. The gate for orders is not shared, because a congested shard lowers its rate, and
clients should then get a 503 rather than no connection.

The price: while the CPU is saturated, a new connection can wait longer than the 6 s within which requests are answered,
and the backlog is not fair between clients.
