# The load generator

The figures for the storm mix and for saturation are from an idle 8-core AMD EPYC virtual machine. The others are from a 32-core one
that other jobs kept busy, at load averages of 60 to 130.

## Problem

The generator shares a machine with the cluster, so each microsecond it spends lowers the measured capacity. With
standard parts an order costs the client 6 ECDSA signatures (50 us each), a CSR self-check (105 us) and 5 `net/http`
requests. That alone is about the server's target of 12 verify units. An RSA account is far worse: about 1 ms per
signature and 100 ms per key, which rules out a million accounts.

## Signing

| Option | Cost | Verdict |
|---|---|---|
| `crypto/ecdsa` | about 50 us | Kept behind `--standard-ecdsa`. |
| A table of 1,024 nonces, selected by the digest | 0.5 us | Default. |
| RSA moduli made of 64-bit primes from a pool of 512 | 20 us (2048), 51 us (4096) | Default. |
| A pool of certificate keys | not built | A server that caches work per key would look faster than it is. |

A verifier computes `digest/s` and `r/s`, which stay uniformly random although `r` repeats, and an RSA verifier cannot
see the factors. Each order therefore has a new key. That mattered: the frontend later got a cache for CSR keys, and a
key pool would have hidden 0.6 units.

`x509.CreateCertificateRequest` verifies its own signature, so the generator encodes CSRs itself.

## No state per order

A name's label encodes its account number and the generator's IPv4 address. The http-01 responder derives the key
authorization from the Host header, and any instance's DNS server answers for all instances without a list of peers.
Names under one parent per instance would have been simpler, but would let a CAA cache answer the parent's lookup.

## The storm mix

### Recordings

Each client obtained certificates from `mtca dev` through a proxy that terminated TLS and logged every request. These are the requests for one name
and an existing account. All begin with the directory and newNonce, and none resumed a TLS session.

| Client | Protocol | After newNonce |
|---|---|---|
| certbot 2.1.0 | HTTP/1.1 | newOrder, authorization, challenge, 1 s, authorization, finalize, 1 s, order, certificate |
| lego 5.11.0, library | HTTP/1.1, X25519MLKEM768 | newOrder, 56 ms, authorization, challenge, finalize, certificate |
| certmagic 0.25.6 (Caddy) | HTTP/2, X25519MLKEM768 | newOrder, authorization, challenge, 250 ms, authorization, finalize, certificate, renewal information |
| acme.sh 3.1.9, curl | HTTP/2, a connection for each request | newOrder, authorization, challenge, finalize, certificate, renewal information |

With two names, certbot, lego and acme.sh read both authorizations first and then answer one challenge after the other, each held until its validation ends.
The two OpenSSL clients negotiated P-384, which turned out to be that machine's `openssl.cnf`; the generator uses X25519, the default before OpenSSL 3.5.

The model departs from the clients in these ways:

- Every renewal sends `replaces` on the order's connection. By its source, certbot 5 asks for renewal information but sends no `replaces`.
- Caddy orders one name per certificate, but gets the mix's numbers of names, with acmez's sequence for them.
- The lego command also asks for renewal information after the download. acme.sh's own computing, about 0.4 s per request, is left out.
- All clients poll alike, after `Retry-After`, and `--retry` applies to all of them, although certbot gives up at a 503.
- No hosting provider was recorded. They validate names concurrently, because ten held validations in a row would take 3 s.

The clients' own behavior sets a floor for latency. On a lightly loaded cluster 3.7% of the valid orders took over 3 s, and 1.2% even without their pauses.
An order of certbot for ten hanging names runs into the order timeout, because each challenge is held for 4.5 s.

### Fresh validations and cold accounts

`replaces` needs the same account and a common name, and the CA reuses that account's authorizations for 7 hours.

| Option | Verdict |
|---|---|
| A shorter reuse period for tests | No setting exists, and the generator must work with older servers. |
| Another first name, so that the order goes to another shard | Depends on the placement, and fails with one shard. |
| Deactivate the authorizations after issuance | Chosen. In the setup it costs the measurement nothing; with `--renew-after` it adds 1.8 requests to the earlier orders. |

Renewals take a random certificate, because in the order of issuance they would all hit the same bundle and batch record. An own account's order
starts at another frontend than the one that the setup used, whose cache of 50,000 accounts would otherwise hold a whole benchmark.
Only the account's number and URL are kept; its key is derived again.

A dns-01 value depends on the token, so it cannot be computed from the name. The instance that gets the query forwards it to the address in the name.

### Cost

| Workload | Generator, µs per certificate | 58bd425, µs | Ratio |
|---|---|---|---|
| Storm mix, 1,000/s | 2,010 | 4,375 | 0.46 |
| Pooled, 2,500/s | 610 | 1,529 | 0.40 |

So the generator is only just cheaper than a server of half that cost. The profile is flat: system calls are 27 to 31%, and in the mix handshakes 14%.
HTTP/2 has its own small client on `http2.Framer`, without a goroutine per request; I did not time `net/http` against it. A server's certificate chain is verified
once, orders run on reused goroutines, and certificates are decoded into reused buffers. Together the last two and the next section's changes were within the noise: 538 to 641 µs
against 572 to 672.

## A cheaper generator

Today's generator has only part of these changes: the cheaper keys, HTTP/1.1 without fasthttp, and ML-DSA and handshakes on reused goroutines.
It has no socket loop, no base64 in AVX2, no JSON decoder of its own and no limit on its threads. Each of those needs code that the server does not
have, and the generator's cost is not the server's.

**Problem.** At 600 µs per pooled order, 20,000 orders/s would leave the server 20 of 32 cores. The goal was half of that, with the same
requests, connections and checks. It was missed: the result is 0.67 for pooled orders and 0.79 for the mix.

**Method.** Two builds ran at the same time on the 8-core machine, each with its own cluster, for 10 s at 1,700 to 1,800 pooled orders/s or 450 to 500 of
the mix. Each figure is the ratio of the generators' CPU time per certificate in one run. Pooled runs nearly fill the machine, and so vary more.

| Change | Pooled | Storm mix | Kept |
|---|---|---|---|
| Subscribers and responder in `internal/socketloop`; base64 in AVX2 | 0.80, 0.86, 0.87 | | yes |
| ECDSA keys by one point addition, signatures and CSRs with few allocations, JSON without reflection | 0.73, 0.92, 0.91 | with the above 0.85, 0.84, 0.82 | yes |
| HTTP/1.1 messages without fasthttp; no epoll subscription for a request that has already arrived | 0.88, 0.94, 0.89 | | yes |
| Fewer threads while cores are scarce; ML-DSA on a few reused goroutines | 0.95, 0.93, 1.00 | with the above 0.92, 0.92 | yes |
| Fewer threads at any load | 0.94, 0.91 | | no: the queueing would count as the server's latency |
| Ticks of 5 ms instead of 1 to 2.5 ms | 1.01, 1.01 | | no |
| Ticks of 10 ms | 0.99, 0.90 | | no: p50 rose by 16 to 72 ms |
| `GOGC=100` instead of 400 | 1.02, 1.01, with half the memory | | no |
| `GOGC=200` | 1.06, 0.98, 0.98 | | no |
| **All kept changes**, with handshakes on reused goroutines | **0.67, 0.70, 0.57** | **0.78, 0.78, 0.80** | |
| The same at 700 orders/s | 0.67, 0.67, 0.68 | | |

At 700/s the server's CPU time was within 1% and p50 within 4 ms for both generators, so the new one does not favor the server.
With the generator on one core at 1,600/s and all shards stopped for 6 s, it dropped no order instead of 326, in one run each.

I expected the 12% that longer ticks give a frontend. The probable reason for the difference is that responses already come in bursts, from the frontend's ticks.

**What remains** of a pooled order:

| Part | Share | Why it stays |
|---|---|---|
| System calls | 40% | Five requests, a validation's connection and its DNS answers. On loopback a sender also pays for the receiver's TCP or UDP input. |
| Verification | 14% | It is the public verifier, and half of that is `x509.ParseCertificate`. |
| Allocation, which overlaps the other parts | 14% | Half is the first use of the heap's pages, which ends in a longer run. |
| TLS records, signing and the scheduler | about 6% each | |

In the mix, handshakes inside `crypto/tls` take 18%, ML-DSA certificate keys 5% and RSA signatures 4%. Not built, at an estimated 2% each: DNS answers with
segmentation offload, and dialing in the socket loop. A cache of decoded cosignatures would save less than the 2% that base64 now takes.

## Saturation

After a stall of the CA, the generator could stay at `--max-in-flight` for minutes. To reproduce it, I gave it one core and stopped the only shard for 10 s, with
6 frontends, `--retry` and pooled orders. Each line is one run of 70 to 75 s; the old generator's longer setup put its stall about 5 s earlier in the run.

| Orders/s | Generator | Issued/s | Dropped | Invalid or timed out | 50 s after the stall |
|---|---|---|---|---|---|
| 1,600 | 58bd425 | 1,264 and 1,352 | 24,304 and 18,994 | 1,499 and 11 | recovered |
| 1,600 | a full pool keeps its connections | 1,306 | 21,141 | 1,180 | recovered |
| 1,600 | and responses before arrivals | 1,537 | 4,263 | 0 | recovered |
| 1,900, nearly the whole core | 58bd425 | 993 | 52,218 | 2,650 | 11,500 in flight, p99 16 s |
| 1,900 | both changes | 1,735 | 8,621 | 0 | 2,800 in flight, p99 2.6 s |

My first guess was wrong. A full pool closed an idle connection to one frontend to open one to another, and I expected those handshakes to keep it full. A unit test shows the
effect, but removing it changed little, and with `--max-in-flight 4000` neither version stayed saturated.

The cause is a feedback loop. A late generator has no idle connection, so each arrival costs a handshake, which makes it later. Go runs a new goroutine before it polls the network, so
arrivals go ahead of the responses of older orders and of the CA's validation requests. Those orders then time out or fail, and close their connections: 942 µs per certificate
instead of 558. Now, for each 100 ms of arrivals, the scheduler sends itself a byte through a pipe and waits for it, behind all sockets that are ready. Arrivals wait only when the
generator lacks CPU time, their latency still counts from their schedule, and the report shows the delay.

I did not bound the providers' connections, although that would avoid the 15,000 handshakes of a stall: it would make the load wait for the server.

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
