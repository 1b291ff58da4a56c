# The metric of a dead mirror was 0 while the log was empty

**Found by** an independent test of the operator's tools (model-labelled). `mtca status` warned of the mirror, but `mtca_sequencer_mirror_failing` was 0, so no alert could fire.

**Cause.** The metric read only the errors of uploads, and the status also those of the probes.

**Fix.** Both use the same assessment.

**Test.** `TestMetricShowsAFailingMirrorOfAnEmptyLog`.
