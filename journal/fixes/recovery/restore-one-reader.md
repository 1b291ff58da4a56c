# One damaged batch record on one reader blocked `restore-log`

- **Found by** an independent test of the operator's tools (model-labelled).
- **Symptom.** Each attempt failed with "tile store is corrupt", and issuance stayed halted.
- **Cause.** The restore read from one reader, which repairs only from the sequencer.
- **Fix.** Each request goes to the next reader after a failure.
- **Test.** `TestRestoreReadsFromEveryReader`.
