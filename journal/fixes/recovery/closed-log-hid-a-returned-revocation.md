# A closed log hid a returned reader's revocation

**Found by** an independent test of restores (model-labelled).

**Symptom.** The sequencer was restored with `--accept-data-loss` while the only disk with a revocation was absent. The disk returned after `next-log` and a
certificate of log 2. No CRL listed the revocation and the readers disagreed about the key, but `mtca status` reported nothing.

**Cause.** A reader compared only the current log with the sequencer's. A leader omits a closed log once the next has a certified entry.

**Partial fix.** Each reader compares the closed logs' revocations, ranges and blocked keys with the sequencer's, in the background. One that has neither expired nor
taken effect at another position is a fault in its status, until the operator repeats it. The reader keeps following, and is ready unless it [lacks a revocation itself](returned-reader-lacked-later-events.md).

**Still open.** Nothing repeats the revocation automatically, and the readers disagree until the operator does. Lost landmarks and renewal windows are not reported.

**Rejected, without an implementation.** A halt: a restore cannot open a log again once the next has certificates. Submission by the reader: readers serve the
public and must not be able to revoke.

**Built and dropped.** Each new leader read the closed logs' events from every reader, and committed the revocations of certified entries. The known issue's test passed. But a stand-in
reader with one invented event then revoked a delivered certificate, irreversibly. Events are not signed, and a reader replaces the CRLs that would prove them, so a safe copy needs a new format.

**Cost.** After its start and after each move, a reader reads the closed logs' events from its disk and from the sequencer. While it reports a loss, it requests one head per second.

**Tests.** `TestReturnedReaderReportsLostRevocationsOfAClosedLog`, `TestKnownIssueReturnedRevocationOfAClosedLogIsNotRestored`.
