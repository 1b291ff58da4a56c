# The history checker

## Problem

A storm has 40 million orders, recorded on about 40 machines. "No second leaf for an order" relates each order to the whole
log, and "no fork" relates every signature to every other. The check must fit a small machine and a few minutes, and must not
share a defect with the server.

## Options

Only the last was built; the others were rejected on paper.

| Option | Why not |
|---|---|
| Collect all histories on one machine | About 4 GB to move, and about 12 GB of memory at the measured 0.3 KB per order. |
| Divide the log by index | A second leaf is at another index, so all keys would have to be exchanged between machines. |
| Look up only each order's own serial number | Cheap, but blind to a second leaf, and to leaves of orders that timed out. |
| Each machine streams a whole copy against its own orders | Chosen. |

The repeated scan is not wasted: each machine reads another reader or mirror, which proves that those copies are complete.
Signatures are compared with the final log instead of with each other, so machines exchange only counters.

A scan costs 6.9 µs of CPU per entry (4 million entries, 4 cores of the busy shared machine), which extrapolates to 280 core-seconds
per machine for a storm. It was not profiled or tuned: the tile client is torchwood's, and independence matters more here.

porcupine is not used. An account is a flag that is set once and an order's status only rises, so comparing each response with
the earliest end of one that showed the new state decides the order of events, in one pass and without a search.

## Does it find real defects?

Besides the doctored histories of the unit tests, two servers were built with `go build -overlay` and run through the short
mirror-outage scenario at 50 orders/s.

| Defect | Failed checks |
|---|---|
| A deactivation is not withheld until leases expire | `deactivation`: 94 of 224 requests |
| A redeemed nonce stays valid (same build) | `nonces`: 81 of 81 |
| A quorum of 2 mirrors | `certificates`, `copies-agree`, and `outage`: 378 of 399 orders |

## Runs against the real server

On the busy shared machine, with `--correctness-only`. No check failed.

| Faults | Seed | Orders/s | Certificates checked |
|---|---|---|---|
| 31: partitions that keep a leader with 3 mirrors, old and empty disks on all mirrors and all readers, a pause of every node | 90210 | 300 | 32,547 |
| 117: `random --volumes` | 77123 | 200 | 84,984 |
| 26: failed writes, full disks and power loss on every node, flipped bits; `ed25519-padded` | 4711 | 200 | 20,545 |

## Wrong guesses

- A partition of 3 mirrors counted as an outage even if sequencer replicas were on their side. Nothing had failed yet, because
  only a lone leader had been put there.
- The generator did not record the arrivals that it dropped, so `latency` would have ignored the worst misses.

## One check for a whole storm

In the [storm](storm.md) no check of 40 million orders finished: each of 24 generators read 5.7 GB, several of them from one mirror of 1 core that was 160 ms away. I had called that
repeated scan "not wasted", and had rejected one machine for all histories because of 12 GB of memory. Both guesses were wrong. An order takes 200 bytes, and the machines have 32 GB.

So one process reads all histories against one copy, and each other copy is checked without a history, on its own machine. The program already allowed that, but read the files in turn.
`BenchmarkStorm` has 20 generators, whose files each hold a certificate of every round. Three quarters of the time were serial, and most of that verified the same cosignatures 20 times.

| 2 million orders, 3 cores of a busy machine, server included | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Before, µs per order | 16.8 | 17.8 | 15.2 |
| Files read concurrently, each cosignature verified once, a validity parsed once for each run of equal ones | 5.7 | 5.6 | 5.0 |

The three changes were not timed apart. In the profile before, signatures had 14 of 53 s of CPU time, and validities 2.5 s. **40 million orders took 303 s** and 8.4 GB of live heap on the same cores,
while a test suite ran beside them (one run). Orders in arrays without pointers would save about a third of that memory, and were not built.
