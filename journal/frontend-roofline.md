# The frontend in a renewal storm

**Problem.** Frontends took 2,213 µs of a renewal's 4,129, and no function outside the signatures had 3% of their profile. The budget is 1,400 µs.
This entry covers everything except signatures, calls to other nodes and admission. The goal for that part was 450 µs less.

**Method.** The frontends of one cluster ran different builds at the same time, as in [frontend-counts.md](frontend-counts.md). The generator took them in
turn, and each figure is the ratio of their CPU times per request. "EPYC" is an idle 32-core AMD virtual machine without IFMA and with 512 KiB of L2 cache per core.
There each frontend had 2,000 renewals/s of a population of 100,000, or 2,500 pooled orders/s, for 8 s. Equal builds gave 0.994 in the storm, and 0.952, 0.989 and 1.015 with pooled orders,
where the two may have different numbers of threads. "Xeon" is 4 cores of a busy machine, at 250 to 500 renewals/s or 600 to 1,000 pooled orders/s each, with IFMA switched off except in the first row of gains. Each number is one run; [frontend-switches.md](frontend-switches.md) has three for most rows.

## Counts for one renewal

| Count | 72de1a0 | Now |
|---|---|---|
| Requests | the same | 9.0: authorization 2.2, challenge 1.8, renewal information 1.1, newOrder, finalize and download 1.0 each, newNonce and directory 0.3 each, order 0.15 |
| Polls that a response caused | the same | none. certbot and Caddy read a valid authorization or order again, whatever the server has said. |
| Connections and handshakes | the same | 0.40 to 0.43. By the mix, 0.25 are X25519 and the rest X25519MLKEM768. No client resumes a session. |
| Validations | the same | 1.57 connections for http-01, 0.25 dns-01, one CAA check |
| DNS queries, from the code | the same | about 5: A and AAAA 3.1, TXT 0.25, CAA one for each name and parent |
| Accounts that no cache has, from the mix | the same | 0.30 |
| System calls, under `strace` at 150/s | 114 | 58 |
| Goroutines started, and resumed | 5.1, 97 | 3.6, 50 |
| Allocations, and their size | 1,090, 112 KB | 800 to 860, 90 KB |

The last three rows include the new [frames and batch period](batch-period.md). Timers were not counted. One runs for each wait for a call, a job, a lookup or a validation's response.

## Roofline

The CPU profiles of one run on the EPYC, in µs per renewal. The second column has the first two rows of the next table, and ticks of 5 ms.

| Work | Before | Then | Forced |
|---|---|---|---|
| Signatures, before [ADX](signature-verification.md) | 503 | 445 | yes |
| Kernel | 447 | 409 | nearly all: a validation's connection 87 each, a response 14. On loopback that includes the receiver's TCP input. |
| Handshakes, inside `crypto/tls` | 160 | 139 | yes |
| TLS records | 98 | 72 | yes |
| **Forced work, as measured here** | **1,208** | **1,065** | |
| Handlers, jobs, the entry and the PEM text | 173 | 164 | no |
| Calls to other nodes | 126 | 115 | no |
| Validation and DNS, outside the kernel | 109 | 115 | no |
| HTTP | 150 | 96 | no |
| JWS and JSON | 120 | 85 | no |
| Collector | 109 | 106 | no |
| Scheduler | 58 | 40 | no |
| Admission, caches, metrics, stack growth, the loop | 87 | 99 | no |
| **All** | **2,140** | **1,885** | |

Signatures became 12% cheaper although their code was the same. So even forced work is mostly not at its floor, and what separates it from a
microbenchmark is cache and TLB misses. The changes that gained most are therefore those that let a core do more of one thing in a row.

## What each change gains

| Change | Machine | Storm | Pooled | Cost |
|---|---|---|---|---|
| `internal/socketloop` with ticks of 2.5 ms, against the runtime's poller | EPYC; Xeon | 0.927; 0.945, 0.901 | | |
| With it: one pass over an HTTP/1.1 head, HTTP/2 output in pooled buffers with literal fields, responses without reflection | EPYC | 0.897 | 0.886 | HTTP/2 headers as large as in HTTP/1.1 |
| Ticks of 5, 10 and 20 ms, against 2.5, 2.5 and 10 | EPYC | 0.991, **0.960**, 0.991 | 0.995, 0.991 | p50 of the storm +10 to +40 ms |
| 5 and 4 threads instead of 6, at a usage of 3.6 cores | EPYC | 0.971, 0.932 | | no change of p50 |
| One thread instead of two, at 0.45 cores | Xeon | 0.916, 0.917, 0.923 | 0.91, 0.91, 0.89 in alternating runs | p50 of pooled orders +15 to +35 ms, p99 +60 ms; one p99 of 1.2 s on a busy machine |
| The same at 0.7 cores | Xeon | | 0.98 | p50 +95 ms: not kept |
| Ticks of 20 instead of 10 ms, on one thread | Xeon | 0.98, 0.95, 0.96 | | not kept |
| `GOGC=300` | EPYC | 0.964 | | 892 instead of 462 MiB |
| Code and constants on huge pages | Xeon | 0.951, 0.971, 0.983 | | about 25 MiB of the page cache |
| 16 instead of 64 sockets for each reading goroutine | EPYC | 1.016 | | not kept |
| A profile for the compiler from this storm alone | Xeon | 1.008 | | not kept |

- **The port.** The loop of [frontend-loop.md](frontend-loop.md) now subscribes a socket only when it first has to wait, and sets `TCP_NODELAY` once on the listener. Each direction has its own
  waiters, because in the earlier form each write's deadline could resume an HTTP/2 connection's reader.
- **Ticks** are 10 ms, halfway between two frames to the shards. A request that makes a call would wait for the next frame anyway.
- **Threads.** A frontend has no spare thread, and aims at threads that are 75% busy, or 55% for a single one. The 89% of the run with four leave nothing for a collection.
- **The collector** gets 256 instead of 64 MiB of headroom. A factor, as with `GOGC`, would also multiply what an overload holds. Most of a collection is probably the stacks of held
  requests, since its share was 2% at 300/s and 5% at 2,000/s.
- **Huge pages for the code** gained nothing in [frontend-speed.md](frontend-speed.md#second-pass), for a reason that I do not know. `MADV_COLLAPSE` maps the file's own pages, so all nodes share them.
- **A system call for each DNS datagram** was a mistake of the port: the kernel's time for DNS rose from 1.7 to 3.2% of the profile. `sendmmsg` and `recvmmsg` are back, now with buffers that no waiting socket holds.
- **Below the resolution of a run** are the thumbprint from a key's encoding (1.2% of the profile before) and deterministic ECDSA in handshakes (2.3% to 1.7%). The earlier objection to the second was fault
  attacks. Those need two signatures of one message, and a handshake's message includes the server's random value.

## All changes together

On the Xeon, against a build of the same day with these changes reverted. The EPYC was not free for this comparison; the product of its rows above is about the same.

| Workload | Reverted, µs | Now, µs | Ratio |
|---|---|---|---|
| Storm, 500/s each | 2,194, 2,201, 2,136 | 1,711, 1,690, 1,670 | 0.780, 0.768, 0.782 |
| Pooled, 1,000/s each | 878, 813, 876 | 741, 702, 753 | 0.844, 0.864, 0.860 |

**Pooled orders miss their target** of 0.65 of 72de1a0, at least at 1,300/s on the Xeon. In alternating runs with all changes of this release, all servers took 1,501, 1,454 and 1,469 µs against
1,773, 1,724 and 1,758, which is 0.84. Frontends were at 0.72, and shards at 1.14. The 5,000/s of the target, where the cost of a Raft entry is shared more widely, were not run.

## The loop's latency

Both frontends alike, 2,000 pooled orders/s on the Xeon, alternating. The first row also lacks the other changes.

| Input | p50, s | p99, s |
|---|---|---|
| The runtime's poller | 0.384, 0.376, 0.416 | 0.533, 0.512, 0.644 |
| **Ticks of 10 ms** | 0.376, 0.384, 0.395 | 0.497, 0.517, 0.549 |
| Ticks of 2.5 ms | 0.362, 0.358, 0.351 | 0.487, 0.492, 0.483 |

I had argued that a tick between two frames is free. It costs about 25 ms, probably because DNS and validation responses wait for it too. No tick brings the p99 to 0.3 s: an order spends about 330 ms inside its
five requests, most of it in calls that follow each other.

In an earlier series beside a full test run, one run with ticks of 10 ms collapsed: half of the orders passed their timeout of 2 s, and their clients' new handshakes kept the cores full. Starving the cores
for 2.5 s on purpose did the same to the poller and to the loop, twice each. Of 20,031 orders the poller delivered 4,146 and 5,058, and the loop 3,716 and 1,697, so the loop seemed worse in that state. [It is not](fixes/overload/starved-frontend.md).

## The generator

Its sockets are in the loop too, with ticks of 1 ms, and its code is on huge pages. At 900 renewals/s it took 1,397, 1,352 and 1,394 µs against 1,457, 1,432 and 1,507, with the same p50.
The rest is flat: handshakes 21%, system calls 17%, CSRs 9%, request signatures 8%, verification 7% and JSON 6%.

## Not built

| Option | Why not |
|---|---|
| A cheaper key exchange | X25519 and ML-KEM are half of a handshake, and `crypto/tls` takes no other implementation. |
| Session tickets, a shorter chain | No recorded client resumes. The chain is the operator's. |
| Recognizers for the usual http-01 response, JWS and newOrder payload, and an own decoder of HTTP/2 header blocks | The libraries' parts have 1.3, 1.4, 0.8 and 1.4% of the profile, and each would be a second parser of hostile input. [fast-path-review.md](fast-path-review.md) removed three of them for that reason. |
| UDP segmentation offload | `sendmmsg` has 1%, and only names of equal length would gain. |
| Answering a challenge without reading its authorization | That read is the fix of [challenge-returned-to-pending.md](fixes/validation/challenge-returned-to-pending.md). |
| The account key check during the CAA lookups, and a challenge's read during its rate limit check | Each would save one call of 12 to 20 ms and no CPU time. A job could then store its start before a check that must leave the order unchanged. |
