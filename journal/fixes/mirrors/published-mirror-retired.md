# A replaced mirror was retired while rounds still needed it

**Found by** an independent test of the operator's tools (model-labelled).

**Symptom.** 37 days after three mirrors were replaced, and before the runbook allows its last step, issuance stopped although all mirrors were ready.

**Cause.** A round must satisfy the sequencer's `trust.json`, but uploads to a replaced mirror ended after 37 days whether or not that file lists it.

**Fix.** A mirror is retired only once the file omits it too.

**Cost.** A mirror that is stopped before the file is replaced is reported as failing.

**Test.** `TestPublishedMirrorCosignsAfterTheOverlap`.
