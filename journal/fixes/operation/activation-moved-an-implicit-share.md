# An activation moved the share of an implicit takeover

**Found by** an independent test of the upgrade (model-labelled), on a cluster whose first CA the third release had retired without shares.

**Cause.** Frontends remember only that there was a takeover, and select the first active CA again at each reload.

**Open.** The detected CA should be stored as a share rule.

**Test.** `TestKnownIssueActivationMovesAnImplicitShare`.
