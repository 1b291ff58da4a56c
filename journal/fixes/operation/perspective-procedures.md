# The runbook's steps did not work for perspectives

**Found by** an independent test of the operator's tools (model-labelled). Adding the first perspectives like frontends stopped all validation until they ran. On a public CA,
`mtca init --update` refused the step that retires one from the middle of the list.

**Cause.** Both procedures were written for frontends and readers, which no quorum needs and which may share a host.

**Fix.** The runbook starts new perspectives before the reload, and retires the last one first. The code is unchanged.

**Test.** None in the suite. The first order gave no error under load, and `mtca init --update` accepted both steps of the second.
