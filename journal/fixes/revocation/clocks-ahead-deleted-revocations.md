# Clocks that were briefly ahead deleted revocations

[Running time](../../running-time.md) has since replaced the rules below.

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

## Clocks that stay ahead

The first fix left the bug open after 24 landmarks, and with pruning after one step of 27 days. This file claimed that only keeping everything
would help. That was wrong: a step is one long gap between two landmarks, and every other gap is real time.

**Fix.** Revocations have their own bound, at or below the expired size. It passes a landmark only when the gaps after it, each cut to one
interval, add up to 8.5 days. Lists, CRLs, readers, the key scan and `restore-log` use that bound. It is stored as a distance below the expired
size, so that the data of the first release, which lacks it, reads correctly.

A count of landmarks was rejected: it is wrong after `landmark_interval` is raised, and a time source that alternates adds a landmark with each
step. In the sum, steps in opposite directions cancel.

Certificates that were *issued* under clocks that then stay ahead for 9 days do expire by every measure, and the correction makes them valid
again. Snapshots already rejected them. CRLs now list them as a revoked range, which only this project's verifier reads.

A replica of the first release ignores both limits. It would delete a revocation that the others keep, and a second revocation of that certificate
would then be an event on it alone. The leader therefore sends no limit [during an upgrade](../recovery/upgrade-diverged-events.md).

**Cost.** One more field in the landmark command, the log's state and its head. A CA that leaves intervals without a landmark keeps revocations, and counts
ranges and renewal windows against their limits, for longer: with an interval of 1 minute, for 12,240 landmarks.

**Open.** Batch records keep the rule of 24 landmarks, because the fault test above must see them deleted, and with pruning they must not outlive
their entries. Pruning itself [follows the clocks](../storage/clocks-ahead-pruned-entries.md), because a mirror has no landmarks.

**Tests.** `TestClocksThatAreAheadForADayDeleteNothing`, `TestClocksThatAreAheadDeleteNoRevocation`, `TestRestoreAfterClocksWereAheadKeepsRevocations`,
`TestKeyScanCoversEntriesWhoseBatchRecordsHaveExpired`, `TestCRLRejectsCertificatesWhoseRevocationsAreDeleted`, `TestReplicasDeleteAlikeDuringAnUpgrade`,
`TestKnownIssueClocksThatStayAheadDeleteBatchRecords`.
