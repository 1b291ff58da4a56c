# Rounds and backpressure

## Problem
The sequencer is the only central role. It must do about 2 us of work per entry, must not fork after a crash, and must
stay bounded when mirrors are slow or down, without refusing work that is merely slow.

## What runs where
The state machine hashes each entry, parses its expiry and key hash, and appends it to the tile store in memory.
Signing, compression, fsync and every read of entries run off the loop. `BenchmarkApplyRun`, three runs on a shared machine
at load average 78: 966, 954 and 926 ns per entry on the loop, and 1,120, 1,161 and 1,088 ns off it.

The whole process costs more. `mtca-sim log-bench` at 100,000 entries/s for 14 s, 8 cores, load average 107, one run:
5.0 us per entry on a follower and 9.0 on the leader, p99 0.48 s. In the leader's profile the event loop is 25% (2.1 us),
of which the state machine is 15 points; system calls are 23% and gzip 11%. No single item dominates, and 9 us is under 1% of
a certificate's budget, so nothing was tuned. The 2 us target holds for the serial part, not for the process.

The tile store synchronizes by itself at 96 MB of pending entries, and that append would run on the loop. The sequencer
therefore synchronizes in the background after every 4,096 entries.

## Options for a stalled round (reasoned, not measured)
- *Seal again while a round is open.* An uploader reports only its newest target, so with mirrors slower than the interval
  no round would ever complete. Keeping every open round alive needs a queue, which is the failure to avoid.
- *Strictly one round at a time.* Chosen. It also means that a new leader just signs the last seal again.
- One exception turned up while designing the rollback check: if a mirror holds a larger checkpoint that is still a prefix
  of the log, the old seal's round can never complete. Only then does a leader supersede an open seal.

## When to refuse runs (reasoned, not measured)
One timeout does not fit. Mirrors that each answer after 5 s need about 15 s for a round and must still issue, while three
dead mirrors should shed load within seconds. So the limit is 2 s if fewer than a quorum respond without an error, and 20 s
otherwise, plus a bound of 1,000,000 entries, which is two seconds at the highest rate aimed for.

A failover is not overload. For its first 2 s a new leader answers "unavailable", which the shard's caller retries, so
subscribers see no 503.

## Clocks
Landmark expiry never decreases, so one wrong clock could extend every later landmark, and deletion by one wrong clock
would destroy batch records that nothing can replace. Both now need two clocks: the leader's, and that of the frontend
which built the newest entry. Entries that expire implausibly late become null entries. `TestLeaderClockAloneDeletesNothing`
steps the leader's clock by a year.
