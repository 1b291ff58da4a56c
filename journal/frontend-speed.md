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
  without: 1,011/951, 1,131/1,119, 1,283/1,311 and 1,222/1,242 µs.
- **`GOGC=300`** gained nothing; collection is about 4% of the profile.

## Profile-guided optimization

Server CPU per certificate at 10,000/s, 4 alternating runs: 1,332, 1,209, 1,422 and 1,235 µs without; 1,225, 1,215, 1,173
and 1,133 µs with. The medians differ by 7%, and by 4% without the first and third run, which were disturbed. A profile
named `default.pgo` applies to one program only, so everything was compiled twice; the Makefile passes it to both.

## Not tried

A cheaper key exchange for new connections. X25519MLKEM768 is about half of a handshake, and a post-quantum CA should
keep it.
