# `mtca admin reload` did not tell a node of its damaged cluster file

**Found by** an independent test of the operator's tools (model-labelled). With a truncated `cluster.toml` the command failed, but the frontend stayed ready and issued under its old policy.
SIGHUP suspended it, as the runbook promises.

**Cause.** The command parsed the cluster file itself, and never sent its request.

**Fix.** Admin commands read only the node file, which has the address and the token. It costs nothing. If that file is damaged, only SIGHUP reaches the node; the runbook says so.

**Test.** `TestFrontendDoesNotIssueUnderAReplacedPolicy`.
