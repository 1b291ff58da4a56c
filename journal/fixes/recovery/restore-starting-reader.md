# `restore-log` failed while a reader was starting

- **Found by** `TestRestoreLogAfterRollback`, once on a loaded machine.
- **Symptom.** The command said "reader 2 does not answer" and offered an empty disk, for a reader that listened a moment later.
- **Cause.** It asked each reader once.
- **Fix.** It asks again for 20 s.
- **Test.** `TestRestoreWaitsForAStartingReader`.
