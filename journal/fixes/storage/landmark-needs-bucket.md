# A bucket's outage stopped the readers at the next landmark

**Found by** an independent test of the storage fixes (model-labelled).

**Symptom.** With `local_mib = 0` and the bucket down, both readers stopped following at the next landmark. Without their list of
blocked keys, the frontends refused orders until the bucket returned.

**Cause.** A reader verifies a landmark before it takes later events. The left subtree starts at the previous landmark, whose
segment was archived.

**Fix.** A reader keeps that segment on its disk. A sequencer replica does not: only its next landmark waits for the bucket.

**Rejected.** Accepting the landmark unverified.

**Cost.** One more segment beyond `local_mib`.

**Test.** `TestNextLandmarkIsVerifiableWithoutTheArchive`.
