> This entry describes the work that ended at 6414bd3 (recorded as ea7c5f9). [frontend-roofline.md](frontend-roofline.md) says which parts the product has.

# Counting a frontend's work

**Problem.** After the [socket loop](frontend-loop.md) a frontend's profile was flat, and far from half of 58bd425. So the
work of one certificate was counted, and each count reduced.

**Method.** The two frontends of one cluster ran different builds at the same time, for 8 to 12 s on an 8-core AMD EPYC virtual
machine with IFMA, whose speed drifted by a factor of 2. Each figure is the ratio of their CPU times per certificate, as the mean of
the middle half of the seconds. Unless noted, each had 650 pooled orders/s and two threads. Repeated runs differ by up to 3%. With the
adaptive thread limit equal builds differed by up to 15%, because it alternates between one thread and two.

**A fault of the earlier method.** The generator sends an order to the less busy frontend, so a frontend with more latency
gets fewer orders. With a tick of 20 ms one used 0.845 of the other's CPU time, for 0.865 of its certificates. The ratios in
[frontend-loop.md](frontend-loop.md) are not divided by certificates, and overstate every gain that adds latency. Here the
generator took the frontends in turn.

## Counts for a pooled order

System calls are counted from the code; the rest is measured.

| Count | Before | After |
|---|---|---|
| System calls to accept a connection | 12 | 3 |
| DNS queries per call | 1 | all of one size |
| Passes over a request's head | 2 | 1 |
| Responses encoded by reflection | 4 | 0 |
| Allocations | 294 | 230, with the audit trail's and the parts that were removed later |
| Signatures per batch, of 8 | 4.6 | 5.8, and 7.2 with long ticks |
| Lookups of the account per request | 2 | 1 |
| Copies of a response after encryption | 1 | 0 |

## What each change gains

| Change | Ratio | Notes |
|---|---|---|
| Reused validation sockets, accepting in the loop | 0.975, 0.984, 0.983; a connection per order 0.957, 0.963, 0.962 | Only the accepting is kept; see below. |
| One pass over the head; plain JWS and http-01 responses without a decoder | 0.962, 0.964, 0.972 | Only the first is kept; see below. |
| Signature rate counted over a window; responses by `append`; one account lookup; segmentation offload for DNS | 0.943, 0.972, 0.968 | Measured together, because each is near the noise. The generator's names have one length, which is the best case for the offload. |
| A plain order without a decoder; extensions without a builder | not measured alone | They were 1.1% and 0.6% of the profile. Not kept. |
| Ticks of 2.5 ms on the wall clock instead of 4 ms, with direct writes | 0.995, 0.997, 1.010 | The shorter wait is free, because DNS batches and RPC frames share the wake-up. |
| Ticks of 10 ms, DNS batches every 20 ms | 0.911, 0.912, 0.894; storm mix 0.979 | Only while cores are scarce, when a call waits up to 40 ms for its frame anyway. |
| No system call that tells the scheduler | 0.990, with the audit trail added | The runtime's monitor thread fell from 2.1% to 0.4% of the profile. |
| The fixed tables count as heap headroom | 0.993 in 30 s | 291 instead of 357 MiB. |

- **The lanes were half empty.** The moving average of the intervals forgot the load at each pause between two bursts, so 45% of the batches
  had one signature. While ticks are long, a new key now waits for two of them.
- **Direct writes** cost the same as a sender goroutine (1.003), so that is gone, and with it a buffer of 32 KiB for each pending response.
- **Reusing sockets was unsafe.** `connect` with `AF_UNSPEC` resets a connection and keeps the socket and its subscription, which made 6
  cheaper system calls of 9, and saved about 2%. I had checked the queues, the port and the events, but not the sequence number: Linux derives the next one from the
  last, so a site that was just validated could forge the response of the next validation. A model-labelled review found that, and each validation has a new socket again.
- **Four recognizers of the usual input** stood before the JSON and HTTP libraries, or replaced the DER builder. Each saved about 1% or less, which does not pay
  for a second implementation. In the profile the JWS scanner took parsing from 2.3% to 2.0%, and `http.ReadResponse` has 1.1%.
- **Accepting in the loop hid the listener** from the SYN filter, which expected one of package `net`. `greedy-all` then had 33,000 silent connections
  instead of 9,000. Its memory also showed that 64 MiB of buffers per CPU is too much on 32 CPUs.

## What did not help

Single runs, unless noted.

| Guess | Test | Ratio |
|---|---|---|
| Allocation is the hidden cost. | 250 more allocations and 32 KB more per order, which doubles both | 1.02 |
| Cold stacks are, so state machines would pay. | Each request touches 11 KB more of its stack. | 0.97 |
| A longer wait fills the lanes. | 6 ms for known keys: 7.2 instead of 6.5 per batch | 1.00 |
| Output should leave in the next tick. | | 0.99 |
| Ticks of 20 ms beat those of 10. | | 0.97, for twice the wait |
| The generator should use the socket loop too. | Its CPU time relative to the shards', in 3 and 4 runs | 0.92, but that of generator and frontends together 0.99 |

- **Deterministic ECDSA** for the handshake takes 37 instead of 50 µs. That is under 1% of an order with its own connection, and gives up the
  standard library's protection against faults.
- **Session tickets** were under 1% of such an order, so they stay for the clients that use them.
- **Cosignatures** were already encoded once per subtree. Encrypting them for each client is forced.
- **A DNS cache** has nothing to save: a batch asks each question once, and every order has new names.

## Threads

At 450 orders/s four threads cost 1.43 times as much as one, with equal shares. Of the difference, 56% was in waking and parking threads, 28% in code that runs slower
when its data moves between cores, and the rest in the kernel. The runtime wakes an idle thread whenever a goroutine becomes ready. Preventing that takes a
write to the scheduler's private state, which I did not build. A saturated frontend made only about 200 such wake-ups a second, so the loss is
that of a machine with spare cores.

## Against the release

One frontend beside one of 58bd425, with adaptive threads and shards of the earlier version. The build still had the reused sockets and the four
recognizers, so today's is an estimated 4 to 5% costlier for pooled orders. The machine had spare cores. For "scarce cores" the frontend was told that it had none, which gave it
one or two threads against the release's three; a machine that really is saturated was not measured. The run of 0.71 had four.

| Workload | Target of the cluster | Orders/s each | Spare cores | Orders/s each | Scarce cores | Peak memory |
|---|---|---|---|---|---|---|
| Pooled | 0.5 | 1,000 | 0.74, 0.77, 0.78; before 0.84, 0.79, 0.86 | 1,200 | 0.59, 0.65, 0.62 | -15 to -18% |
| Storm mix | 0.6 | 350 | 0.74, 0.73, 0.76 | 400 | 0.54, 0.59, 0.63 | -12 to -20% |
| A connection per order | 0.7 | 450 | 0.81, 0.84, 0.80 | 500 | 0.66, 0.65, 0.60 | -13 to -30% |
| Reused authorization | 0.5 | 1,500 | 0.70, 0.75, 0.69 | 1,800 | 0.57, 0.57, 0.71 | -2 to -24% |

## What is left

With scarce cores a pooled order is at nearly twice the [floor](roofline.md), which is a third of 58bd425. Its profile:

| Part | Share |
|---|---|
| Kernel: responses 10%, validation 8%, reads and `epoll_wait` 4%, DNS 3%, RPC 1% | 26% |
| Signatures, of which the lanes' arithmetic is 9% | 14% |
| TLS records | 5% |
| Calls to other nodes, outside the kernel | 10% |
| Scheduler, collector and stack growth | 6% |
| Handlers, parsing, validation and the rest | 39% |

In the last row no function has more than 2%. On loopback the kernel's share includes the receiver's work, and 4% is waking the generator.
