# The status ignored an expired public certificate

**Found by** an independent test of the operator's tools (model-labelled). No client could connect, and `mtca status` exited with 0.

**Cause.** Only a metric read the expiry.

**Fix.** The node reports it as an outage, at no cost. It stays ready, because a load balancer that does not verify it would otherwise remove a working node.

**Test.** `TestExpiredPublicCertificateIsAnOutage`.

An independent test of that fix (model-labelled) found that expired certificates of the readers alone gave "not issuing". Those are now a fault (`TestOnlyAFrontendNeedsItsPublicCertificateToIssue`).
