# Clocks that were briefly ahead deleted revocations

**Found by** an independent test of the clients (model-labelled).

**Symptom.** All clocks were 10 days ahead for one order. Afterwards snapshots rejected every earlier certificate, and CRLs accepted a revoked one.

**Cause.** The first landmark after the step deleted the records of everything that had expired by the wrong time, which cannot be undone.

**Fix.** A landmark deletes only what had expired when an older landmark was allocated: a day's landmarks back, and at most 24. The leader puts that
limit in the command. It derives from replicated state, so it survives restarts and changes of leader.

**Rejected.** Waiting on the monotonic clock after a step: a restart forgets it, and a cluster may boot with the wrong time. Letting the expired size
decrease again: the revocations would still be gone. An unbounded delay with pruning: batch records would outlive their entries for good.

**Cost.** A CA with fewer than 24 landmarks in 2 days keeps records longer. A test that skips days must allocate 24 landmarks before it sees a deletion.
During an upgrade, a replica of the earlier version ignores the limit.

**Open.** Clocks that stay ahead for longer look exactly like time that has passed. With pruning, so does a step of over 27 days, and one of over 35
also prunes entries. Keeping everything for ever is the only complete remedy.

**Tests.** `TestClocksThatAreAheadForADayDeleteNothing`, `TestKnownIssueClocksThatStayAheadDeleteRevocations`.
