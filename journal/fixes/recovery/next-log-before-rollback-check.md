# `next-log` skipped the rollback check

- **Found by** an independent test of the operator's tools (model-labelled).
- **Symptom.** A restored sequencer closed log 1 at its old size, and a revocation left the CRLs.
- **Cause.** The command was proposed before the check, and closed logs are never checked.
- **Fix.** `next-log` waits until a rollback is ruled out.
- **Test.** `requireNoFinalResponse` in `TestRestartedGroupWaitsForEveryReader`.
