# More mirrors gave relying parties a quorum of 3 of 7

**Found by** an independent test of the operator's tools (model-labelled).

**Cause.** `init --update` replaced the cosigners of `trust.json` and kept its quorum, so two quorums could be disjoint.

**Fix.** It publishes at least a majority. It does not copy `ca.mirror_quorum`, which may have been raised after unexpired
certificates were issued. A majority is safe, because every policy of a cluster file must have one.

**Test.** `TestPublishedQuorumGrowsWithTheMirrors`.
