# An uncosigned branch replaced an object in a mirror's bucket

- **Found by** an independent test of the mirrors and their storage (model-labelled).
- **Symptom.** A lead from reading, which the test below reproduces: a mirror that has lost its disk accepts any branch as pending, and offloaded its segments over the objects of the one that it had cosigned.
- **Cause.** An upload to the bucket replaced any object of that name.
- **Fix.** A segment beyond the node's checkpoint stays on the disk if its object has another root.
- **Rejected.** Offloading only published segments: a mirror whose disk is smaller than the log could never catch up.
- **Failed attempt.** Any error of that read, or of the bucket's record of pruning, first ended the offload. An independent test showed that a bucket without the permission to list, which denies
  the reads of missing objects, then got no segment (`TestOffloadNeedsNoPermissionToList`).
- **A second case,** found by reading and then reproduced: every 403 counted as a missing object, so a bucket that denied reads and accepted writes lost the object. A 403 now counts only if
  an unused name gets one too, and `pruned` is readable (`TestDeniedReadReplacesNoObjectOfAnotherBranch`). Without the permission to list, a denial of that one object still looks the same.
- **Cost.** One range request for each segment that is offloaded during a catch-up.
- **Test.** `TestUnpublishedSegmentReplacesNoObjectOfAnotherBranch`.
