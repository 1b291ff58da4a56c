# The cost of a frontend

**Problem.** At the [baseline](baseline.md) frontends took 2,231 µs per certificate: 29% in `crypto/ecdsa`, 12% in DNS,
and 12% in `net/http` outside the handler. The budget of the whole cluster is 12 verify units, about 1,200 µs.

The figures are frontend CPU time per certificate. "8 cores" is one idle virtual machine with one frontend at 2,200/s and
one run per cell; its speed varies by 15% between runs. "32 cores" is the median of 3 alternating runs on an idle machine.

| Step | Machine | Fresh, HTTP/1.1 | Reused authorization | Fresh, HTTP/2 |
|---|---|---|---|---|
| [Signature tables](signature-verification.md), [batched DNS](validation-cost.md) | 8 cores | 1,172 | 841 | 2,687, overloaded |
| fasthttp, recent orders | 8 cores | 1,079 | 718 | 1,520 |
| The same commit | 32 cores | 1,294 | 736 | 1,525 |
| Own HTTP/2 loop, fastjson, worker pool, resolved metrics | 32 cores | 1,268 | 715 | 1,172 |
| [Fewer threads](parallelism.md), at a higher rate | 32 cores | 1,248 to 1,052 | 670 to 577 | |
| Profile-guided optimization | 32 cores | 1,016 to 960 | | |

## Recent orders

A challenge, a finalization and a download each began with a linearizable read of the order. None of them needs it: the
first two end in a write whose precondition the shard checks, and the download checks its entry against the signed
subtree. A direct-mapped cache of immutable copies removed 3 of 8 calls per order, and the median latency fell from 0.50
to 0.36 s. Polls still read the shard. It was measured together with fasthttp; the HTTP/2 column shows it without.

Encoding pending orders in their URLs would save one of three writes, about 40 µs in the shards. It was not built,
because the orders list and `replaces` need the stored order.

## HTTP/2

`net/http` passes a request through four goroutines and writes each response separately. With it, an order over HTTP/2
cost 18% more than over HTTP/1.1, and at 9,000/s its median latency was 1.5 s against 0.37 s.

| Option | Result |
|---|---|
| Prefer HTTP/1.1 in ALPN | Rejected. A client that expects multiplexing would open a connection per request. |
| `net/http` | 1,502 to 1,572 µs; arrivals were dropped in all 3 runs at 9,000/s. |
| A loop on `x/net/http2.Framer` and `hpack`, as gRPC has | 1,167 to 1,182 µs, p99 0.75 s. Chosen. |

ACME messages are small and whole, so the loop has no streaming bodies, priorities or push. h2spec passes 143 of 145
cases; the other two concern stream dependencies, which RFC 9113 deprecates. The first version deadlocked when many large
requests filled the connection's receive window, a case that its author had judged unlikely.

## What did not help

- **fastjson, the worker pool and resolved metrics** removed their lines from the profile (JWS parsing 4.5% to 2.6%, stack
  growth 2.3% to 0.8%), but together gained 2% over HTTP/1.1, inside the noise. The guess was 12%. Much of what a profile
  charges to a function is the first touch of cold memory, which then moves to the next function.
- **Transparent huge pages**, on the guess that nested page walks explained the flat profile. On 4 machines, with and
  without: 1,011/951, 1,131/1,119, 1,283/1,311 and 1,222/1,242 µs. The second pass found a gain.
- **`GOGC=300`** gained nothing; collection is about 4% of the profile.

## Profile-guided optimization

Server CPU per certificate at 10,000/s, 4 alternating runs: 1,332, 1,209, 1,422 and 1,235 µs without; 1,225, 1,215, 1,173
and 1,133 µs with. The medians differ by 7%, and by 4% without the first and third run, which were disturbed. A profile
named `default.pgo` applies to one program only, so everything was compiled twice; the Makefile passes it to both.

## Second pass

The goal was 30% less in every workload. It was missed; the last table has the result.

**Method.** Runs on one machine differ by 10%, which hides most changes. So the two frontends of one cluster ran different
builds at the same time, on 10 cores of a busy machine, and each one's CPU time was divided by its certificates. Equal
builds differed by up to 1% in 2 such pairs with a fixed `GOMAXPROCS`, and by up to 6% in 3 without.

**The cause is cache misses.** A dependent load takes 5 ns within 512 KiB, 193 ns within 4 MiB and 429 ns within 256 MiB,
or 184 ns there on huge pages: other virtual machines use the shared cache. In `perf`, hundreds of single loads have
0.1 to 0.2% each, one for every pointer that a request follows into its connection, goroutine, account or call.

| Change | By itself | Kept |
|---|---|---|
| Own HTTP/1.1 loop, with the JWS decoded in the request's buffer | -6% in one pair; a bare `HEAD` request 32.5, 28.5, 33.6 to 25.9, 25.1, 26.3 µs | yes |
| Heap on huge pages | -5%, -12%, -6%, -9%; 10 to 35 MiB more memory | yes |
| Profile recorded again, from three workloads | +1.3%, -3.9% | yes |
| The generator's buffers shared between connections | its CPU time, relative to the frontends', 0.71, 0.69, 0.70 to 0.65, 0.65, 0.67 | yes |
| JSON responses by `append`, nonces and IDs without allocation | +0.4%, +3.0%, -1.2%, -2.9%, -3.4%, with 391 to 339 allocations | no |
| Program text on huge pages | +3%, -1%, 0% | no |
| `runtime.Gosched` between the stages of a request, so that each stage's code stays cached | +7% | no |
| Requests delayed to the next 10 ms, for the same reason | +12%; with the previous row +2% | no |
| No spare thread | -17% at 1,000/s a frontend, -4% at 1,500, -3% at 1,750, 0% at 2,000 | no: it prevents shedding during a collection |
| `GOGC=250` | +2%, +3% | no |
| `GODEBUG=gcshrinkstackoff=1` | 0%, -1% | no |
| `GOAMD64=v3`, with a connection per order | +5%, 0% | no |

- **The HTTP/1.1 loop** keeps fasthttp's header parser. fasthttp's server held a request's buffers while its response
  waited, so each was cold at its next use, and it moved three deadlines per request.
- **Huge pages** gained nothing in the first pass, on other machines. I did not find out why. Go does not ask for them,
  so a system in `madvise` mode gives none. `internal/tuning` asks once, and after 45 s of load they still hold 95% of
  a frontend's anonymous memory.
- **The profile made `sha256.Sum256` allocate.** It had `Reset` inlined into `New`, which was then too large to be inlined
  itself. `make profile` removes SHA-2 from the profile.
- **The JSON encoder** was 7 times as fast in a microbenchmark and gained about 1% here, for 100 lines.
- **A connection per order had been two.** fasthttp's server sent no `Content-Length` for `HEAD /new-nonce`, and the
  generator, whose parser is fasthttp's too, then opened another connection. curl does not. Most of that workload's gain
  is therefore the correction of a measurement, and so is part of the mix's.

Frontend CPU time per certificate, in µs, in 3 alternating runs on an idle 32-core machine. Other changes of the same day
are included.

| Workload | Offered/s | Before | After | Medians |
|---|---|---|---|---|
| Fresh validation | 7,000 | 982, 1,070, 987 | 822, 843, 858 | -15% |
| Reused authorization | 11,000 | 646, 580, 583 | 465, 470, 462 | -20% |
| A connection per order | 3,500 | 2,436, 2,292, 2,438 | 1,451, 1,456, 1,510 | -40% |
| Mix | 4,000 | 1,637, 1,611, 1,683 | 1,344, 1,455, 1,407 | -14% |

## Not built

- **A cheaper key exchange.** X25519MLKEM768 is half of a handshake, and a post-quantum CA should keep it. `crypto/tls`
  takes no other implementation of it. The server's signature is 4% of an order with a new connection.
- **A faster scalar inversion.** `math/big` takes 3% with its allocations. Sharing one inversion needs a `Gosched`, and
  four of those per request cost 7% above. gnark-crypto has a binary inversion, but is a large dependency whose current release
  needs a later Go. Own modular arithmetic is not worth 2% in a CA.
- **Skipping the read that ends in `EAGAIN`.** All reads together are 2.4%, and the runtime's edge-triggered poller can
  lose a request without it.
- **Answering the first authorization request from the recent orders** would save one of five calls, but another
  frontend may have changed the authorization, and polls are linearizable.
