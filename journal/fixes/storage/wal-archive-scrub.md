# Corruption that the archive did not report

## Problem
`TestWALArchiveBucketHealsFromEveryFault` corrupted every blob while the store was down, and the sequencer's archive stayed complete in the same generation, with the outage as its
last problem. The logs show why only that group did. The shard reached the store again before its suspension, and the sequencer suspended 0.15 s before it reported a complete archive.

The leader took an unreadable snapshot for damage only while no suspension was open, because a new generation has no snapshot yet either. But an outage opens a suspension too.
So it uploaded all parts again, in place and without a log line. No data was at risk: on that code, the 8 cases of `TestSnapshotCorruptedDuringASuspensionStartsAGeneration` show the same status,
and an erased group returns with every command. But the operator did not learn that the store had lost data.

| When may a generation lack a snapshot? | Outcome |
|---|---|
| A flag in the applied record says that it has had one | Exact, but a change of the stored format for a diagnostic. Rejected on paper. |
| The replica remembers the last complete generation | Lost in a restart during the outage. Rejected on paper. |
| **Only if this leader term started it** | Chosen. A leader that inherits an unfinished generation starts another and reports a missing snapshot. It reuses the uploaded parts, so that costs one entry. |

Any error during a repair also replaced its cause. `last_problem` now prefers the cause of the suspension's first generation.

## The scrub never finished a long cycle
Reading that code showed a real danger. `Scrubber` keeps its cursor across snapshots, and has a test for that, but the leader discarded the scrubber at each snapshot and after each failed call.
A cycle takes up to 3 days, so a busy group only ever verified its first parts. Snapshots reuse unchanged parts without reading them, so a corrupt later part stayed in an archive
that was reported complete, until a restore needed it. The fault tests missed that because one step covers their whole snapshot.

With a corrupt part after about 400 others, the archive was still complete after 20 rounds of snapshots (`TestScrubContinuesAfterASnapshot`), and after 20 changes of leader
(`TestScrubCoversAllPartsDespiteLeaderChanges`). The scrubber now lasts for the term.

| The cursor after a change of leader | Outcome |
|---|---|
| Replicated, or stored in the archive | Bounds the cycle, but needs a stored format and periodic writes in an idle group. Rejected on paper. |
| **Starts at a part given by a Fibonacci hash of the term** | Chosen. It needs no state, and short terms cover all parts between them. The 3 days are a bound only within one term. |

## A mutation that survived
The mutation "resumption without a snapshot" had been detected only because the old rule then started generations without end. It survived the new rule, and now has
a direct test, `TestGenerationIsIncompleteUntilItHasASnapshot`.
