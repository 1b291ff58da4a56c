# An abandoned log could get a conflicting signature

- **Found by** a review of the [rollback check](rollback-silent-mirrors.md) (model-labelled).
- **Symptom.** A backup held a seal that no mirror had seen, and the log had since continued differently. After `next-log
  --abandon` the CA sent that seal to the mirrors.
- **Cause.** The leader signs the last seal of every closed log, which the rollback check does not examine.
- **Fix.** Closing a log after a halt lowers its seal to the largest size that is certified or that a mirror holds.
- **Test.** `TestAbandonSignsNoSealOfAnotherHistory`.
