# An order with `replaces` ignored valid authorizations

**Found by** an independent check of recorded client histories (model-labelled). With two shards and a changed first name, about half of the
replacements were `pending` although the account had valid authorizations, and later orders did not reuse theirs.

**Cause.** A replacement was stored on the shard of the replaced order, which holds the mark that makes it unique, and not on the shard of its names.

**Fix.** Every order goes to the shard of its names. If that is another one, the frontend first claims the mark by compare-and-swap. It takes over a
claim whose order is invalid, or is still missing after 11 s.

**Cost.** One more write for such an order. After a failed newOrder, another replacement of that certificate gets 503 for up to 11 s. The claim is a new
Raft command, so all shard replicas must be upgraded before the first frontend.

**Tests.** `TestReplacementReusesAuthorizationsAndIsUniqueAcrossShards`, `TestClaimOfAReplacementThatWasNeverStoredExpires`.
