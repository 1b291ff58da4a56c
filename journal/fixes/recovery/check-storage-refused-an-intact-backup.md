# `check-storage` called an intact backup damaged

**Found by** an independent test of the runbook (model-labelled). A backup of the previous day failed with "segment 1: the file is missing", and then restored. The runbook says to
delete a damaged directory.

**Cause.** The node had since pruned that segment from its archive. A start reads the object `pruned`, and the check did not.

**Fix.** If segments are damaged, the check reads it too, and ignores the archived ones below its index.

**Cost.** Two more requests in that case.

**Test.** `TestSegmentsAreArchivedAndThenPruned`.
