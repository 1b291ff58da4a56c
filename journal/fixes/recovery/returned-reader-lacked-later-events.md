# A returned reader permanently lacked events of a closed log

- **Found by** an independent test of the runbook (model-labelled).
- **Symptom.** A reader's disk was absent during a restore, and returned after a revocation and `next-log`. Through that reader the blocked key registered an account,
  and the readers served different landmarks. `mtca status` reported nothing.
- **Cause.** The restored log had used positions again that the reader had passed. [The comparison of closed logs](closed-log-hid-a-returned-revocation.md) looked only for what the sequencer lacks.
- **Fix.** Before a reader becomes ready, it checks that it has every blocked key and unexpired revocation of the sequencer's closed logs. If not, it answers 503, reports its lost revocations, and asks to be emptied.
- **Wrong at first.** It compared whole events, landmarks included. An independent test (model-labelled) restored with the first release, which allocated a landmark again at another time.
  After the upgrade, `next-log` and a restart, no reader became ready. Now only the effect counts, so a returned reader can still have other landmarks and renewal windows.
- **Wrong again.** That check tested only the two ends of a range, which a further test showed (`TestReturnedReaderWithoutTheMiddleOfARevokedRangeIsNotReady`). It now covers all of it.
- **Rejected.** Replacing its events: they may be the only copy of a revocation.
- **Cost.** A reader's start takes one more call for each 4,096 events of closed logs.
- **Tests.** `TestReturnedReaderWithoutARevocationOfAClosedLogIsNotReady`, `TestReturnedReaderReportsLostRevocationsOfAClosedLog`, `TestKnownIssueReturnedReaderLacksALandmarkOfAClosedLog`.
