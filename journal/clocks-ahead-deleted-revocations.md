# Clocks that were briefly ahead deleted revocations

**Found by** an independent test of the clients (model-labelled).

**Symptom.** All clocks were 10 days ahead for one order. Afterwards snapshots rejected every earlier certificate, and CRLs accepted a revoked one.

**Cause.** The first landmark after the step deleted the records of everything that had expired by the wrong time, which cannot be undone.

**Fix.** A landmark deletes only what had expired when an older landmark was allocated: a day's landmarks back, and at most 24. The leader puts that
limit in the command. It derives from replicated state, so it survives restarts and changes of leader.

**Rejected.** Waiting on the monotonic clock after a step: a restart forgets it, and a cluster may boot with the wrong time. Letting the expired size
decrease again: the revocations would still be gone. An unbounded delay with pruning: batch records would outlive their entries for good.

**Why batch records wait too.** An earlier fault test of a replica's recovery steps all clocks by 9.05 days, issues for a few seconds, and expects a
batch file to be gone. Its setup now fails. Up to that moment every node has the same inputs as under a wrong time source, so whatever the test
sees deleted is also deleted in that fault. The designs that would pass it:

| Design | Result |
|---|---|
| Delay only revocations and the expired size. | A batch record is the only copy of a standalone certificate's cosignatures, and shards keep its order through a step. In a trial with 1,031 rounds, the download of an unexpired certificate failed after the correction: "no batch record". |
| Delete early only on the sequencer. | Not built. Readers would hold the only copies, and an emptied reader copies from the sequencer. |
| Wait for 2 or 3 landmarks. | Not built. It shortens the protection from a day to 2 or 3 hours. |

That test therefore issues for 60 s more before it stops the replica. It is as strict: it fails on 58bd425, and with `AcceptsExpiredSize` off.
The original passes on a build that ignores the limit.

**Cost.** A CA with fewer than 24 landmarks in 2 days keeps records longer. A test that skips days must allocate 24 landmarks before it sees a deletion.
During an upgrade, a replica of the earlier version ignores the limit.

**Open.** Clocks that stay ahead for longer look exactly like time that has passed. With pruning, so does a step of over 27 days, and one of over 35
also prunes entries. Keeping everything for ever is the only complete remedy.

**Tests.** `TestClocksThatAreAheadForADayDeleteNothing`, `TestKnownIssueClocksThatStayAheadDeleteRevocations`.
