# Pipelined, cumulative rounds

## Problem
A pooled order at 5,000/s had a p99 of 0.68 s, and the target is 0.3 s, or 0.7 s with mirrors 80 ms away. An entry waited for two timers, 50 ms in its shard and
250 ms in the sequencer, and a round could not start before the last one was certified. Shorter rounds must not cost more CPU time: sequencer, mirrors and archive
took 228 us per certificate at 4,000/s, with a budget of 150. [An earlier attempt](timers.md) had the same goals, on the design before seal records and the archive.

## How rounds overlap
A mirror has one upload at a time, and a slow one skips rounds. So an open round can lose its quorum: A, B and C store it, A fails before `sign-subtree`, and D and E have skipped it.

| Option | Outcome |
|---|---|
| Each round's subtree starts where the previous round ends. If a round is lost, one replaces all open ones and runs alone. | The earlier attempt. It needed a rule to detect a lost round, a second signature of the same seal, and a second kind of round. |
| Ask D and E for the skipped subtree, under their later checkpoint | `sign-subtree` permits it. But the published checkpoint needs a quorum at exactly the record's end. Rejected on paper. |
| **Cumulative rounds: each subtree starts at the size that is certified when it is signed** | Chosen. Like a cumulative acknowledgment, any complete round certifies all earlier ones, so no round is ever lost or replaced. A stalled round and a new leader are the same case. It costs about one hash in a proof. |

The state still holds only the last seal. A certification now carries its root, and may end before that seal. A stored command without a root keeps the old rule, because earlier releases rejected
it in that case, and a replay must too.

The next round starts when a quorum has stored the last. Without that condition, mirrors of different speeds pick different targets, and three agree on one only by chance. A bound of 3 open rounds
makes the last one reach every mirror.

## One timer
The reply to a run names the time of the next one, and the leader proposes the runs of a slot as one Raft entry. The shard counts that delay from the start of its call, which cancels the distance.
A round then costs 3 Raft entries with any number of shards; before, 8 shards cost 160 entries a second.

- **A bug that only real processes showed.** The first rule for the interval was a token bucket that repaid its debt in the next slot. But the entries of an interval arrive just after the next slot has
  begun, so it divided them by the wrong duration, and at 800/s slots alternated between 50 and 500 ms. The p99 was 0.90 s, against 0.64 s before. My unit test had attributed the entries without that lag.
  The interval now comes from a moving average, without feedback.
- Raft's linger of 2 ms for each command of the last entry delayed the seal behind 8 runs by 10 ms. The sequencer's is now at most 2 ms.

## Standby mirrors
A round costs a mirror 2 signatures and 3 fsyncs. Two of the five are not needed for it, so they get two rounds a second, and any round that is late.

The earlier attempt simply did not tell their uploaders of the rounds in between. With today's rollback check that would halt the CA: anyone may submit a published checkpoint to a mirror,
and a pending size beyond the uploader's target counts as a lost seal. So every uploader knows every target, and only its upload is deferred.

## Where a round's time goes
Medians in ms, from timestamps in the leader, with 19 processes on 3 cores of a busy machine:

| Step | 800 orders/s | The log alone, 4,000/s |
|---|---|---|
| Commit and archive the runs | 5.7 | 4.4 |
| Confirm the root | 0.7 | 0.8 |
| Commit and archive the seal | 4.6 | 14.6, before the change of the linger |
| Seal record on a reader | 2.5 | 2.2 |
| Linearizable read | 0.6 | 0.3 |
| Two signatures and their verification | 2.4 | 1.8 |
| A quorum of mirrors | 17.3 | 9.2 |
| Commit and archive the batch record | 5.8 | 3.3 |

I had planned to store the seal record before the seal's commit, which would replace the read. The read takes 0.6 ms, and a record of an uncommitted seal would complicate the history check, so I dropped that.

## What the simulation found
No violation by the new rounds. One of 80 rollback seeds with an archive halted: an override during a round, beside a reader that had been down during a move to the next log. The rule for
[an empty reader](restore-without-halt-changed-a-landmark.md) had counted any reader without the current log. It now needs a reader without any log, as the manual says. A reader on a disk from
before the move is thereby no longer noticed, like one on any other old disk.
