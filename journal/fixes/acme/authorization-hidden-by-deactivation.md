# A deactivation hid another valid authorization

**Found by** independent tests of revocation and of recorded client histories (model-labelled). An account with two valid authorizations for a
name deactivated the later one, and could then neither revoke with the earlier one nor reuse it.

**Cause.** The shard's index held only the latest authorization.

**Fix.** A successful validation links to the one that it displaces. Deactivating the indexed one puts the latest valid predecessor back, so a lookup
still takes one read. Validations from before the upgrade have no link; they expire within 8 hours.

**Test.** `TestDeactivationLeavesEarlierAuthorizationsInEffect`.
