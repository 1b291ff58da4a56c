# Unbound's limits in a storm

**Problem.** With `deploy/unbound.conf`, name servers 300 ms away and 40 answers a second that need TCP, an independent test (model-labelled) saw 17 of 600 lookups succeed. Retries do not help:
21 of 600 passed, and the rest were blamed on the domains, because the probes use UDP.

**Method.** Unbound 1.17.1 with that file, in a network namespace with a root server, a top-level domain and 250 name servers, all 300 ms away. The validator checks the CAA records
of a new domain each time, with its retries. All share 3 cores, and the limit on open files is 20,000. One run each, unless stated.

## TCP

| Setting | Load | Passed |
|---|---|---|
| Defaults (10 and 10) | 40/s, truncated by the name server | 21 of 600 |
| `outgoing-num-tcp: 1000` | The same | 600 of 600 |
| The same | 200/s, too large for the CA's UDP too | 3,000 of 3,000 |
| The same | The same with TTL 0, so that the CA's TCP query waits for a second recursion | 43 of 3,000 |
| **Also `incoming-num-tcp: 500`** | The same | 3,000 of 3,000 |

I first took the incoming limit for harmless, because my large answers were cached. `TestUnboundServesManyTCPQueriesAtOnce` fails without either setting.

## Silent name servers

Without them, 4,000 checks a second pass. A silent domain holds a query and a port for tens of seconds, and `jostle-timeout` evicted few of them. 250 a second do no harm. With 1,000 healthy and
1,000 silent domains a second for 30 s:

| Change | Healthy checks that passed, of 30,000 | Why not |
|---|---|---|
| None | 26,900 to 27,300 in 6 runs | |
| `num-queries-per-thread: 4096` | 12,600; 15,500 with `jostle-timeout: 1000` | Worse |
| Larger caches, also for infrastructure | 20,100 | Worse |
| `infra-cache-max-rtt: 4000` | 27,200 | No gain |
| `outbound-msg-retry: 2`, or 3 | 30,000 | A name server that takes 0.9 s, or 2 s, then always fails. |
| 2, with `unknown-server-time-limit: 1500` | 28,700 | A small gain. With 6 of 13 root name servers silent, that time limit left 23 of 120 broken domains open, instead of 1. |
| `use-caps-for-id: no` | 30,000 at half the rate for 60 s, against 29,200 and 29,500 | It protects unsigned zones against spoofing. |

So the file keeps these settings. More threads add capacity in proportion by calculation, but need more open files than this test had.

**A wrong answer under overload.** In 4 of 6 runs with 500 or 1,000 silent domains a second, 11 to 2,550 healthy domains were blamed. After 12 s of failed probes, Unbound passed them for 8 s while older queries
still waited. A resolver now counts as recovering for as long as its probes had failed, up to 30 s. In 4 further runs none was blamed; the rest stayed open.

## Slow name servers

Unbound discards a response that arrives after its timeout, which starts at 376 ms and doubles after two tries. Name servers that take 0.9, 2 and 2.8 s pass after 3.5, 7.6 and 8.4 s. One that takes
5 s failed with every setting above and with `infra-host-ttl: 15`, except 8 of 150 checks with `unknown-server-time-limit: 1500`.

## The resulting file

Unbound 1.17.1 on 3 shared cores, with new domains whose name servers respond after 300 ms:

| Load | Result |
|---|---|
| 4,000 CAA checks a second | All pass, 99% within 1.3 s. |
| 200 a second whose answers need TCP | All pass, 99% within 3.1 s. |
| 2,000 a second, of which 250 have silent name servers | The others pass, 99% within 1.3 s. |
| 1,000 a second, of which 500 have silent name servers | Unbound is overloaded. 1% of the others stay `processing`, and so do most of the broken ones. |
| A domain whose name server takes 2.8 s, or 5 s | It passes after 9 s, or fails, because Unbound discards responses that come after its own timeout. |
