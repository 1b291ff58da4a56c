# `discard-pending` let a restored sequencer sign a second root

- **Found by** a review of the [rollback check](rollback-silent-mirrors.md) (model-labelled).
- **Symptom.** `restore-log` refused to continue below a pending checkpoint, and succeeded once the mirrors had discarded it, as
  the runbook advised.
- **Cause.** The command deleted the only evidence of a signature.
- **Fix.** The mirror keeps the discarded checkpoint in its state file, and reports it until the log has passed that size.
- **Test.** `TestLostPendingCheckpointGetsNoSecondRoot`.
