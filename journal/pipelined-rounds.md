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
  The interval now comes from the rate of entries, without feedback. As a plain moving average that rate started too low: the log alone, offered 4,000/s from idle, had a median of 0.07 s but a p99 of 0.36 s. It now rises at once.
  My first repair still divided the first entries by the idle time before them, which only a trace of the slots showed.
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

## Results
On an idle 32-core AMD EPYC, alternating with the commit before. The later commit also maps its code with huge pages and scrubs the archive more slowly, which lowers its CPU time by a few percent.
Each cluster had 16 cores. The earlier one shared the machine with a second cluster, and its third run waited 140 s for its virtual CPUs, so the comparison favors the later one.

| | Before | After |
|---|---|---|
| Pooled at 5,000/s: p50, s | 0.56, 0.53, 1.59 | 0.34, 0.37, 0.35 |
| p99, s | 0.81, 0.70, 2.62 | 0.44, 0.47, 0.44 |
| Sequencer, mirrors and archive, us per certificate | 164, 119, 159 | 150, 134, 145 |
| Readers, us | 28, 20, 29 | 34, 37, 37 |
| With mirrors 80 ms away, through the proxies of `mtca-sim chaos`: p50, s | 0.76, 0.72, 3.17 | 0.60, 0.61, 0.59 |
| p99, s | 1.73, 0.97, orders dropped | 1.11, 0.86, 1.03 |
| 3 million entries offered in 1 s: entries/s | 455,000, 447,000, 396,000 | 434,000, 409,000, 430,000 |

So 3.6 times as many rounds cost about the same, and **both targets for the p99 are missed**. The log now adds 0.07 s to the median order. The other 0.28 s are calls that follow each other, each aligned with
the frontends' [batch period](batch-period.md) of 10 or 20 ms; I did not record which of them that run had. At 1,200 orders/s the mean request took 51 ms for newOrder, 17 for the authorization, 88 for the challenge, 13 for the download, and about 78 for the part of finalize
outside the log. So the rounds alone cannot reach 0.3 s.

### Each change by itself
`mtca-sim log-bench --rate 4000` with 8 shards, on 3 cores of a busy machine, with one change undone in each row. Three alternating runs; CPU time is in us per entry.

| Variant | Median, ms | Sequencer | Mirrors | Readers |
|---|---|---|---|---|
| **All changes** | 70, 69, 68 | 68, 70, 69 | 51, 50, 49 | 23, 26, 24 |
| No standby mirrors | 69, 70, 68 | 73, 76, 76 | 68, 62, 62 | 24, 25, 24 |
| Two subtrees | 83, 70, 72 | 86, 78, 73 | 64, 58, 58 | 28, 24, 24 |
| A run every 50 ms, not scheduled | 80, 77, 75 | 89, 90, 86 | 55, 54, 53 | 28, 28, 26 |
| 800 entries for each round, instead of 400 | 116, 105, 109 | 52, 51, 50 | 36, 36, 36 | 18, 18, 17 |

Each of the first three saves about 20 us. Rounds of 800 entries would save another 40 us, 2% of a renewal, and add 40 ms to the median; `entriesPerRound` sets that. Overlap changes nothing on a local network.
In the simulation, with mirrors 100 ms away, it gives at least 21 rounds in 3 s instead of 14.

The same on an idle 32-core AMD EPYC, at 5,000 entries/s for 15 s. The variants ran at the same time, on 4 cores each, three times. Distant mirrors were behind [delayed IP packets](order-latency.md).

| Mirrors | Variant | Median, ms | Sequencer | Mirrors | Readers |
|---|---|---|---|---|---|
| Local | **All changes** | 62, 60, 61 | 73, 70, 68 | 50, 43, 43 | 30, 27, 25 |
| Local | No standby mirrors | 62, 62, 65 | 76, 75, 72 | 66, 60, 59 | 29, 28, 24 |
| Local | Two subtrees | 65, 65, 62 | 80, 74, 74 | 58, 51, 50 | 32, 28, 24 |
| Local | A run every 50 ms, not scheduled | 86, 77, 76 | 94, 90, 81 | 56, 48, 50 | 33, 31, 28 |
| 80 ms away | **All changes** | 328, 323, 315 | 49, 43, 43 | 44, 36, 35 | 18, 16, 15 |
| 80 ms away | No overlap | 440, 441, 425 | 42, 38, 37 | 36, 31, 30 | 16, 14, 13 |
| 80 ms away | Slots that ignore the mirrors' time | 337, 341, 336 | 54, 51, 48 | 45, 38, 39 | 19, 17, 16 |

By themselves, standby mirrors save 20 µs, one subtree 13, and scheduled runs 28 and 18 ms. At a distance, overlap gains 113 ms for 14 µs, and slots that follow the mirrors gain 16 ms and 10 µs.

### Distant mirrors
In a trace with mirrors 80 ms away a round took 185 ms, and one began every 115 ms, while slots lasted 60 ms. So half of the slots had no seal, and their entries waited for two timers again. A slot now lasts at least as long as a
quorum needed to store one of the last two rounds, plus an eighth. With short slots forced at 500 orders/s, on 3 cores of a busy machine, the p99 went from 0.76 and 0.74 s to 0.72 and 0.70 s, and the sequencer's CPU time fell by a tenth.
This came after the table above.

## Not kept
A mirror's signatures are a third of its CPU time. CIRCL signs in 0.32 ms instead of 0.58, which is 5 us per certificate at 4,000/s. That does not justify a second implementation for a private key.

## What the simulation found
No violation by the new rounds in 3,400 seeds of all kinds, nor in 1,650 more and 320 rollback seeds on the final code. But new schedules reached three older cases. One of 900 archive seeds gave an order two leaves, because a shard that was rolled back
with its archive finalized orders before its history was checked. One rollback seed restored a backup without the record of some abandoned entries, which its stand-in for a reader took for a falling size. One of 80 rollback seeds with an archive halted: an override during a round, beside a reader that had been down during a move to the next log. The rule for
[an empty reader](fixes/recovery/restore-without-halt-changed-a-landmark.md) had counted any reader without the current log. It now needs a reader without any log, as the manual says. A reader on a disk from
before the move is thereby no longer noticed, like one on any other old disk.
