# Rounds across a distance, and after a failover

## Problem
In the storm, deliveries stayed near zero for 5 s after the sequencer leader's kill, although the election took 0.85 s
([storm.md](storm.md)). A round took 0.3 s, which is longer than the interval between rounds.

## Method
The proxies of `mtca-sim chaos` delay bytes, not packets, so they hide TCP's slow start, and the kernel had no `netem`. A small
program in a network namespace therefore delayed IP packets through a TUN device: round trips of 10, 40, 80, 120 and 160 ms, and
10 Mbit/s at 120 ms. `log-bench` offered 50,000 entries/s, a reader's checkpoint was polled, and the leader was killed after 8 s.

## Cause
After the election, the last seal's round took 0.8 s, and then two rounds took 0.9 s each. A mirror's client had two pooled
connections, for its two `sign-subtree` calls, and uploads used either. So each connection went through slow start with
megabytes to send. With CUBIC, rounds were longer in the steady state too, probably because a connection that idles for a
round starts slowly again.

I had suspected the rollback check and the timers of the shards and of `rpc`. By its timers the check ends within about 0.4 s,
before the last seal's round does, so none of them was changed. A machine that vanishes without a reset also blocked `rpc` for
5 s, which was found and fixed separately. Which of the two made the storm's 5 s is not known.

## Changes
- Uploads have their own connection, and a mirror keeps it open after an empty probe.
- A new leader guesses that a mirror has the last seal, which saves a 409.
- `add-entries` follows `add-checkpoint` after 10 ms, without waiting for the response, and a mirror lets it wait for the write
  in progress. A mirror that is not ready answers 409 and closes the connection, so the delay doubles after each such answer.

They were not timed separately. Alternating runs on 10 cores of a busy shared machine; in the runs marked `*` the mean latency
was over 1 s before the kill, presumably for lack of CPU:

| | Mean latency before the kill, s | Seconds from the kill until no entry is over 1 s old |
|---|---|---|
| BBR, MTU 60,000: before | 0.62, 0.73, 1.60* | 4.0, 4.4, 7.4* |
| After | 0.47, 5.13*, 0.47 | 2.5, over 9*, 2.9 |
| CUBIC, MTU 1,500: before | 0.78, 0.68, 5.14* | 4.8, over 9, over 9* |
| After | 0.63, 0.62, 0.47 | 3.5, 3.4, 2.9 |

What remains is the election (0.85 s), the last seal's round on new connections (0.75 s), and one slow start with the backlog
(0.9 s). The killed replica's return after 30 s, with a snapshot, raised the oldest entry's age from 0.6 to 1.15 s for three rounds.

## Not built
- *HTTP/1.1 pipelining* needs no delay, but `net/http` does not offer it.
- *Overlapping rounds.* With the third mirror 80 ms away a round now ends within the interval of 250 ms.
- *Warm connections on followers* would save the handshake, but only traffic opens the congestion window.

## The gap in deliveries, by kind of fault
The limit is 3 s. `mtca-sim chaos` with one shard at 500 orders/s, on 3 cores of a busy machine, after [rounds were pipelined](pipelined-rounds.md), in one run:

| The sequencer's leader is | Gap, s |
|---|---|
| Killed | 1.04 |
| Partitioned | 1.30 |
| Paused | 1.38 |
| Unable to send | 1.49 |
| Unable to receive | 2.64 |

The first four are the election timeout of 0.8 to 1.1 s, or the 1.2 s after which a caller gives up a silent peer. In the last case the leader went on sending heartbeats for 1.45 s, until Raft's own check of its quorum, which takes 8 to 16
ticks. Its rejections at that moment restarted the callers' 1.2 s, and the followers' election timeout began only then. A leader now steps down after 11 ticks at most, and its pre-vote shortens the followers' timeout.
The longest of three such gaps was then 2.49 s. That is mostly the bound falling, from about 3.1 s by the timers; none of this was measured at 80% of the capacity.

Callers could stop sooner if a reply to an old call did not count as a sign of life. But a probe's answer is an empty frame that merges with replies, so they cannot tell; that needs a change of the protocol, for about 0.6 s in this one case.
