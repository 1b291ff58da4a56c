# With pruning, one stale mirror made every `restore-log` fail

- **Found by** an independent test of the operator's tools (model-labelled).
- **Symptom.** The command failed with status 410 from a healthy mirror, although 4 mirrors were current.
- **Cause.** It proved every mirror's checkpoint to be a prefix of the largest, and the tiles for the stale one were pruned.
- **Fix.** It skips a checkpoint whose tiles the source lacks. The leader compares every mirror again after the halt.
- **Test.** `TestMirrorBelowThePrunedIndexDoesNotBlockARestore`.
