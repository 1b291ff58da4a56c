# The leader waited for a reader that a reload had removed

- **Found by** an independent test of restores and overrides (model-labelled).
- **Symptom.** Its reason stayed "waiting for reader 3".
- **Cause.** The rollback check listed the readers once.
- **Fix.** Each attempt lists them again. The runbook keeps a retired reader running while it is listed.
- **Test.** `TestRemovedReaderIsNotAwaited`.
