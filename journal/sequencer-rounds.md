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
- *Strictly one round at a time.* Chosen at first; see [overlap](#overlap). It also means that a new leader just signs the last seal again.
- One exception turned up while designing the rollback check: if a mirror holds a larger checkpoint that is still a prefix
  of the log, the old seal's round can never complete. Only then does a leader supersede an open seal.

## The fixed cost of a round
A batch record took 19.5 KB: two subtrees with four signatures each. At 70 entries/s that was 12 times the log itself, and it ruled out
shorter rounds.

| Option | Verdict |
|---|---|
| Longer rounds at low rates | Not built. Slots of 512 ms would halve the bytes again, and add 256 ms to the p99. |
| Drop the CA's signature and sign again on demand | Not built. It saves a quarter, but readers have no key, and a certificate's bytes would change. |
| Seal only at powers of two | Not built. The entries behind the boundary wait for another round. |
| **One subtree that reaches back to an aligned start** | Half the bytes and subtree signatures, for a proof that is a hash or two longer on average. |

The draft describes two subtrees, but a verifier accepts any. If the interval crosses a high boundary of the tree, the single subtree is
huge, so the pair remains where it would add more than 7 hashes. Bytes of batch records on a reader after 40 s, one run each:

| Orders/s | 58bd425 | Now |
|---|---|---|
| 5 | 1,757,589 | 1,311,242 |
| 70 | 3,140,019 | 1,561,565 |

Two more changes were not timed separately. A shard sends one run per slot, just before the seal, instead of 20 a second, which also
shrinks the map of serial numbers. And the two mirrors outside the quorum get only two rounds a second. All three together, at 70 orders/s in one
run each, took sequencer, mirrors and readers from 10.1 to 5.3 ms per certificate, at a time when the machine also ran a third faster.
[timers.md](timers.md) has the figures under load.

## Overlap
With mirrors 80 ms away a round takes two round trips, which is longer than a short slot.

| Option | Verdict |
|---|---|
| HTTP/1.1 pipelining of several rounds | Prototyped. `net/http` does not offer it, and with 8 open rounds two of three runs had a median of seconds. |
| Subtree signatures in the response to `add-entries` | Not built: outside the protocol. |
| **Start the next round once a quorum has stored this one** | An unchanged mirror, and one upload at a time, so no queue forms. A round starts every round trip. |

A slow mirror skips rounds, so a round can lose its quorum when one of its three mirrors fails between the upload and `sign-subtree`. The last
round always reaches every mirror. When it completes first, one round replaces all open ones, and runs alone, so that such a mirror cannot
prevent progress. The same happens if `sign-subtree` arrives after the next checkpoint and meets the mirror's rate limit.

The replicated state still holds only the last seal. A record for an earlier one travels in a new kind of command, because a replica of the
first version would refuse it in the old kind and silently diverge; an unknown kind stops it. The leader uses neither that nor single subtrees while
a replica or reader reports that version.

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
