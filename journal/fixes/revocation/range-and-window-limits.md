# The limits of ranges and renewal windows

A review of the documented limits listed them, and an independent test of revocation reproduced them (both model-labelled). After 4,096 ranges,
`revoke-range` failed for the rest of the CA's life. The 1,025th renewal window silently cancelled the first.

**Cause.** Both limits counted every command ever given.

**Fix.** The limit counts the union of the ranges with unexpired certificates, which is also what the lists now publish. No window is dropped, and the leader
refuses one when 4,096 have unexpired certificates.

A changed rule in the existing Raft command would let an old and a new replica decide differently. So the leader proposes the new command
`MergedRange` only after the old one is refused. A replica of the release stops at it, and continues after its upgrade.

**Cost.** Beyond 4,096 ranges in a CA's life, each takes two commands. Expired ranges and windows stay in memory.

**Tests.** `TestOnlyDisjointUnexpiredRangesCountAgainstTheLimit`, `TestRenewalWindowAppliesUntilItsCertificatesExpire`.
