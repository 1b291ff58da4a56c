# A restore read the events of one reader only

**Found by** an independent test of restores (model-labelled).

**Symptom.** A reader's disk returned with a revocation that the closed log 1 lacked. The sequencer halted and opened the log again. Every command of the
runbook succeeded, but no CRL listed the certificate, and its compromised key could register an account.

**Cause.** The restore copies the events of the reader with the highest position. A reader in log 2 has passed every position of log 1, however few events
it holds. The other readers were compared only with the sequencer, up to its end.

**Fix.** The restore defers each revocation of any reader that neither the sequencer nor the selected reader holds. The leader repeats it in the next log,
where every reader receives it.

**Rejected.** Treating a reader with further events as one of another history, which the operator must empty. Readers delete expired revocations at different times,
so a healthy one would qualify, and it may hold the only copy of an event of the next log.

**Cost.** Two calls per reader. If its last event is not the selected reader's, or the log is closed, the events since the backup are read from both. A reader
that cannot read them keeps the halt until it is emptied. A revocation that only one reader has deleted after its expiry is repeated.

**Test.** `TestRestoreKeepsARevocationMissingFromAReaderOfTheNextLog`.
