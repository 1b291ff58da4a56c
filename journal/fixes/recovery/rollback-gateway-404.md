# A gateway's 404 counted as a mirror's answer

- **Found by** a review of the [rollback check](rollback-silent-mirrors.md) (model-labelled).
- **Symptom.** A mirror for which every request got 404 passed the rollback check as an empty one.
- **Cause.** For mirrors without `/pending-checkpoint`, 404 meant size 0, and any size up to the log's was accepted without its
  root.
- **Fix.** 404 counts only for later logs. A size beyond the last seal needs the mirror's checkpoint, whose root is compared. A
  lost seal is committed again before the leader answers anything.
- **Test.** `TestMirrorWithoutExtensionsIsChecked`.
