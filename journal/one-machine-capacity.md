# The capacity of one machine

**Problem.** At 11,000/s, 2 of 3 runs missed 4 to 6% of their orders during a stall of about a second, of unknown cause.
That build took 1,244 to 1,474 µs per certificate, before the [frontend's second pass](frontend-speed.md#second-pass). The
method is that of [earlier-figures.md](earlier-figures.md#issuance-on-one-machine).

## The generator stopped its own responder

The stall did not recur in a first run at 11,000, 13,000 or 15,000/s. At 17,000/s deliveries fell to zero and stayed there, with
46,776 connections dropped from a listen queue. Two faults of the generator explain that:

- Its pool kept each frontend's peak number of connections. The peaks come at different times, so their sum could exceed
  `--max-in-flight` and reach the limit of 20,000 descriptors.
- fasthttp stops serving at the first `EMFILE` from `accept`, so every later http-01 validation timed out.

Now the pool closes an idle connection when it is full, and the responder retries. Two runs at 17,000/s then delivered 11,655
and 15,033/s. This fault is permanent, so it is not the stall of a second. An overloaded run can still reach the descriptor
limit briefly, which loses CPU samples.

## Steal time

The first full series ran on a contended host. A percentage is the share of missed orders, and any other figure a p99 in seconds.

| Round | Its CPUs' wait for the host | 6,000/s | 9,000 | 11,000 | 13,000 | 14,000 | 15,000 |
|---|---|---|---|---|---|---|---|
| 1 | 29 s in 209 s | 0.55 | 0.60 | 0.61 | 0.88 | 0.76 | 26% |
| 2 | 1,367 s in 224 s | 10% | 53% | 33% | 49% | 14% | 35% |
| 3 | 554 s in 212 s | 0.89 | 1.3% | 0.63 | 0.76 | 9% | 34% |

`baseline`, between those rounds, had 38%, 0.66 and 0.66 at 6,000/s, and missed 29, 6 and 28% at 7,500/s.

I guessed at the disk, but a probe beside the runs from 11,000/s up saw no fsync above 150 ms. The second series recorded steal
time per run. Of the current build's 25 runs, the two that missed had 64 and 71 s, and the others at most 34 s. So steal time is
the likely cause of the earlier stall too, but that run did not record it.

A short delay lasts because it raises the cost. Each waiting order holds a connection, so arrivals open new ones, and a
certificate takes 1,350 instead of 1,090 µs at 13,000/s. Nearly all misses are then arrivals beyond `--max-in-flight`.

The rate at which misses begin differs between hosts: single runs elsewhere held 15,000/s (p99 0.93 s), and 13,000/s for 30 s
(0.70 s). At 15,000/s the nodes and the generator use 26 of the 32 hardware threads.
