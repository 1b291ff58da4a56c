# The baseline

The tag `baseline` is commit `f1bdf2c`: the first tree in which stock clients obtain certificates from the full cluster,
issuance survives 2 stopped mirrors and a kill of every node, and the reference verifier accepts the result. Nothing on
the issuance path was tuned: it uses `net/http`, `crypto/ecdsa` and one socket per DNS query, and reads the shard before
every write.

One P-256 name per order, fresh http-01 validation, pooled HTTP/1.1 connections, Zipf accounts:

| Machine | Offered/s | Issued/s | p99 | Server CPU per certificate | Verify unit |
|---|---|---|---|---|---|
| 32 shared cores, busy, 60 s (a few commits earlier) | 1,000 | 997.8 | 0.58 s | 74.6 units | 80 µs |
| 8 idle cores, generator included, 16 s | 1,000 | 999.4 | 0.53 s | 4,559 µs | 87 µs |
| | 1,500 | 1,509.4 | 0.64 s | 3,431 µs | 74 µs |
| | 2,000 | 996.3 | over 10 s | 4,099 µs | 105 µs |

At 1,500/s the roles cost: frontends 2,231 µs, shards 646, sequencers 323, mirrors 152, readers 81. Everything but the
frontends is mostly a fixed cost per second, not per certificate.

At 2,000/s the cluster collapsed to two thirds of the rate that it had just sustained: latency made clients open
connections, and the handshakes took the CPU that orders needed.

[docs/performance.md](../docs/performance.md) compares later commits with this tag on 32 idle cores.
