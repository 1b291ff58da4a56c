# `restore-log` gave published landmark numbers other contents

- **Found by** an independent test of the operator's tools (model-labelled).
- **Symptom.** With empty readers the command succeeded. Landmarks 2 and 3 changed their sizes, clients rejected certificates, and
  a revocation vanished without a warning.
- **Cause.** Only readers hold landmarks and revocations outside the sequencer, and the restore took whatever they had for
  complete.
- **Fix.** A reader that has run since before the rollback is complete. If one has not, the mirrors are ahead and a landmark was
  due, the operator must state `--readers-are-current` or `--accept-data-loss`. After the latter the log gets no further landmark.
- **Rejected.** Skipping landmark numbers: the published list must be contiguous.
- **Cost.** That case needs a move to the next log. Revocations that only the lost disks held do not return.
- **Test.** `TestLostLandmarkNumbersAreNotUsedAgain`, `TestRestoreWithEmptyReadersNeedsConfirmation`.
