# Unsafe cluster files were accepted

**Found by** an independent test of the release (model-labelled): a public CA without perspectives, with an `https` log URL, 10 days
of evidence or an empty list of weak keys, and any cluster with a quorum on one host.

**Cause.** The checks asked whether a cluster would work, and not whether it may run.

**Fix.** `checkSafety` refuses them, with the rule's section. A CA for a suffix such as `com` counts as public. `init --update` reads
its earlier record without these rules, so it can repair a cluster. A private CA on loopback is exempt from the rule on hosts.
The minimum is 3 perspectives, although the Baseline Requirements' schedule ends at 5; the manual leaves that to the operator.
The cost is that such a cluster must be corrected before an upgrade.

**Tests.** `TestUnsafePublicCAIsRejectedWithItsRule`, `TestQuorumOnOneHostIsRejected`, `TestUpdateRepairsAClusterThatIsNowRejected`.
