# A halted sequencer gave final answers

- **Found by** an independent test of the core log (model-labelled).
- **Symptom.** Valid certificates got 404 for revocation, and `/sealed-size` was below the published size.
- **Cause.** The handlers looked at neither the halt nor the rollback check.
- **Fix.** `handleAsVerifiedLeader` refuses every method whose answer a rollback would make wrong, so clients get 503.
- **Test.** `requireNoFinalResponse` in `internal/sequencer/history_test.go`.
