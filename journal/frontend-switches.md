# What each change of the frontend gains by itself

**Problem.** Most rows of [frontend-roofline.md](frontend-roofline.md) had one run, and [ADX](signatures-without-ifma.md) only microbenchmarks. Two runs of one build on an idle machine
differ by up to 13%, which hides all of these gains.

**Method.** A small patch made each change optional. One cluster had 4 frontends, of which one was unchanged and each other lacked one change, so all four met the same machine at the same time.
Each had 4 threads and about 1,650 renewals/s of the storm mix, without hanging sites, from a population of 150,000. The machine was an idle 32-core AMD EPYC without IFMA. Each figure is a frontend's CPU time per request
in 8 s, relative to the unchanged one, which took 1,560 to 1,690 µs per renewal. The variants changed places between the 3 runs.

| Without | Ratio in 3 runs | Gain for a renewal |
|---|---|---|
| The socket loop: package `net` for all sockets | 1.129, 1.127, 1.135 | 210 µs |
| ADX: the libraries' arithmetic | 1.056, 1.051, 1.044 | 80 µs; the microbenchmarks had predicted 60 |
| 256 MiB of headroom for the collector, instead of 64 | 1.025, 1.018, 1.009 | 30 µs |
| Ticks of 10 ms, instead of 2.5 | 1.016, 1.019, 1.015 | 27 µs; the single run had given 4% |
| Deterministic ECDSA in handshakes | 1.006, 1.008, 1.001 | 8 µs, near the resolution |
| `sendmmsg` and `recvmmsg` | 1.002, 1.000, 1.017 | not resolved |

Code on huge pages cannot be compared in this way, because all processes share those pages. The HTTP/1.1 parser and the encoders without reflection have no small patch.

## Tried in the same way

| Change | Ratio in 3 runs | Kept |
|---|---|---|
| 3 threads that are 82% busy, instead of 4 at 66% | 0.955, 0.968, 0.987 | yes: a frontend aims at 82% instead of 75% |
| Calls wait on a `sync.Cond` instead of a `sync.WaitGroup` | 1.003, 1.007, 0.987 | no |

**Wrong guess.** The runtime's tree of semaphore waiters had 2.3% of a profile, and a `sync.Cond` has no such tree. Its list then had 1.3%, and the total did not move. That time is the first touch of a
goroutine that has slept, which any wake-up pays.

## What is left

The profile of a frontend at 2,000 renewals/s and 1,544 µs on that machine:

| Work | Share | Forced |
|---|---|---|
| System calls: reads and writes 10.8, closing 3.3, connecting 2.5, DNS 2.1 | 21.8% | nearly all; on loopback it includes the receiver's TCP input |
| Signatures of requests and CSRs | 18.9% | yes |
| Handshakes, inside `crypto/tls` | 10.8% | yes |
| Allocation, and the collector | 8.2% | no; no caller has more than 0.3% |
| Parsing of JWS and HTTP/2 | about 6% | partly |
| The scheduler | 2.7% | no |
| All the rest | about 32% | no function has more than 1% |

The first three rows alone are 795 µs. Removing instructions from the others has repeatedly gained nothing, because their time is cache misses. What has gained is fewer threads, fewer wake-ups and larger batches.

With [a period of 20 ms](order-calls.md#the-period-and-the-ticks), frontends take 1,440 to 1,516 µs at 4,000/s, which misses their budget of 1,350 by about 150. Two leads remain, both only estimated:

| Lead | Estimate |
|---|---|
| P-256 in four AVX2 lanes, through the batches that IFMA uses | At most 60 µs without IFMA, for a third set of assembly |
| DNS over pipelined TCP, for a resolver that answers out of order | 10 of a renewal's 50 packets, and 30 µs in the process |

## Memory

A frontend's resident memory had risen by 200 MiB in 4 minutes of the [rehearsal](storm-rehearsal.md). At 900 renewals/s on one frontend it was 604 MB after 30 s, 759 after 140 s, and 767 after 180 and 200 s. The heap profiles differ by the
caches of accounts and of key tables, which are full at 50,000 entries and 64 MiB. The collector doubles them.
