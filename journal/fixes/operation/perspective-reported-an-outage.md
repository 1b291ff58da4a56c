# A perspective called a healthy CA "not issuing"

**Found by** an independent test of the operator's tools (model-labelled), which ran `mtca status` with a perspective's node file.

**Cause.** It asked every node for its status, which its role may not do.

**Fix.** Like a mirror, it reports on itself. This has no cost.

**Test.** `TestPerspectiveReportsOnlyOnItself`.
