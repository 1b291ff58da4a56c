# `restore-log` and restarted mirrors waited for each other

- **Found by** an independent test of the operator's tools (model-labelled).
- **Symptom.** With all 5 mirrors running, each attempt failed with "2 mirrors answered".
- **Cause.** A mirror below its floor refuses `/checkpoint`, and a halted sequencer uploads nothing.
- **Fix.** The restore reads `/stored-checkpoint`, which has no cosignature and needs no floor.
- **Test.** `TestRestartedGroupWaitsForEveryMirror`.
