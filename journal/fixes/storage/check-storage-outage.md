# `check-storage` called a bucket's outage damage

**Found by** an independent test of the storage fixes (model-labelled).

**Symptom.** While the bucket was unavailable, the command said that an intact directory was damaged, for which the manual says to
move it away.

**Cause.** Every error of a read counted as a problem of the directory.

**Fix.** `ErrArchiveUnavailable` ends the command with "the check is incomplete". The exit code is still 1.

**Test.** `TestSegmentsAreArchivedAndThenPruned`.
