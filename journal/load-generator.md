# The load generator

All figures are from a 32-core AMD EPYC machine that other jobs kept busy, at load averages of 60 to 130.

## Problem

The generator shares a machine with the cluster, so each microsecond it spends lowers the measured capacity. With
standard parts an order costs the client 6 ECDSA signatures (50 us each), a CSR self-check (105 us) and 5 `net/http`
requests. That alone is about the server's target of 12 verify units. An RSA account is far worse: about 1 ms per
signature and 100 ms per key, which rules out a million accounts.

## Signing

| Option | Cost | Verdict |
|---|---|---|
| `crypto/ecdsa` | about 50 us | Kept behind `--standard-ecdsa`. |
| A table of 1,024 nonces, selected by the digest | 1.6 us (P-256), 1.8 us (P-384) | Default. |
| RSA moduli made of 64-bit primes from a pool of 512 | 32 us (2048), 86 us (4096) | Default. |
| A pool of certificate keys | not built | A server that caches work per key would look faster than it is. |

A verifier computes `digest/s` and `r/s`, which stay uniformly random although `r` repeats, and an RSA verifier cannot
see the factors. Each order therefore has a new key. That mattered: the frontend later got a cache for CSR keys, and a
key pool would have hidden 0.6 units.

`x509.CreateCertificateRequest` verifies its own signature, so the generator encodes CSRs itself.

## No state per order

A name's label encodes its account number and the generator's IPv4 address. The http-01 responder derives the key
authorization from the Host header, and any instance's DNS server answers for all instances without a list of peers.
Names under one parent per instance would have been simpler, but would let a CAA cache answer the parent's lookup.

## Where the time goes

At 1,000 orders/s on 32 unpinned cores the generator took 1,384 us per certificate against the server's 5,963. A quarter
was system calls and a quarter the scheduler waking idle threads. The rest was flat, and several times slower than in
benchmarks because of cold caches: a signature took about 9 us. Pinned to 6 cores at 600/s it took 709 us against 2,866,
and unpinned at 5,000/s, 871 us against 2,178. It has not been measured at saturation.

`pem.Decode` was the largest single function: 59 to 86 us for a standalone certificate in a benchmark. Cutting off the
markers and calling `base64` directly takes 25 to 35 us.

## Failures

- **Handshakes starved everything else.** When the server stalled for 2 s, every arrival opened a connection. Thousands
  of runnable handshakes then delayed the DNS answers and, in `mtca-sim chaos`, the proxies between the nodes. Healthy
  shards lost their leader, which lengthened the stall: after the first kill of the sequencer's leader at 1,000/s,
  deliveries never returned to more than 150/s. I first blamed the busy machine and restarted the run with more CPU,
  which changed nothing. Bounding the handshakes that compute at once to 3/4 of the threads ended it.
- **Failover closed healthy connections.** A dial that ran into an order's own deadline marked the frontend as down for
  2 s, and all its pooled connections moved and came back. Now an expired order says nothing about the frontend, any
  response clears the mark, and only one order in 500 ms tries a marked frontend.
- **Pebble deadlocks** under concurrent requests (store lock against authorization lock), which hung the tests in 4 of 4
  repeated runs. The tests serialize their requests to it.
