# A rollback test sometimes lost nothing

**Found by** a CI run on a busy machine. `TestIncidentEveryCANodeRestoredDuringARound` waited in vain for the restored sequencer's halt.

**Cause.** The test waited until the readers had published 100 entries more than just after the backup. If they lagged by that many, the backup already held
those entries and the pending checkpoint, and the sequencer was right to continue. All five mirrors kept cosigning in that run, so it had not missed a rollback.
The run's data was not kept. A trial with a lag of 150 entries and a round in progress at the backup failed in the same way. An earlier trial, with only
a backlog of uncertified entries, passed.

**Fix.** Both tests that restore every CA node count from the sequencer's own size, so they always lose at least 100 entries. The same trial then passes.
Their assertions are unchanged.

`TestReaderRejectsReusedEventPositions` had the opposite race once. It emptied a reader while the sequencer still ran, so the reader could copy the revocation that
the test meant to lose, and the restored sequencer rightly halted. It now stops the sequencer first.
